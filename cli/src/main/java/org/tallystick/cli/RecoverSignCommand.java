package org.tallystick.cli;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.tallystick.config.AtomicFile;
import org.tallystick.config.CharterFile;
import org.tallystick.config.ConfigException;
import org.tallystick.config.RosterFile;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.governance.RecoveryPlan;
import org.tallystick.ledger.roster.GroupTree;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.node.recovery.RecoveryReview;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "sign",
        description =
                "2. Each member, offline: check the reports, work out the plan, and sign it with the authority key.")
final class RecoverSignCommand implements Callable<Integer> {
    @Parameters(paramLabel = "FOLDER", description = RecoverCommand.FOLDER)
    private Path folder = Path.of("");

    @Option(names = "--authority", paramLabel = "FILE", required = true, description = "Your member's authority key.")
    private Path authorityFile = Path.of("");

    @Option(
            names = "--roster",
            paramLabel = "FILE",
            required = true,
            description = "Your own copy, of the latest epoch.")
    private Path rosterFile = Path.of("");

    @Option(
            names = "--charters",
            paramLabel = "DIR",
            description = "The charters, if any group was added after the founding.")
    private @Nullable Path charters;

    // Off by default, because acknowledged messages that only the named member holds are lost. It lets a recovery go
    // ahead without that member, so use it only if its report or batches cannot be had. The gain was not measured. See
    // journal/recovering-beyond-f.md.
    @Option(
            names = "--without",
            paramLabel = "MEMBER",
            split = ",",
            description = "Sign although this member's report or batches cannot be had. What it alone holds is lost.")
    private List<String> without = new ArrayList<>();

    // Off by default, because the plan may then lose decisions that other groups have acted on, whose nodes must be
    // rebuilt. It lets a recovery of group 0 go ahead without their copies, so use it only if those cannot be had. The
    // gain was not measured. See journal/bugs/bug-rec-5.md.
    @Option(
            names = "--without-other-groups",
            description = "Sign for group 0 although the other groups' copies of the governance log cannot be had.")
    private boolean doesWithoutOtherGroups;

    @Option(
            names = "--earlier",
            paramLabel = "DIR",
            description = "Your own copy of an earlier recovery's folder, if nothing else proves what that kept.")
    private List<Path> earlier = new ArrayList<>();

    // Off by default, because a reader that has stood still since the earlier recovery may have to be reset. It lets a
    // recovery go ahead when every proof of that one is gone, so use it only then. The gain was not measured. See
    // journal/bugs/bug-core-804.md.
    @Option(
            names = "--without-earlier",
            description =
                    "Sign although no member has that folder. What it kept is then worked out from the supplied batches.")
    private boolean doesWithoutEarlier;

    @Option(names = "--check", description = "Only show the plan, to compare its fingerprint with the other members.")
    private boolean checksOnly;

    @Override
    public Integer call() throws IOException {
        Roster roster = RosterFile.readSigned(rosterFile);
        SigningKey authority = RosterCommand.readAuthority(authorityFile);
        int signer = GovernanceOptions.memberOf(authority, authorityFile, roster);
        RecoveryGroups.inEachFolder(folder, (group, own) -> sign(own, earlierOf(group), roster, authority, signer));
        return 0;
    }

    private List<Path> earlierOf(int group) throws IOException {
        var folders = new ArrayList<Path>();
        for (Path given : earlier) {
            folders.add(RecoveryGroups.within(given).getOrDefault(group, given));
        }
        return folders;
    }

