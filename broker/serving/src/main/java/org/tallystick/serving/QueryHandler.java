package org.tallystick.serving;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.evidence.ProvenOffence;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Placement;
import org.tallystick.ledger.governance.Right;
import org.tallystick.ledger.governance.TopicLayout;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.SequenceProof;
import org.tallystick.ledger.proof.TopicEnds;
import org.tallystick.ledger.proof.WordCount;
import org.tallystick.ledger.wire.KeyRefusal;
import org.tallystick.ledger.wire.PartitionHeight;
import org.tallystick.ledger.wire.QueryError;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** Answers one connection's questions. An answer from the log covers all that was announced when it was asked for. */
final class QueryHandler {
    /** A connection may bring this many accusations, because each may cost dozens of signature checks. */
    private static final int MAX_ACCUSATIONS = 8;

    private final Session session;
    private final Shard shard;
    private boolean isAwaitingStatus;
    private boolean isAwaitingStandings;
    private boolean isAwaitingEnds;
    private boolean isAwaitingExcerpt;
    private int accusations;

    QueryHandler(Session session) {
        this.session = session;
        this.shard = session.shard;
    }

    void answer(ToNode.SequenceQuery query) {
        long id = query.id();
        int partition = query.partition();
        answerFromLog(id, partition, () -> isOwn(query.publisher()), true, (log, reach) -> {
            ToClient found = log.latestOf(partition, query.publisher()).orElse(null);
            // A publisher learns nothing from its own slice, and must be able to find out how far it has come.
            if (found instanceof ToClient.Logged latest
                    && !query.publisher().app().equals(session.app)
                    && !log.mayShow(latest.proof().batch())) {
                return new ToClient.Failed(id, partition, QueryError.UNAVAILABLE);
            }
            return new ToClient.Latest(
                    id,
                    partition,
                    found instanceof ToClient.Logged logged ? logged.proof() : null,
                    found instanceof ToClient.SliceTrimmed trimmed ? trimmed.proof() : null,
                    reach.possiblyStale());
        });
    }

    void answer(ToNode.FinalSequenceQuery query) {
        long id = query.id();
        int partition = query.partition();
        // The proof holds a checkpoint, and any app can make up an ID. So only the topic's publishers get it without
        // the right to read.
        boolean isNamed = query.publisher().isNamed();
        answerFromLog(
                id,
                partition,
                () -> isOwn(query.publisher()) && session.mayPublish(partition),
                isNamed,
                (log, reach) -> {
                    SequenceProof row =
                            isNamed ? log.unchangedRow(partition, query.publisher(), shard.checkpointRows) : null;
                    if (row != null) {
                        // In a FinalSequence it would be a false proof of absence, to a client that a liar has told of
                        // an expiry.
                        return new ToClient.Latest(id, partition, null, row, reach.possiblyStale());
                    }
                    boolean isToCome = log.awaitsCheckpoint(partition, query.publisher());
                    return new ToClient.FinalSequence(
                            id, partition, log.finalSequence(partition, query.publisher()), isToCome);
                });
    }

    /** An app that may only publish still needs to know how far it has come. */
    private boolean isOwn(PublisherId publisher) {
        return publisher.app().equals(session.app) && !session.isRevoked();
    }

    void answer(ToNode.Locate query) {
        int partition = query.partition();
        answerFromLog(
                query.id(),
                partition,
                (log, _) -> new ToClient.Located(query.id(), partition, log.heightOfOffset(partition, query.offset())));
    }

    void answer(ToNode.LocateTime query) {
        int partition = query.partition();
        answerFromLog(
                query.id(),
                partition,
                (log, _) ->
                        new ToClient.Located(query.id(), partition, log.heightOfTime(partition, query.timeMillis())));
    }

    void answer(ToNode.HeadProofQuery query) {
        int partition = query.partition();
        answerFromLog(
                query.id(),
                partition,
                () -> false,
                true,
                (log, reach) ->
                        log.headProof(query, reach, shard.recovery.enacted().number()));
    }

    void answer(ToNode.CheckpointQuery query) {
        answerFromLog(
                query.id(),
                query.partition(),
                (log, _) -> log.latestCheckpoint(query, shard.recovery.enacted().number()));
    }

