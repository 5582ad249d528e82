package org.tallystick.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.TallyClient;
import org.tallystick.config.RosterFile;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Decision;
import org.tallystick.ledger.governance.Enactment;
import org.tallystick.ledger.governance.MotionVote;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.roster.Generation;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.SeatChange;
import org.tallystick.ledger.trust.EpochProof;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The subcommands of {@code tally roster} for an exchange that is running. */
final class RosterChangeCommands {
    // --overlap is off by default. It lets a change of the roster go ahead while the last is not complete. It is off
    // because both seats then count among the f that may fail or lie. Turn it on only if the last change cannot
    // complete, or the next cannot wait. The gain was not measured, and no journal entry covers this switch. In
    // journal/changing-the-roster.md a change was complete after 5.3 to 13.7 s.
    static final String OVERLAP =
            "Go on although the roster's last change is not complete. Both seats then count as faulty.";

    private RosterChangeCommands() {}

    /** Fewer members than a quorum may all be unaware of the roster's last change. */
    private static void requireQuorum(long answers, Roster roster) {
        if (answers < roster.group(0).quorum()) {
            throw new CommandException(
                    "Only " + answers + " members answered, which is too few to be sure that there is"
                            + " no later change. See `tally status`, and try again.");
        }
    }

    @Command(
            name = "enact",
            description = "Put a change of the roster into effect, once its proposal has passed. Anyone can.")
    static final class Enact implements Callable<Integer> {
        @Parameters(paramLabel = "NUMBER", description = "The proposal's.")
        private int number;

        @Option(
                names = "--accepted",
                paramLabel = "FILE",
                description = "For a new seat: its member's file from `tally roster accept`.")
        private @Nullable Path accepted;

        // Off by default: see OVERLAP.
        @Option(names = "--overlap", description = OVERLAP)
        private boolean overlaps;

        // Off by default. It lets a member go at once, which an owner could otherwise put off for ever. It is off
        // because
        // publishing to those topics then stops. Turn it on if the member must go now. See journal/bugs/bug-kn-33.md.
        @Option(
                names = "--pause-topics",
                description =
                        "Go on although the member that goes has the keys of others' encrypted topics. Publishing to each then waits for its owner.")
        private boolean pausesTopics;

        @Mixin
        private GovernanceOptions governance = new GovernanceOptions();

        @Override
        public Integer call() throws IOException {
            byte[] acceptance = accepted == null ? null : Files.readAllBytes(accepted);
            try (TallyClient client = governance.connect()) {
                Enactment enactment = withAcceptance(
                        GovernanceSource.valueOf(
                                client.governance().read(this::enactmentIn).join()),
                        acceptance,
                        client.roster());
                SeatChange change = enactment.change();
                if (change.resizes(client.roster())) {
                    ResizeChecks.refuseOverlap(overlaps);
                    boolean hasARival = client.governance()
                            .read(catalog ->
                                    !catalog.decisions().approvedSeats().allMatch(change::equals))
                            .join()
                            .value();
                    ResizeChecks.require(client, change, checks -> checks.beforeEnacting(hasARival));
                } else if (!overlaps && client.roster().epoch() < change.epoch()) {
                    RosterProgress.require(() -> RosterProgress.ask(client), RosterProgress::requireComplete);
                }
                // The change may void this client's credential, so it asks first.
                boolean removesAMember = (change.vacates() && change.resizes(client.roster()))
                        || change.replacesAMemberOf(client.roster());
                List<String> keyless = removesAMember ? topicsAwaitingKeysAfter(change, client) : List.of();
                if (!keyless.isEmpty() && !pausesTopics) {
                    throw new CommandException(
                            "Nothing was done, because " + client.roster().memberName(change.member())
                                    + " has the keys of these encrypted topics, so publishing to them would stop: "
                                    + String.join(", ", keyless)
                                    + ". Have their owners run `tally topic readers` without that member, and try again."
                                    + " If it cannot wait, pass --pause-topics.");
                }
                awaitEpoch(client, enactment);
                System.out.println("Epoch " + change.epoch() + " has begun, with " + newsOf(change, client.roster())
                        + ".\n`tally roster update` writes the roster that a new machine or authority key needs,"
                        + " and `tally roster status` shows when the change is complete.");
                if (!keyless.isEmpty()) {
                    System.out.println("Publishing to these encrypted topics waits until their owners have run"
                            + " `tally topic readers` without the leaver: " + String.join(", ", keyless) + ".");
                }
                return 0;
            }
        }

        private Enactment withAcceptance(Enactment approved, byte @Nullable [] acceptance, Roster roster) {
            String name = approved.change().holder().name();
            boolean addsASeat = approved.change().addsASeatTo(roster);
            if (acceptance == null) {
                if (addsASeat) {
                    throw new CommandException(
                            "Nothing was done, because " + name + " must accept its seat first. Once its nodes have"
                                    + " caught up, it runs `tally roster accept`. Give its file with --accepted.");
                }
                return approved;
            } else if (!addsASeat && !has(roster, approved.change())) {
                throw new CommandException(
                        "Nothing was done. Proposal " + number + " adds no seat, so leave --accepted out.");
            }
            try {
                Enactment whole = approved.with(ByteReader.decode(acceptance, MotionVote::read));
                MalformedException.require(whole.isAcceptedIn(roster.exchange()), "it is of another key or exchange");
                return whole;
            } catch (MalformedException e) {
                throw new CommandException("Nothing was done, because " + accepted
                        + " is not what `tally roster accept` has written for " + name + ": " + e.getMessage() + ".");
            }
        }