    private void sign(Path own, List<Path> earlierFolders, Roster roster, SigningKey authority, int signer)
            throws IOException {
        var review = new RecoveryReview(
                own,
                group -> withGroup(roster, group),
                signer,
                RecoveryReceipts.in(own, roster),
                earlierFolders,
                doesWithoutEarlier);
        review.receiptsLeftOut().forEach(RecoveryReceipts::leaveOut);
        if (!review.isApproved()) {
            review.copiesNotCounted().forEach(problem -> System.err.println(SafeText.printable(problem + ".")));
        }
        show(review, roster);
        requireEarlierSettled(review);
        requireComplete(review, roster, signer);
        requireGovernanceCopies(review, roster);
        requireNobodyStrayed(review, roster, signer);
        requireNoHaltingHole(review, roster);
        requireSuppliesOfTheEmptied(review, roster, signer);
        if (checksOnly) {
            System.out.println(
                    "Nothing was signed. Compare the plan's fingerprint with the other members, and your report's with your operator.");
            return;
        }
        rememberPlan(review.plan(), roster, signer);
        Path approval = review.sign(authority);
        System.out.println("Wrote " + approval + ". Send it to every member. This plan has "
                + review.approvers().size() + " approvals here, and needs "
                + roster.group(0).quorum() + ".");
    }

    private Roster withGroup(Roster roster, int group) {
        if (group < roster.groups().size()) {
            return roster;
        }
        if (charters == null) {
            throw new ConfigException("That is not a founding one, so pass --charters DIR.");
        }
        return CharterFile.addTo(roster, charters, group);
    }

    private static void show(RecoveryReview review, Roster roster) {
        RecoveryPlan plan = review.plan();
        System.out.println("Recovery " + plan.number() + " of group " + plan.group() + ", plan " + plan.fingerprint());
        var table = new Table("MEMBER", "REPORT", "PROBLEM");
        for (int member : roster.seats().toArray()) {
            table.add(
                    roster.memberName(member),
                    plan.reporter(member)
                            .map(reporter -> reporter.report().toString())
                            .orElse("-"),
                    SafeText.printable(review.shortcomings().getOrDefault(member, "")));
        }
        table.print();
        for (int group = 1; group <= GroupTree.MAX_CHILDREN; group++) {
            for (Map.Entry<Integer, Long> copy :
                    review.governanceCopiesFrom(group).entrySet()) {
                System.out.println("The governance log of " + roster.memberName(copy.getKey()) + " in group " + group
                        + " ends at height " + copy.getValue() + ".");
            }
        }
        review.receiptsInDoubt()
                .forEach((receipt, reason) -> System.out.println(
                        SafeText.printable(receipt + " is not known to be kept, because " + reason + ".")));
        review.losses().forEach(loss -> System.out.println(RecoverCommand.describe(loss)));
        review.scarceHistory().forEach(line -> System.out.println(SafeText.printable(line)));
        System.out.println("Partitions with batches: " + review.partitions() + ". Partitions with a loss: "
                + review.partitionsWithALoss() + ".");
    }

    /** Rebuilt nodes could never fetch their way past such a hole, so its partition would take no message again (P8). */
    private void requireNoHaltingHole(RecoveryReview review, Roster roster) {
        List<Integer> lacking = review.withHaltingHoles();
        if (!review.isApproved() && !lacking.stream().map(roster::memberName).allMatch(without::contains)) {
            String names = SafeText.memberNames(roster, lacking);
            throw new CommandException(
                    "Nothing was signed, because rebuilt nodes could not catch up past heights that no reporter can read,"
                            + " and those partitions would stay halted. These members lack them: " + names
                            + ". If an object store or a backup with them can be brought back, its member reports again."
                            + " If not, each of them runs `tally recover set-aside` and reports again. Once all have,"
                            + " every member runs `tally recover supply`."
                            + " That plan gives up what follows the hole in its partition, and"
                            + " `tally recover rescue` saves it. Only to leave those partitions halted until a store"
                            + " is back, add --without " + names.replace(" ", "")
                            + ". See docs/reference/recovery.md.");
        }
    }

