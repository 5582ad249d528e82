package org.tallystick.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Supplier;
import org.tallystick.client.model.MemberChange;
import org.tallystick.client.model.MemberListener;
import org.tallystick.config.AtomicFile;
import org.tallystick.ledger.evidence.ProvenOffence;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.wire.Standing;

/** Tells the user about members' troubles, each only once while the client goes round and round. */
final class MemberNotices implements MemberListener {
    private volatile Supplier<Roster> roster;
    private final Set<String> told = new HashSet<>();

    MemberNotices(Roster roster) {
        this.roster = () -> roster;
    }

    /** Evidence may be of keys or a group that the profile's roster does not know. */
    void follow(Supplier<Roster> latest) {
        roster = latest;
    }

    @Override
    public void onLeft(MemberChange change) {
        tellOnce(change.member() + " " + change.reason(), change.toString());
    }

    @Override
    public void onUsing(int group, int member, Standing standing) {
        if (standing == Standing.CUT_OFF) {
            tellOnce(
                    "cut off",
                    "Using " + roster.get().memberName(member)
                            + ", which cannot reach a quorum. What it serves is verified"
                            + " but possibly stale, and nothing can be published.");
        } else if (standing == Standing.CURRENT && !told.isEmpty()) {
            told.clear();
            System.err.println("Using " + roster.get().memberName(member) + ".");
        }
    }

    @Override
    public void onOtherRelease(String advice) {
        System.err.println(advice);
    }

    @Override
    public void onMirrorFailed(String why) {
        System.err.println(why);
    }

    @Override
    public void onAwaitingKey(String why) {
        System.err.println(why);
    }

    /** It is saved at once, as it must outlive the members' willingness to show it. */
    @Override
    public void onEvidence(ProvenOffence found) {
        System.err.println("Evidence: " + found.charge() + ". The members are being told.");
        try {
            Path file = Path.of(found.fileName());
            AtomicFile.write(file, found.toFile(roster.get()), AtomicFile.FOR_ALL);
            System.err.println("Check it with: tally verify " + file + " --roster FILE");
        } catch (IOException e) {
            System.err.println("It could not be saved here: " + CommandException.describe(e));
        }
    }

    private void tellOnce(String subject, String notice) {
        if (told.add(subject)) {
            System.err.println(SafeText.printable(notice));
        }
    }
}