    void answer(ToNode.RecoveryQuery query) {
        if (session.isRevoked()) {
            fail(query.id(), 0, QueryError.FORBIDDEN);
        } else {
            session.send(new ToClient.RecoveryProof(query.id(), shard.recovery.signed()));
        }
    }

    /** A revoked app is left to the governance log, which has the proof of that. */
    void answer(ToNode.PlacementQuery query) {
        if (session.isRevoked()) {
            fail(query.id(), 0, QueryError.FORBIDDEN);
        } else {
            answerFromLog(
                    query.id(),
                    Catalog.GOVERNANCE_PARTITION,
                    session.app::isGuest,
                    false,
                    (log, _) -> new ToClient.Placed(
                            query.id(),
                            session.mayKnowOf(query.topic(), Right.values())
                                    ? log.placement(query.topic(), shard.placements)
                                    : List.of()));
        }
    }

    void answer(ToNode.GrowthQuery query) {
        if (session.isRevoked()
                || !shard.mayAnswer()
                || (shard.placements.goesOnAfter(query.topic(), query.afterPartition())
                        && session.mayKnowOf(query.topic(), Right.values()))) {
            answer(new ToNode.PlacementQuery(query.id(), query.topic()));
        } else {
            session.send(new ToClient.Placed(query.id(), List.of()));
        }
    }

    /** Also for a guest that is revoked or has expired, which has no other way to learn that. */
    void answer(ToNode.ExcerptQuery query) {
        if (isAwaitingExcerpt || !session.app.isGuest()) {
            fail(query.id(), 0, isAwaitingExcerpt ? QueryError.BUSY : QueryError.FORBIDDEN);
            return;
        }
        isAwaitingExcerpt = true;
        Consumer<ToClient> send = answer -> {
            isAwaitingExcerpt = false;
            session.send(answer);
        };
        var excerpt = new ExcerptWriter(session);
        session.reads.lookUp(
                Catalog.GOVERNANCE_PARTITION,
                true,
                (log, reach) -> excerpt.answer(query, log, reach),
                send,
                error -> send.accept(new ToClient.Failed(query.id(), 0, error)));
    }

    void answer(ToNode.StandingsQuery query) {
        if (isAwaitingStandings || session.isRevoked() || shard.standing != Standing.CURRENT) {
            fail(
                    query.id(),
                    0,
                    session.isRevoked()
                            ? QueryError.FORBIDDEN
                            : isAwaitingStandings ? QueryError.BUSY : QueryError.UNAVAILABLE);
            return;
        }
        isAwaitingStandings = true;
        shard.host.gatherStandings(
                query.nonce(),
                (path, answers) -> shard.thread.execute(() -> {
                    isAwaitingStandings = false;
                    session.send(new ToClient.Standings(query.id(), path, answers));
                    shard.settle();
                }));
    }

    /** P9: a revoked app takes no place in its member's queue, where the others wait for the key that its revocation has brought. */
    void answer(ToNode.KeyRequest request) {
        if (session.isRevoked() || session.app.isGuest()) {
            session.send(new ToClient.KeyRefused(request.id(), KeyRefusal.FORBIDDEN));
            return;
        }
        shard.host.answerWithSecret(
                session.app,
                request,
                answer -> shard.thread.execute(() -> {
                    session.send(answer);
                    shard.settle();
                }));
    }

    void answer(ToNode.Fetch fetch) {
        long id = fetch.id();
        int partition = fetch.partition();
        QueryError error = errorForFetching(partition);
        if (error != null) {
            fail(id, partition, error);
        } else if (fetch.afterHeight() >= shard.heights.of(partition)) {
            session.send(new ToClient.Fetched(id, partition, null));
        } else {
            session.reads.readRange(
                    partition,
                    fetch.afterHeight(),
                    fetch.softLimitBytes(),
                    (log, bytes) -> log.fetch(fetch, bytes, session.readsSlimFrames),
                    result -> onFetched(id, partition, result),
                    failure -> fail(id, partition, failure));
        }
    }

    private @Nullable QueryError errorForFetching(int partition) {
        return session.isRevoked() ? QueryError.FORBIDDEN : session.errorForReading(partition);
    }

