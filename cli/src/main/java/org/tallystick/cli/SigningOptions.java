package org.tallystick.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.Governance;
import org.tallystick.client.TallyClient;
import org.tallystick.config.SyncedFiles;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Change;
import org.tallystick.ledger.governance.ChangeSeat;
import org.tallystick.ledger.governance.Decision;
import org.tallystick.ledger.governance.Motion;
import org.tallystick.ledger.governance.MotionEffect;
import org.tallystick.ledger.governance.MotionVote;
import org.tallystick.ledger.governance.OpenMotion;
import org.tallystick.ledger.governance.SetGuestRight;
import org.tallystick.ledger.governance.SetLevel;
import org.tallystick.ledger.governance.SetOwner;
import org.tallystick.ledger.log.FormatLevel;
import org.tallystick.ledger.log.LevelRule;
import org.tallystick.ledger.roster.SeatChange;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Signs for a member, and then either logs what it has signed or saves it for another machine to log. */
final class SigningOptions {
    @Mixin
    private GovernanceOptions governance = new GovernanceOptions();

    @Option(
            names = "--out",
            paramLabel = "FILE",
            description = "Send nothing. Save what is signed, for `tally proposal submit`.")
    private @Nullable Path out;

    // Off by default: see RosterChangeCommands.OVERLAP.
    @Option(names = "--overlap", description = RosterChangeCommands.OVERLAP)
    private boolean overlaps;

    GovernanceOptions governance() {
        return governance;
    }

    boolean savesIt() {
        return out != null;
    }

    /** What a command asks for, given the catalog and the name of the acting member. */
    interface Request {
        List<Change> changes(Catalog catalog, String member);
    }

    void propose(String reason, long validMillis, Request request) {
        SigningKey authority = governance.authority();
        try (GovernanceSource source = governance.open()) {
            long dateMillis = source.signingDateMillis();
            OpenMotion signed = source.read(catalog -> {
                int member = governance.memberIn(catalog.roster());
                List<Change> changes = request.changes(catalog, catalog.roster().memberName(member));
                var motion = new Motion(
                        member,
                        new SecureRandom().nextLong(),
                        catalog.dateBy(dateMillis) + validMillis,
                        reason,
                        changes);
                MotionEffect effect = MotionEffect.of(changes, catalog);
                if (effect.objection() != null) {
                    throw new CommandException("Nothing was proposed, because " + effect.objection() + ".");
                }
                if (out != null) {
                    System.out.print(ProposalText.differences(effect.differences()));
                }
                return OpenMotion.sign(catalog.roster().exchange(), authority, motion);
            });
            checkBeforeApproving(signed.motion(), source);
            deliver(signed, source, online -> online.submit(signed));
        }
    }

    void vote(int number, boolean approves) {
        SigningKey authority = governance.authority();
        try (GovernanceSource source = governance.open()) {
            long dateMillis = source.dateMillis();
            MotionVote signed = source.read(catalog -> {
                Decision decision = ProposalText.numbered(number, catalog);
                if (!approves && decision.motion().changes().getFirst() instanceof ChangeSeat) {
                    System.err.println(
                            "Note: if you have approved this change of the roster, that signature can still help to enact it until 3 s after this rejection is in the log.");
                }
                if (out != null) {
                    System.out.print(ProposalText.describe(decision, catalog, dateMillis));
                }
                return MotionVote.sign(
                        catalog.roster().exchange(),
                        authority,
                        decision.motion().digest(),
                        governance.memberIn(catalog.roster()),
                        approves);
            });
            if (approves) {
                checkBeforeApproving(
                        source.read(catalog ->
                                ProposalText.numbered(number, catalog).motion()),
                        source);
            }
            deliver(signed, source, online -> online.submit(signed));
        }
    }

    /** Anybody can enact what a quorum has approved, so this is the last point at which an honest member can wait. */
    private void checkBeforeApproving(Motion motion, GovernanceSource source) {
        for (Change change : motion.changes()) {
            if (change instanceof SetLevel raise && raise.target() > FormatLevel.LATEST) {
                throw new CommandException("Nothing was signed, because this release knows format levels up to "
                        + FormatLevel.LATEST + ", and its nodes would stop at level " + raise.target()
                        + ". Upgrade your nodes first, and then use the new release's `tally`.");
            }
            if (change instanceof SetOwner passing) {
                refuseToReviveGuests(passing, source);
            }
        }
        if (checkIfAResize(motion, source, overlaps) || !SeatChangeBuilder.isAskedBy(motion) || overlaps) {
            return;
        }
        if (source instanceof GovernanceSource.Online(TallyClient client)) {
            RosterProgress.require(() -> RosterProgress.ask(client), RosterProgress::requireComplete);
        } else {
            System.err.println(
                    "Submit this only once `tally roster status` says that the roster's last change is complete.");
        }
    }

    private static void refuseToReviveGuests(SetOwner passing, GovernanceSource source) {
        List<SetGuestRight> revived = source.read(catalog ->
                catalog.has(LevelRule.HEIRS_LOSE_VOID_GRANTS) ? List.of() : passing.voidGrantsOfTheHeir(catalog));
        if (!revived.isEmpty()) {
            throw new CommandException("Nothing was signed, because below format level 5 that would bring back the "
                    + revived.getFirst().subject() + ", which its owner has forbidden. First " + passing.owner()
                    + " must take that back, with `tally grant --take-back`.");
        }
    }

    /** Returns whether it is one. What is signed without a network is checked when it is submitted. */
    static boolean checkIfAResize(Motion motion, GovernanceSource source, boolean overlaps) {
        if (!SeatChangeBuilder.isAskedBy(motion)) {
            return false;
        }
        Optional<SeatChange> seat = source.query(catalog -> SeatChangeBuilder.resizeIn(motion, catalog.roster()))
                .value();
        if (seat.isPresent()) {
            ResizeChecks.refuseOverlap(overlaps);
            if (source instanceof GovernanceSource.Online(TallyClient client)) {
                ResizeChecks.require(client, seat.get(), ResizeChecks::beforeApproving);
            } else {
                System.err.println(
                        "Submit this yourself. `tally proposal submit` checks that the exchange is ready for it.");
            }
        }
        return seat.isPresent();
    }

    private void deliver(
            Encodable signed, GovernanceSource source, Function<Governance, CompletableFuture<Decision>> submit) {
        if (out == null) {
            report(submit.apply(source.online()).join(), source);
            return;
        }
        try {
            SyncedFiles.create(out, signed.encode());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        System.out.println(
                "Signed, and saved in " + out + ". It counts once `tally proposal submit " + out + "` has logged it.");
    }

    static void report(Decision decision, GovernanceSource source) {
        long dateMillis = source.dateMillis();
        String text = source.read(catalog -> ProposalText.describe(
                catalog.decisions().numbered(decision.number()).orElse(decision), catalog, dateMillis));
        System.out.print(text);

        if (decision.state() == Decision.State.FAILED || decision.state() == Decision.State.EXPIRED) {
            throw new CommandException("Proposal " + decision.number() + " has " + ProposalText.label(decision.state())
                    + ", and nothing has changed.");
        }
    }
}
