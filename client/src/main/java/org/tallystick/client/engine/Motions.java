package org.tallystick.client.engine;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.GovernanceReader.Assurance;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.Reading;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.governance.ApprovedRecovery;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Decision;
import org.tallystick.ledger.governance.Enactment;
import org.tallystick.ledger.governance.Propose;
import org.tallystick.ledger.governance.Prospect;
import org.tallystick.ledger.governance.Vote;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.SeatChange;

/** Carries members' signed proposals and votes to the governance log, and reads it. */
public final class Motions {
    private final Context context;
    private final Topics topics;

    Motions(Context context, Topics topics) {
        this.context = context;
        this.topics = topics;
    }

    /** The catalog must not be kept, as it goes on changing on the client's thread. */
    public <T> CompletableFuture<Reading<T>> read(Function<Catalog, T> reader) {
        var read = new CompletableFuture<Reading<Catalog>>();
        CompletableFuture<Reading<T>> result =
                read.thenApply(found -> new Reading<>(reader.apply(found.value()), found.possiblyStale()));
        topics.governance.await(
                catalog -> false,
                Assurance.BEST_EFFORT,
                context.requestDeadline(),
                (catalog, isConfirmed) -> read.complete(new Reading<>(catalog, !isConfirmed)),
                result::completeExceptionally);
        return result;
    }

    /** The whole log with its certificates. */
    public CompletableFuture<Reading<List<CertifiedRange>>> history() {
        List<CertifiedRange> history = topics.governance.keepHistory();
        return read(catalog -> List.copyOf(history));
    }

    /** Logging a proposal again does nothing, and shows where it stands. */
    public CompletableFuture<Decision> propose(Propose record) {
        Digest motion = record.motion().digest();
        return submit(
                record,
                "proposal",
                catalog -> catalog.decisions().on(motion),
                catalog -> record.approval().isValidIn(catalog.roster())
                        ? Prospect.of(record.motion().changes(), catalog).objection()
                        : "it is not signed by the present authority key of a member");
    }

    /** Likewise for a vote that has been counted already. */
    public CompletableFuture<Decision> vote(Vote vote) {
        return submit(
                vote,
                "vote",
                catalog -> catalog.decisions().on(vote.motion()).filter(decision -> isLastWord(vote, decision)),
                catalog -> catalog.decisions().objectionTo(vote));
    }

    /** Completes with the roster of the new epoch, also if somebody else has enacted this very change. */
    public CompletableFuture<Roster> enact(Enactment record) {
        SeatChange change = record.change();
        return submit(
                record,
                "enactment",
                catalog -> Optional.of(catalog.roster())
                        .filter(roster -> roster.epoch() >= change.epoch()
                                && roster.lineage()
                                        .amendments()
                                        .get(change.epoch() - 1)
                                        .change()
                                        .equals(change))
                        .map(context.roster::mergedWith),
                catalog -> record.objectionIn(catalog.roster(), catalog.head().timeMillis()));
    }

    /** Completes once the log holds the recovery, whoever has put it there. */
    public CompletableFuture<ApprovedRecovery> record(ApprovedRecovery recovery) {
        return submit(
                recovery,
                "recovery",
                catalog -> catalog.recoveries().of(recovery.plan()),
                catalog -> recovery.objectionToListingIn(catalog.roster()));
    }

    private static boolean isLastWord(Vote vote, Decision decision) {
        return decision.voices().stream()
                .map(Decision.Voice::vote)
                .filter(cast -> cast.member() == vote.member())
                .reduce((earlier, later) -> later)
                .equals(Optional.of(vote));
    }

    /** Looks first, because a pointless record would stay in the log for every client to replay. */
    private <T> CompletableFuture<T> submit(
            Encodable record,
            String kind,
            Function<Catalog, Optional<T>> outcome,
            Function<Catalog, @Nullable String> objection) {
        var result = new CompletableFuture<T>();
        Consumer<Catalog> conclude = catalog -> outcome.apply(catalog)
                .ifPresentOrElse(
                        result::complete,
                        () -> result.completeExceptionally(new ClientException(
                                Failure.NO_EFFECT,
                                "The " + kind + " does not count, and nothing has changed: "
                                        + Objects.requireNonNullElse(
                                                objection.apply(catalog), "the roster was being changed just then")
                                        + ".")));
        topics.governance.await(
                catalog -> false,
                Assurance.QUORUM,
                context.requestDeadline(),
                (catalog, isConfirmed) -> {
                    if (outcome.apply(catalog).isPresent() || objection.apply(catalog) != null) {
                        conclude.accept(catalog);
                    } else {
                        topics.submit(record, result, (after, height) -> conclude.accept(after));
                    }
                },
                result::completeExceptionally);
        return result;
    }
}