    /** The right is checked again, because a client that stops reading its socket chooses when the disk is read. */
    private void onFetched(long id, int partition, ReadResult result) {
        QueryError error = errorForFetching(partition);
        if (error != null) {
            fail(id, partition, error);
            return;
        }
        switch (result) {
            case ReadResult.Withheld _ -> session.send(new ToClient.Fetched(id, partition, null));
            case ReadResult.Gone gone -> session.send(new ToClient.Trimmed(id, gone.proof()));
            case ReadResult.Range range -> {
                shard.servingCounters.deliveredBytes.add(range.delivery().sizeBytes());
                session.send(range.delivery().reply());
            }
        }
    }

    void answer(ToNode.HeadQuery query) {
        if (!shard.mayAnswer()) {
            int first = query.partitions().isEmpty() ? 0 : query.partitions().getFirst();
            session.send(new ToClient.Failed(query.id(), first, QueryError.UNAVAILABLE));
            return;
        }
        session.send(new ToClient.Heads(
                query.id(),
                query.partitions().stream()
                        .map(partition -> new PartitionHeight(
                                partition, session.mayRead(partition) ? shard.heights.of(partition) : 0))
                        .toList()));
    }

    void answer(ToNode.OwedHeadQuery query) {
        long bytes = MemoryQuotas.SUBSCRIPTION_BYTES
                + (long) MemoryQuotas.ASKED_PARTITION_BYTES * query.partitions().size();
        if (!session.quota.tryTake(bytes)) {
            fail(query.id(), 0, QueryError.BUSY);
            return;
        }
        shard.owedHeights.askWithoutWaiting(query.partitions(), owed -> {
            session.quota.release(bytes);
            session.send(
                    shard.mayAnswer()
                            ? headsOwed(query, owed)
                            : new ToClient.Failed(query.id(), 0, QueryError.UNAVAILABLE));
        });
    }

    private ToClient headsOwed(ToNode.OwedHeadQuery query, IntToLongFunction owed) {
        var heights = new ArrayList<PartitionHeight>();
        boolean isSure = true;
        for (int partition : query.partitions()) {
            long height = 0;
            if (session.mayRead(partition)) {
                long attested = owed.applyAsLong(partition);
                isSure &= attested != Long.MAX_VALUE;
                height = Math.max(shard.heights.of(partition), attested == Long.MAX_VALUE ? 0 : attested);
            }
            heights.add(new PartitionHeight(partition, height));
        }
        return isSure ? new ToClient.Heads(query.id(), heights) : new ToClient.UnsureHeads(query.id(), heights);
    }

    /**
     * A newcomer has attested nothing of the generation before, and {@link WordCount} does not count it among those who may lack a batch of
     * that. So it gives no word until it has every rekey checkpoint.
     */
    void answer(ToNode.EndsQuery query) {
        if (!shard.mayLackWhatItInherits || isAwaitingEnds) {
            giveWord(query);
            return;
        }
        isAwaitingEnds = true;
        shard.host.withReplica(replica -> {
            boolean lacksAny = replica.gauges().partitionsAwaitingRekeyCheckpoint() > 0;
            shard.thread.execute(() -> {
                isAwaitingEnds = false;
                shard.mayLackWhatItInherits &= lacksAny;
                giveWord(query);
                shard.settle();
            });
        });
    }

