package org.tallystick.cli;

import java.util.HashSet;
import java.util.Set;
import org.tallystick.client.model.MemberChange;
import org.tallystick.client.model.MemberListener;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.wire.Standing;

/** Tells the user about members' troubles, each only once while the client goes round and round. */
final class MemberNotices implements MemberListener {
    private final Roster roster;
    private final Set<String> told = new HashSet<>();

    MemberNotices(Roster roster) {
        this.roster = roster;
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
                    "Using " + roster.memberName(member) + ", which cannot reach a quorum. What it serves is verified"
                            + " but possibly stale, and nothing can be published.");
        } else if (standing == Standing.CURRENT && !told.isEmpty()) {
            told.clear();
            System.err.println("Using " + roster.memberName(member) + ".");
        }
    }

    private void tellOnce(String subject, String notice) {
        if (told.add(subject)) {
            System.err.println(Text.printable(notice));
        }
    }
}
