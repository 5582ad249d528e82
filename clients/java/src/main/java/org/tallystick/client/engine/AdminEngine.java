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
import org.tallystick.client.model.QueryResult;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.governance.ApprovedRecovery;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Decision;
import org.tallystick.ledger.governance.Enactment;
import org.tallystick.ledger.governance.MotionEffect;
import org.tallystick.ledger.governance.MotionVote;
import org.tallystick.ledger.governance.OpenMotion;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.SeatChange;

/** Carries members' signed proposals and votes to the governance log, and reads it. */
public final class AdminEngine {
    private final ClientContext clientContext;
    private final TopicDirectory topicDirectory;

    AdminEngine(ClientContext clientContext, TopicDirectory topicDirectory) {
        this.clientContext = clientContext;
        this.topicDirectory = topicDirectory;
    }

    /** The catalog must not be kept, as it goes on changing on the client's thread. */
    public <T> CompletableFuture<QueryResult<T>> read(Function<Catalog, T> reader) {
        var read = new CompletableFuture<QueryResult<Catalog>>();
        CompletableFuture<QueryResult<T>> result =
                read.thenApply(found -> new QueryResult<>(reader.apply(found.value()), found.possiblyStale()));
        topicDirectory.governance.await(
                catalog -> false,
                Assurance.BEST_EFFORT,
                clientContext.requestDeadline(),
                (catalog, isConfirmed) -> read.complete(new QueryResult<>(catalog, !isConfirmed)),
                result::completeExceptionally);
        return result;
    }

    /** The whole log with its certificates. */
    public CompletableFuture<QueryResult<List<CertifiedRange>>> history() {
        List<CertifiedRange> history = topicDirectory.governance.keepHistory();
        return read(catalog -> List.copyOf(history));
    }

    /** Logging a proposal again does nothing, and shows where it stands. */
    public CompletableFuture<Decision> propose(OpenMotion record) {
        Digest motion = record.motion().digest();
        return submit(
                record,
                "proposal",
                catalog -> catalog.decisions().on(motion),
                catalog -> record.approval().isValidIn(catalog.roster())
                        ? MotionEffect.of(record.motion().changes(), catalog).objection()
                        : "it is not signed by the present authority key of a member");
    }

    /** Likewise for a vote that has been counted already. */
    public CompletableFuture<Decision> vote(MotionVote motionVote) {
        return submit(
                motionVote,
                "vote",
                catalog -> catalog.decisions()
                        .on(motionVote.motion())
                        .filter(decision -> isLastWord(motionVote, decision)),
                catalog -> catalog.decisions().objectionTo(motionVote));
    }

    /** Completes with the roster of the new epoch, also if somebody else has enacted this very change. */
    public CompletableFuture<Roster> enact(Enactment record) {
        SeatChange change = record.change();
        return submit(
                record,
                "enactment",
                catalog -> Optional.of(catalog.roster())
                        .filter(roster -> roster.epoch() >= change.epoch()
                                && roster.seatHistory()
                                        .amendments()
                                        .get(change.epoch() - 1)
                                        .change()
                                        .equals(change))
                        .map(clientContext.roster::mergedWith),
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

    private static boolean isLastWord(MotionVote motionVote, Decision decision) {
        return decision.countedVotes().stream()
                .map(Decision.CountedVote::vote)
                .filter(cast -> cast.member() == motionVote.member())
                .reduce((earlier, later) -> later)
                .equals(Optional.of(motionVote));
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
        topicDirectory.governance.await(
                catalog -> false,
                Assurance.QUORUM,
                clientContext.requestDeadline(),
                (catalog, isConfirmed) -> {
                    if (outcome.apply(catalog).isPresent() || objection.apply(catalog) != null) {
                        conclude.accept(catalog);
                    } else {
                        topicDirectory.submit(record, result, (after, height) -> conclude.accept(after));
                    }
                },
                result::completeExceptionally);
        return result;
    }
}