    /** The date is read first, so the heights cover all that had been prepared by then. */
    private void giveWord(ToNode.EndsQuery query) {
        long dateMillis = Math.max(0, shard.host.dateMillis());
        var topic = new TopicLayout.Bare(shard.placements.of(query.topic()));
        List<Integer> hosted = topic.placements().stream()
                .flatMapToInt(Placement::partitions)
                .filter(shard.heights::isHosted)
                .boxed()
                .toList();
        long bytes = MemoryQuotas.SUBSCRIPTION_BYTES + (long) MemoryQuotas.ASKED_PARTITION_BYTES * hosted.size();
        if (topic.placements().isEmpty() || !session.mayKnowOf(query.topic(), Right.READ)) {
            fail(query.id(), 0, QueryError.UNKNOWN_PARTITION);
        } else if (shard.mayLackWhatItInherits) {
            fail(query.id(), 0, QueryError.UNAVAILABLE);
        } else if (isAwaitingEnds || !session.quota.tryTake(bytes)) {
            fail(query.id(), 0, QueryError.BUSY);
        } else {
            isAwaitingEnds = true;
            shard.owedHeights.askWithDecisions(hosted, (owed, hasDecisions) -> {
                isAwaitingEnds = false;
                session.quota.release(bytes);
                List<Long> heights = hosted.stream()
                        .map(partition -> Math.max(shard.heights.of(partition), owed.applyAsLong(partition)))
                        .toList();
                // A growth that this node has attested may be taking messages in another group, whose word nobody would
                // miss.
                boolean knowsEveryPartition =
                        hasDecisions && shard.placements.of(query.topic()).equals(topic.placements());
                if (session.isRevoked() || !hosted.stream().allMatch(session::mayRead)) {
                    fail(query.id(), 0, QueryError.FORBIDDEN);
                } else if (!shard.mayAnswer() || heights.contains(Long.MAX_VALUE) || !knowsEveryPartition) {
                    fail(query.id(), 0, QueryError.UNAVAILABLE);
                } else {
                    var draft =
                            new TopicEnds.Draft(topic.firstPartition(), topic.partitionCount(), dateMillis, heights);
                    session.send(new ToClient.Ends(query.id(), shard.host.sign(draft, query.subject())));
                }
            });
        }
    }

    void answer(ToNode.Watch watch) {
        if (shard.mayAnswer() && !shard.watches.add(session, watch)) {
            fail(watch.id(), 0, QueryError.BUSY);
        } else {
            answer(new ToNode.HeadQuery(watch.id(), watch.partitions()));
        }
    }

    void answer(ToNode.StatusQuery query) {
        if (isAwaitingStatus || session.isRevoked()) {
            session.send(
                    new ToClient.Failed(query.id(), 0, session.isRevoked() ? QueryError.FORBIDDEN : QueryError.BUSY));
            return;
        }
        isAwaitingStatus = true;
        shard.statusAnswers.ask(query.withViews(), status -> {
            isAwaitingStatus = false;
            session.send(new ToClient.Status(query.id(), session.app.isGuest() ? status.forAGuest() : status));
        });
    }

    void answer(ToNode.Accuse accusation) {
        if (++accusations > MAX_ACCUSATIONS || session.isRevoked()) {
            fail(accusation.id(), 0, session.isRevoked() ? QueryError.FORBIDDEN : QueryError.BUSY);
            return;
        }
        try {
            ProvenOffence proven = shard.inspector.inspect(accusation.evidence());
            shard.host.withReplica(replica -> replica.onEvidence(proven));
            session.send(new ToClient.EvidenceAccepted(accusation.id()));
        } catch (InvalidProofException e) {
            session.drop("its evidence is false: " + e.getMessage());
        }
    }

    private void answerFromLog(long id, int partition, BiFunction<LogReader, SessionReads.Reach, ToClient> read) {
        // A topic's creation may have been acknowledged elsewhere just now, and its proof is asked for next.
        answerFromLog(id, partition, () -> false, partition == Catalog.GOVERNANCE_PARTITION, read);
    }

    private void answerFromLog(
            long id,
            int partition,
            BooleanSupplier isAboutItself,
            boolean isForAQuorum,
            BiFunction<LogReader, SessionReads.Reach, ToClient> read) {
        BooleanSupplier isForbidden =
                () -> !isAboutItself.getAsBoolean() && session.errorForReading(partition) == QueryError.FORBIDDEN;
        if (isForbidden.getAsBoolean()) {
            fail(id, partition, QueryError.FORBIDDEN);
            return;
        }
        // The right may have ended while the question waited.
        Consumer<ToClient> send = answer -> session.send(
                isForbidden.getAsBoolean() || !session.mayBeShown(answer, partition)
                        ? new ToClient.Failed(id, partition, QueryError.FORBIDDEN)
                        : answer);
        session.reads.lookUp(partition, isForAQuorum, read, send, error -> fail(id, partition, error));
    }

    private void fail(long id, int partition, QueryError error) {
        session.send(new ToClient.Failed(id, partition, error));
    }
}
