package org.tallystick.client.engine;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.tallystick.client.engine.LogQueries.Extent;
import org.tallystick.client.engine.metadata.TopicDirectory.Place;
import org.tallystick.client.engine.verify.TrustedRoster;
import org.tallystick.client.engine.verify.VerifiedRange;
import org.tallystick.client.model.KafkaOffsets;
import org.tallystick.client.model.KafkaSpan;
import org.tallystick.client.model.KafkaSpan.Outcome;
import org.tallystick.client.model.Position;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.LevelRule;
import org.tallystick.ledger.proof.KeptHead;
import org.tallystick.ledger.roster.LeaderSchedule;

/**
 * Translates between a log's offsets and {@link KafkaOffsets}. Marks are read from certified headers and the recoveries' signed bases, so
 * every gateway gives the same. While the head has the mark 0, no batch is read.
 */
public final class KafkaOffsetQueries {
    private final LogQueries queries;
    private final TrustedRoster trusted;

    KafkaOffsetQueries(LogQueries queries, TrustedRoster trusted) {
        this.queries = queries;
        this.trusted = trusted;
    }

    public CompletableFuture<KafkaSpan> span(TopicPartition name) {
        return in(name, Log::span);
    }

    /** Of the first record whose Kafka offset is not below this one. */
    public CompletableFuture<KafkaSpan.Place> placeOf(TopicPartition name, long kafkas) {
        return in(name, log -> log.span().thenCompose(span -> log.placeOf(span, kafkas)));
    }

    /** Of the first record that is kept, or else the end. */
    public CompletableFuture<Long> start(TopicPartition name) {
        return in(name, log -> log.before(log.start));
    }

    /** The offset at which a consumer stands that has read all records below this one of the log. */
    public CompletableFuture<Long> before(TopicPartition name, long offset) {
        return in(name, log -> log.before(offset));
    }

    public CompletableFuture<Long> ofRecord(TopicPartition name, long offset) {
        return in(name, log -> log.markAt(offset).thenApply(mark -> KafkaOffsets.of(mark, offset)));
    }

    public CompletableFuture<Long> ofRecord(Receipt receipt) {
        return queries.in(receipt.topicPartition(), place -> covering(place, KafkaOffsets.viewOf(receipt)))
                .thenApply(offsets -> offsets.of(receipt));
    }

    /** The recovery in whose log an offset with the mark 0 lies. There may have been several before level 4. */
    public CompletableFuture<Integer> recoveryOfUnmarked(TopicPartition name, long offset) {
        return in(name, log -> log.recoveryOfUnmarked(offset));
    }

    private <T> CompletableFuture<T> in(TopicPartition name, Function<Log, CompletableFuture<T>> question) {
        return queries.in(
                name,
                place -> queries.extent(place)
                        .thenCompose(
                                extent -> covering(place, extent.span().end().view())
                                        .thenCompose(offsets -> question.apply(new Log(place, extent, offsets)))));
    }

    private CompletableFuture<KafkaOffsets> covering(Place place, long view) {
        var known = new KafkaOffsets(trusted.keptOf(place.partition()));
        return known.covers(view)
                ? CompletableFuture.completedFuture(known)
                : queries.recoveries(place).thenApply(any -> {
                    var learnt = new KafkaOffsets(trusted.keptOf(place.partition()));
                    if (!learnt.covers(view)) {
                        throw queries.tooFew(place);
                    }
                    return learnt;
                });
    }

    /** One partition, as the members have just shown it. */
    private final class Log {
        final long start;
        private final long end;
        private final Place place;
        private final Extent extent;
        private final KafkaOffsets offsets;
        private final Position head;
        private final int headMark;

        Log(Place place, Extent extent, KafkaOffsets offsets) {
            this.place = place;
            this.extent = extent;
            this.offsets = offsets;
            this.head = extent.span().end();
            this.start = extent.span().start().nextOffset();
            this.end = head.nextOffset();
            this.headMark = offsets.markAt(extent.level(), head.batch().height(), head.view());
        }

        CompletableFuture<KafkaSpan> span() {
            return before(end).thenApply(kafkas -> new KafkaSpan(extent.span(), offsets, kafkas));
        }

        CompletableFuture<Long> before(long offset) {
            if (end == 0 || offset < start) {
                return CompletableFuture.completedFuture(offset);
            }
            // A checkpoint can have a later mark than the last record. It stands in once that has expired.
            CompletableFuture<Integer> mark = start == end || (offset >= end && !extent.endsInCheckpoint())
                    ? CompletableFuture.completedFuture(headMark)
                    : markAt(Math.max(start, Math.min(offset, end) - 1));
            return mark.thenApply(its -> KafkaOffsets.of(its, offset));
        }