    /** No report shows what their old folders hold, so the plan could give up whole logs without a LOSS (P1). */
    private void requireSuppliesOfTheEmptied(RecoveryReview review, Roster roster, int signer) {
        var silent = new ArrayList<>(review.emptiedWithoutASupply());
        silent.removeIf(member -> member != signer && without.contains(roster.memberName(member)));
        if (!silent.isEmpty() && !review.isApproved()) {
            String others = SafeText.memberNames(
                    roster, silent.stream().filter(member -> member != signer).toList());
            throw new CommandException(
                    "Nothing was signed, because these have reported from empty data folders, from backups and cold history, beside a folder that was set aside, or"
                            + " below format level 4, where a report does not show that, and have not supplied since: "
                            + SafeText.memberNames(roster, silent)
                            + ". An old folder may hold the only copy of messages, which the plan would lose unseen."
                            + " Each runs `tally recover supply`, and adds --from with any backup or old folder that it has moved by hand."
                            + (silent.equals(List.of(signer))
                                    ? ""
                                    : " Only if another member's supply cannot be had, add --without "
                                            + others.replace(" ", "") + "."));
        }
    }

    /** It comes first, since a false account of an earlier recovery makes honest members seem to be at fault. */
    private void requireEarlierSettled(RecoveryReview review) {
        Set<Long> lacking = doesWithoutEarlier ? review.unknown() : review.unsettled();
        if (!lacking.isEmpty() && !review.isApproved()) {
            throw new CommandException(
                    "Nothing was signed, because the plan may pass off as kept what an earlier recovery gave up. It lacks the proof of recovery "
                            + lacking.stream().map(String::valueOf).collect(Collectors.joining(" and "))
                            + (doesWithoutEarlier ? ", and the supplied batches do not show where that began" : "")
                            + ". Get every member's report and supply, or add --earlier with your own copy of that recovery's folder."
                            + " If no member has it, or the recoveries together list over 100,000 partitions, see docs/reference/recovery.md.");
        }
    }

    /** Each member that the plan does without must be named, so that a liar's gap cannot hide an honest member's. */
    private void requireComplete(RecoveryReview review, Roster roster, int signer) {
        if (review.shortcomings().containsKey(signer)
                && !review.strayed().contains(signer)
                && !review.mayNameItself(signer)) {
            throw new CommandException(
                    "Nothing was signed, because the plan lacks what your own node holds. If its report is valid,"
                            + " run `tally recover supply` there. If not, check that your roster is of the latest epoch."
                            + " docs/reference/recovery.md says what to do about each problem.");
        }
        int quorum = roster.group(0).quorum();
        if (review.plan().reporters().size() < quorum) {
            throw new CommandException("Nothing was signed. A recovery needs the reports of at least " + quorum
                    + " members, and should have all.");
        }
        var unnamed = new ArrayList<>(review.shortcomings().keySet());
        unnamed.removeAll(review.strayed());
        unnamed.removeAll(without.stream()
                .map(name -> ProfileOptions.memberNamed(roster, name))
                .toList());
        if (!unnamed.isEmpty()) {
            String names = SafeText.memberNames(roster, unnamed);
            throw new CommandException(
                    "Nothing was signed, because the plan may lose acknowledged messages that these hold: " + names
                            + ". Ask each for its `tally recover report`, or for `tally recover supply` if it has reported. A report"
                            + " that is not valid mostly comes of an old roster, yours or theirs, or of another number: see docs/reference/recovery.md. Only if"
                            + " theirs cannot be had, add --without " + names.replace(" ", "") + ".");
        }
    }

    /** It comes last, since a report, a supply or another group's copy that is still to come may save a topic that seems lost (P1). */
    private void requireNobodyStrayed(RecoveryReview review, Roster roster, int signer) {
        var strayed = new ArrayList<>(review.strayed());
        strayed.removeIf(member -> member != signer && without.contains(roster.memberName(member)));
        if (!strayed.isEmpty()) {
            throw new CommandException(
                    "Nothing was signed, because the nodes of these hold batches that an earlier"
                            + " recovery gave up, and could not enact this one: "
                            + SafeText.memberNames(roster, strayed)
                            + ". The other members' reports and supplies, and the other groups' copies of the governance log, may yet save those."
                            + " Failing that, each runs `tally recover set-aside` on its data folder, reports again from an empty one with --without-cold, and supplies.");
        }
    }