        private static List<String> topicsAwaitingKeysAfter(SeatChange leave, TallyClient client) {
            return client.governance()
                    .read(catalog -> {
                        String leaver = catalog.roster().lastNameOf(leave.member());
                        return catalog.keys().topicsWithAKeyAt(leaver).stream()
                                .filter(name -> !catalog.topic(name)
                                        .orElseThrow()
                                        .creator()
                                        .equals(leaver))
                                .toList();
                    })
                    .join()
                    .value();
        }

        private static String newsOf(SeatChange change, Roster roster) {
            Generation generation = roster.seatHistory().generationIn(change.epoch());
            if (change.vacates()) {
                return generation.size() + " members and without " + roster.lastNameOf(change.member());
            }
            return (generation.firstEpoch() == change.epoch()
                            ? generation.size() + " members and a new seat for "
                            : "the change to the seat of ")
                    + change.holder().name();
        }

        private Enactment enactmentIn(Catalog catalog) {
            Decision decision = ProposalText.numbered(number, catalog);
            if (!SeatChangeBuilder.isAskedBy(decision.motion())) {
                throw new CommandException(
                        "Proposal " + number + " does not change the roster, so it needs no enacting.");
            }
            if (decision.state() == Decision.State.FAILED) {
                throw new CommandException(
                        "Nothing was done. Proposal " + number + " has failed, because " + decision.objection() + ".");
            }
            if (decision.state() != Decision.State.APPROVED && decision.state() != Decision.State.ENACTED) {
                throw new CommandException("Nothing was done, because proposal " + number
                        + " has not passed. It takes the approval of "
                        + catalog.roster().group(0).quorum() + " members: see `tally proposal show " + number + "`.");
            }
            return Enactment.of(decision, catalog.roster());
        }

        /** The change may void this very client's credential. It is then shown the proof, and no more. */
        private static void awaitEpoch(TallyClient client, Enactment enactment) {
            CompletableFuture<Roster> enacted = client.governance().enact(enactment);
            SeatChange change = enactment.change();
            while (!enacted.isDone() && !has(client.roster(), change)) {
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(20));
            }
            if (has(client.roster(), change) && client.roster().groups().size() == 1) {
                return;
            }
            try {
                enacted.join();
            } catch (CompletionException e) {
                if (!has(client.roster(), change)) {
                    throw e;
                }
                throw new CommandException("The change is made, but not every group has confirmed it. "
                        + Tally.unwrap(e).getMessage()
                        + " If the change has voided this command's credential, ask with a new one.");
            }
        }

        private static boolean has(Roster roster, SeatChange change) {
            return roster.seatHistory().amendments().stream()
                    .anyMatch(amendment -> amendment.change().equals(change));
        }
    }

    @Command(name = "update", description = "Add the proofs of the roster's latest changes to a roster file.")
    static final class Update implements Runnable {
        @Parameters(paramLabel = "ROSTER", description = "Your copy. Its fingerprint stays the same.")
        private Path file = Path.of("");

        @Mixin
        private GovernanceOptions governance = new GovernanceOptions();

        @Override
        public void run() {
            RosterFile old = RosterFile.readDraft(file);
            try (TallyClient client = governance.connectEvenAsAGuest()) {
                long answers = askAll(client);
                var foreign = new CommandException(
                        file + " was left alone: it is not the roster of the exchange that answered.");
                if (!old.roster().exchange().equals(client.roster().exchange())) {
                    throw foreign;
                }
                Roster latest;
                try {
                    latest = EpochProof.extend(old.roster(), EpochProof.chainOf(client.roster()));
                } catch (InvalidProofException e) {
                    throw foreign;
                }
                if (latest.epoch() > old.roster().epoch()) {
                    new RosterFile(latest, old.signatures()).write(file);
                }
                System.out.println(file + " is of epoch " + latest.epoch() + ".");
                requireQuorum(answers, latest);
            }
        }

        /** Connecting is what brings the proofs. They may name new addresses, which are then tried too. */
        private static long askAll(TallyClient client) {
            int epoch = client.roster().epoch();
            long answers = client.statusOf(0, false).join().stream()
                    .filter(node -> node.status() != null)
                    .count();
            return client.roster().epoch() > epoch ? askAll(client) : answers;
        }
    }

    @Command(
            name = "status",
            description = "Show how far each node has come with the roster's last change. Exits 0 if it is complete.")
    static final class Status implements Callable<Integer> {
        @Option(names = "--wait", paramLabel = "SECONDS", description = "Wait so long for it to be.")
        private Duration patience = Duration.ZERO;

        @Mixin
        private GovernanceOptions governance = new GovernanceOptions();

        @Override
        public Integer call() throws InterruptedException {
            long deadline = System.nanoTime() + patience.toNanos();
            try (TallyClient client = governance.connect()) {
                RosterProgress progress = RosterProgress.ask(client);
                while (!progress.isComplete() && System.nanoTime() - deadline < 0) {
                    Thread.sleep(250);
                    // The governance log names the added groups.
                    client.listTopics().join();
                    progress = progress.askAgain(group -> client.statusOf(group, false), client::roster);
                }
                progress.print();
                requireQuorum(
                        progress.nodes().stream()
                                .filter(node -> node.group() == 0 && node.status() != null)
                                .count(),
                        progress.roster());
                return progress.isComplete() ? 0 : 1;
            }
        }
    }
}
