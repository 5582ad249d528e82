package org.tallystick.cold;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallystick.cold.MoverLane.Mover;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.consensus.durable.ResumePoint;
import org.tallystick.consensus.recovery.SuppliedRange;
import org.tallystick.ledger.proof.LogStart;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.storage.Store;

/**
 * A node's old history, in its member's object store. Making one lets the node's {@link Store} read from there. Nothing is written or
 * dropped unless a host runs its {@link #chores}. Thread-safe.
 */
public final class ColdHistory implements AutoCloseable {

    /** The decisions, the lanes, as many surveys, the audit and the scrub. */
    public static final int CHORES = 2 * MoverLane.LANES + 3;

    static final long LONGEST_REST_MILLIS = 1000;

    /** Work that is never finished. Each may wait for the object store, so it needs a thread of its own. */
    public interface Chore {
        /**
         * Does a little, and returns how many milliseconds to rest.
         *
         * @param nowMillis by a clock that never goes back, and starts at 0 or above
         */
        long step(long nowMillis, long dateMillis);
    }

    private interface Attempt {
        long step(long nowMillis, long dateMillis) throws IOException;
    }

    private final ColdParts parts;
    private final DecisionKeeper decisions;
    private final Map<Integer, Mover> movers = new ConcurrentHashMap<>();

    /** @param warnings takes what an operator should know. During an outage there are many */
    public ColdHistory(ColdStore cold, Seat seat, Store store, Consumer<String> warnings) {
        var counters = new ColdCounters(warnings);
        var bucket = new NodeBucket(cold, seat, counters);
        var log = new ColdLog(bucket, store, cold.settings());
        parts = new ColdParts(
                store,
                bucket,
                log,
                new SegmentCutter(store, cold.settings()),
                new StartKeeper(store, bucket),
                new RoomReserve(bucket),
                cold.settings(),
                counters);
        decisions = new DecisionKeeper(parts, seat.ordersGovernance());
        store.localLog().readOnFrom(log);
    }

    /** Runs a task on which live traffic may wait. A read in it that needs the object store throws {@code ColdReadException}. */
    public static void withoutWaiting(Runnable task) {
        NodeBucket.withoutWaiting(task);
    }

    /** Waits for the store, and then calls one of the two. The first gets null if there is no point. */
    public void findResumePoint(int partition, Consumer<@Nullable ResumePoint> onAnswer, Runnable onFailure) {
        try {
            onAnswer.accept(parts.bucket().resumePoint(partition).orElse(null));
        } catch (IOException reported) {
            onFailure.run();
        }
    }

    /**
     * Where the log should begin, now that a peer has sent this verified trim point in place of a repair. That is for a restored folder
     * that took no part in a recovery: the checkpoint which it would have caught up with is lost, and nobody has what it lacks. It never
     * goes beyond the trim point under its own seal, or a liar with a lost checkpoint could have it drop what it still holds.
     */
    public Optional<LogStart> startGiven(LogStart peers) {
        int partition = peers.trim().partition();
        Store store = parts.store();
        if (store.localLog().enactedRecovery().number() == 0
                || peers.snapshot().height() <= store.startHeight(partition)) {
            return Optional.empty();
        }
        try {
            List<String> later = parts.bucket().startsAfter(partition, StartName.ofOwn(store, partition));
            return (later.isEmpty()
                            ? Optional.<SuppliedRange>empty()
                            : parts.bucket().start(partition, later.getLast()))
                    .map(SuppliedRange::start)
                    .map(own -> own.snapshot().height() < peers.snapshot().height() ? own : peers)
                    // The members may have gone back to an earlier roster.
                    .filter(start -> epochOf(start) <= epochOf(peers))
                    .filter(start -> store.read(partition, start.snapshot().height(), 1)
                            .filter(next -> start.isFollowedBy(next.first()))
                            .isPresent());
        } catch (IOException | DamagedHistoryException askedAgainLater) {
            return Optional.empty();
        }
    }

    private static int epochOf(LogStart start) {
        return start.trim().batch().header().epoch();
    }

    /**
     * Call it once.
     *
     * @param isCatchingUp a log that is behind has an old trim point, and would take what has expired since for lost
     */
    public List<Chore> chores(
            Supplier<Roster> rosters, LongSupplier scrubBytesPerSecond, BooleanSupplier isCatchingUp) {
        var audit = new ColdAudit(parts, partition -> moverOf(partition).uploader());
        var scrub = new ColdScrub(parts, audit);
        var attempts = new ArrayList<Attempt>();
        attempts.add((nowMillis, _) -> decisions.step(nowMillis, rosters.get()));
        IntStream.range(0, MoverLane.LANES)
                .forEach(lane -> attempts.add(new MoverLane(lane, parts, this::moverOf)::step));
        attempts.add((_, _) -> isCatchingUp.getAsBoolean() ? LONGEST_REST_MILLIS : audit.step());
        attempts.add((_, dateMillis) -> {
            if (isCatchingUp.getAsBoolean()) {
                return LONGEST_REST_MILLIS;
            }
            OptionalLong bytes = scrub.step(dateMillis);

            return bytes.isEmpty()
                    ? parts.settings().auditMillis()
                    : 1000 * bytes.getAsLong() / scrubBytesPerSecond.getAsLong();
        });
        return attempts.stream().map(ColdHistory::restingAfterFailures).toList();
    }

    /** Like {@link #chores}, but they take no first rest, since the node is not ready until they are through. */
    public List<Chore> surveys(BooleanSupplier isCatchingUp) {
        var survey = new ColdSurvey(parts);
        return Collections.nCopies(
                MoverLane.LANES,
                restingAfterFailures(
                        (_, _) -> !isCatchingUp.getAsBoolean() && survey.step() ? 0 : LONGEST_REST_MILLIS));
    }

    private static Chore restingAfterFailures(Attempt attempt) {
        return (nowMillis, dateMillis) -> {
            try {
                return attempt.step(nowMillis, dateMillis);
            } catch (IOException reported) {
                return LONGEST_REST_MILLIS;
            }
        };
    }

    /** How long to leave a node that has just started to itself. */
    public long firstRestMillis() {
        return parts.settings().hurriedMillis();
    }

    public ColdCounters counters() {
        return parts.counters();
    }

    /** For how long some partition's uploads have been behind. */
    public long overdueMillis(long nowMillis) {
        return movers.values().stream()
                .mapToLong(mover -> mover.uploader().overdueMillis(nowMillis))
                .max()
                .orElse(0);
    }

    private Mover moverOf(int partition) {
        return movers.computeIfAbsent(
                partition, id -> new Mover(new SegmentUploader(id, parts), new SegmentReleaser(id, parts)));
    }

    /** It begins no more requests. The object store stays open. */
    @Override
    public void close() {
        parts.bucket().close();
    }
}