    /**
     * Other groups can take no decision that follows one which group 0 has lost. Each child of group 0 may hold one that its siblings
     * lack, and the groups further down have theirs from those. Of f + 1 members' copies one is honest.
     */
    private void requireGovernanceCopies(RecoveryReview review, Roster roster) {
        if (review.plan().group() != GroupTree.ROOT || doesWithoutOtherGroups || review.isApproved()) {
            return;
        }
        int needed = roster.group(0).maxFaulty() + 1;
        var lacking = new ArrayList<String>();
        var owing = new TreeSet<Integer>();
        for (int group = 1; group <= GroupTree.MAX_CHILDREN; group++) {
            boolean exists = group <= review.children()
                    || (charters != null && Files.exists(CharterFile.pathIn(charters, group)));
            int copies = review.governanceCopiesFrom(group).size();
            if (exists && copies < needed) {
                lacking.add(copies + " from group " + group);
            } else if (exists) {
                owing.addAll(review.owingACopyFrom(group));
            }
        }
        if (!lacking.isEmpty()) {
            throw new CommandException(
                    "Nothing was signed, because the plan may lose decisions that other groups have acted on,"
                            + " and those could then take no more. It needs " + needed
                            + " valid copies of the governance log from each group that follows group 0, by members that have reported, and has "
                            + String.join(" and ", lacking)
                            + ". Each member stops its node in such a group, runs `tally recover supply` there with this folder, and starts it again."
                            + " Only if they cannot be had, add --without-other-groups.");
        }
        owing.removeIf(member -> without.contains(roster.memberName(member)));
        if (!owing.isEmpty()) {
            String names = SafeText.memberNames(roster, List.copyOf(owing));
            throw new CommandException(
                    "Nothing was signed, because the plan may lose decisions that other groups have acted on. Fewer than "
                            + needed
                            + " of a group's copies of the governance log are from folders that were neither restored nor"
                            + " emptied, so it needs those of these members too: " + names
                            + ". Each runs `tally recover supply` for its other groups, with --from for any backup."
                            + " Only if theirs cannot be had, add --without " + names.replace(" ", "") + ".");
        }
        if (charters == null && review.children() == 0) {
            System.out.println(
                    "This plan is for an exchange of one group. If any has been added, pass --charters DIR.");
        }
    }

    /**
     * Any two quorums share an honest authority. So if each signs one plan for a number, only one plan can be enacted under it. That
     * binds the member, whose key may have been renamed or replaced since, so the notes of every key in the folder count.
     */
    private void rememberPlan(RecoveryPlan plan, Roster roster, int signer) throws IOException {
        Path own = authorityFile.resolveSibling(authorityFile.getFileName() + ".recoveries");
        String subject = roster.exchange() + " " + signer + " " + plan.group() + " " + plan.number() + " ";
        String line = subject + plan.fingerprint();
        try (DirectoryStream<Path> notes = Files.newDirectoryStream(own.resolveSibling("."), "*.recoveries")) {
            for (Path signed : notes) {
                if (linesOf(signed).stream().anyMatch(other -> other.startsWith(subject) && !other.equals(line))) {
                    throw new CommandException("Nothing was signed. As " + signed.normalize()
                            + " shows, your member has signed another plan for recovery " + plan.number()
                            + ". To change the plan, all members report again with a higher number.");
                }
            }
        }
        if (!linesOf(own).contains(line)) {
            AtomicFile.appendLine(own, line);
        }
    }

    /** Notes are ASCII. Another program's file of such a name may hold any bytes, and must not stop a recovery. */
    private static List<String> linesOf(Path notes) throws IOException {
        return Files.isRegularFile(notes) ? Files.readAllLines(notes, StandardCharsets.ISO_8859_1) : List.of();
    }
}