        CompletableFuture<Integer> markAt(long offset) {
            return headMark == 0 && offset < end
                    ? CompletableFuture.completedFuture(0)
                    : rangeAt(offset).thenApply(range -> markOf(range.batches().get(0)));
        }

        /** It fails if the record has just expired, or another recovery has come between. The next try sees that. */
        private CompletableFuture<VerifiedRange> rangeAt(long offset) {
            return queries.rangeAt(place, offset, extent.heads(), trimOffset -> {})
                    .thenApply(found -> found.filter(range -> offsets.covers(range.view()))
                            .orElseThrow(() -> queries.tooFew(place)));
        }

        private int markOf(Batch batch) {
            return LevelRule.KAFKA_OFFSETS_JUMP.holdsAt(batch.level()) ? offsets.recoveryAt(batch.height()) : 0;
        }

        CompletableFuture<KafkaSpan.Place> placeOf(KafkaSpan span, long kafkas) {
            int mark = KafkaOffsets.markOf(kafkas);
            long offset = KafkaOffsets.inTheLog(kafkas);
            return (kafkas >= span.end() || offset < start || start == end
                            ? CompletableFuture.completedFuture(end)
                            : firstFrom(mark, offset))
                    .thenApply(found -> new KafkaSpan.Place(span, outcomeOf(span, kafkas, found), found));
        }

        /** For an offset below the end. */
        private CompletableFuture<Long> firstFrom(int mark, long offset) {
            if (headMark == 0) {
                return CompletableFuture.completedFuture(offset);
            }
            return rangeAt(Math.min(offset, end - 1)).thenCompose(range -> {
                int its = markOf(range.batches().get(0));
                return its == mark
                        ? CompletableFuture.completedFuture(Math.min(offset, end))
                        : endOfMarks(other -> its > mark ? other <= mark : other < mark, range);
            });
        }

        private CompletableFuture<Long> endOfMarks(IntPredicate isEarlier, VerifiedRange seen) {
            return queries.new BatchSearch(place, batch -> isEarlier.test(markOf(batch)), extent)
                    .narrow(Optional.of(seen), true);
        }

        private Outcome outcomeOf(KafkaSpan span, long kafkas, long found) {
            int mark = KafkaOffsets.markOf(kafkas);
            long offset = KafkaOffsets.inTheLog(kafkas);
            if (!KafkaOffsets.isPossible(kafkas) || mark > offsets.lastRecovery()) {
                return Outcome.NOT_REACHED;
            }
            boolean isTrimmedBeyondItsLog =
                    offsets.recoveryAt(extent.span().start().batch().height()) > mark;
            if (offset < start || (offset > start && start > 0 && found == start && isTrimmedBeyondItsLog)) {
                return Outcome.EXPIRED;
            }
            if (kafkas > span.end() && offset != end && !mayJumpOver(mark)) {
                return Outcome.NOT_REACHED;
            }
            return mark > 0 && found > start && mayHoldWhatWasLostBy(mark) ? Outcome.UNDONE : Outcome.FOUND;
        }

        /**
         * If the log has no batch of that recovery, a later one may have brought back what it gave up. It has not if the log's earlier
         * batches all lie below that recovery's base, which is known only if some partition descends from it.
         */
        private boolean mayHoldWhatWasLostBy(int recovery) {
            KeptHead kept = offsets.kept();
            if (kept == null || kept.heightKeptOf(recovery) > 0) {
                return false;
            }
            long earlierHeight = kept.line().stream()
                    .filter(base -> LeaderSchedule.recoveryOf(base.view()) < recovery)
                    .mapToLong(base -> kept.heightKeptOf(LeaderSchedule.recoveryOf(base.view())))
                    .findFirst()
                    .orElse(0);
            long sharedHeight = trusted.recoveryOf(place.group())
                    .only(recovery)
                    .map(its -> its.of(place.partition()))
                    .map(base -> Math.min(base.height(), kept.heightKeptOf(LeaderSchedule.recoveryOf(base.view()))))
                    .orElse(0L);
            return earlierHeight > sharedHeight;
        }

        /** Whether the next record can be expected to have a higher mark. */
        private boolean mayJumpOver(int mark) {
            return mark < offsets.lastRecovery()
                    && (headMark > 0 || offsets.recoveryAt(head.batch().height()) < offsets.lastRecovery());
        }

        CompletableFuture<Integer> recoveryOfUnmarked(long offset) {
            if (headMark == 0) {
                return CompletableFuture.completedFuture(
                        offsets.recoveryAt(head.batch().height()));
            }
            return (offset <= start || start == end ? CompletableFuture.completedFuture(start) : firstFrom(0, offset))
                    .thenCompose(found -> found == start
                            ? CompletableFuture.completedFuture(0)
                            : rangeAt(found - 1)
                                    .thenApply(range -> offsets.recoveryAt(
                                            range.batches().get(0).height())));
        }
    }
}
