package org.tallystick.node.work;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.consensus.Replica;
import org.tallystick.consensus.durable.RecoveredState;
import org.tallystick.consensus.env.Effects;
import org.tallystick.consensus.env.Tuning;
import org.tallystick.consensus.message.Lane;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.node.local.Founding;

class ReplicaThreadTest {
    @Test
    void aBacklogOfCostlyInputsInOneInboxDoesNotHoldUpAnother(@TempDir Path folder) throws Exception {
        var failure = new AtomicReference<Throwable>();
        var costlyDone = new AtomicInteger();
        var costlyDoneMeanwhile = new CompletableFuture<Integer>();
        try (var thread = new ReplicaThread(new SimpleMeterRegistry(), (_, e) -> failure.set(e), System::nanoTime)) {
            ReplicaInbox flooded = thread.newInbox();
            ReplicaInbox honest = thread.newInbox();
            for (int i = 0; i < 1000; i++) {
                flooded.add(_ -> {
                    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(5));
                    costlyDone.incrementAndGet();
                });
                honest.add(_ -> {});
            }
            honest.add(_ -> costlyDoneMeanwhile.complete(costlyDone.get()));

            Replica replica = idleReplica(Founding.onLoopback(folder, 4).roster());
            thread.start(inputs -> {
                replica.setTime(thread.nowMicros(), System.currentTimeMillis());
                inputs.accept(replica);
                return replica.finishTurn();
            });

            // Taking one of each in turn would make it 1,000.
            assertThat(costlyDoneMeanwhile.get(1, TimeUnit.MINUTES)).isLessThan(100);
        }
        assertThat(failure.get()).isNull();
    }

    @Test
    void anInboxOwesAllTheProcessorTimeThatItsInputTook(@TempDir Path folder) {
        assertThat(turnsUntilTheInputAfterOneOfASecond(folder, true)).isGreaterThan(990);
    }

    @Test
    void butNotACollectorsPause(@TempDir Path folder) {
        assertThat(turnsUntilTheInputAfterOneOfASecond(folder, false)).isLessThan(12);
    }

    private static int turnsUntilTheInputAfterOneOfASecond(Path folder, boolean computes) {
        var nanos = new AtomicLong();
        var thread = new ReplicaThread(
                new SimpleMeterRegistry(), (_, _) -> {}, nanos::get, () -> computes ? nanos.get() : 0);
        ReplicaInbox inbox = thread.newInbox(1, Lane.VOTES, () -> {});
        inbox.add(_ -> nanos.addAndGet(TimeUnit.SECONDS.toNanos(1)));
        inbox.add(_ -> {});

        Replica replica = idleReplica(Founding.onLoopback(folder, 4).roster());
        int turns = 0;
        for (; !inbox.isEmpty(); turns++) {
            thread.takeShares(replica);
        }
        return turns;
    }

    @Test
    void aPeerThatFillsAllItsLanesGetsNoMoreTimeThanOneThatOnlyVotes(@TempDir Path folder) {
        var busy = new BusyReplica(folder);
        List<AtomicLong> liars =
                Stream.of(Lane.values()).map(lane -> busy.flood(1, lane)).toList();
        AtomicLong honest = busy.flood(2, Lane.VOTES);

        busy.takeTurns(0);

        assertThat(liars.stream().mapToLong(AtomicLong::get).sum()).isCloseTo(honest.get(), withinPercentage(2));
    }

    @Test
    void eachLaneKeepsItsPartHoweverManyVotesWait(@TempDir Path folder) {
        var busy = new BusyReplica(folder);
        var used = new EnumMap<Lane, AtomicLong>(Lane.class);
        Stream.of(Lane.values()).forEach(lane -> used.put(lane, busy.flood(1, lane)));
        IntStream.rangeClosed(2, 6).forEach(peer -> busy.flood(peer, Lane.VOTES));

        busy.takeTurns(0);

        long sixteenth = busy.nanos.get() / 6 / 16;
        Map.of(Lane.VOTES, 8, Lane.PROPOSALS, 4, Lane.REQUESTS, 2, Lane.VIEWS, 1, Lane.HISTORY, 1)
                .forEach((lane, parts) -> assertThat(used.get(lane))
                        .as(lane.name())
                        .hasValueCloseTo(parts * sixteenth, withinPercentage(2)));
    }

    @Test
    void whileInputsWaitTheyGetAsLongAsTheRestOfATurnTakes(@TempDir Path folder) {
        var busy = new BusyReplica(folder);
        AtomicLong used = busy.flood(1, Lane.PROPOSALS);

        busy.takeTurns(3_000_000);

        assertThat(used).hasValueCloseTo(busy.nanos.get() / 2, withinPercentage(2));
    }

    /** Its inboxes never run empty, and its clock counts only their work and the rest of each turn. */
    private static final class BusyReplica {
        final AtomicLong nanos = new AtomicLong();
        private final ReplicaThread thread = new ReplicaThread(new SimpleMeterRegistry(), (_, _) -> {}, nanos::get);
        private final Replica replica;

        BusyReplica(Path folder) {
            replica = idleReplica(Founding.onLoopback(folder, 4).roster());
        }

        /** Returns the time that this lane has had. */
        AtomicLong flood(int peer, Lane lane) {
            var used = new AtomicLong();
            refill(thread.newInbox(peer, lane, () -> {}), used);
            return used;
        }

        private void refill(ReplicaInbox inbox, AtomicLong used) {
            inbox.add(_ -> {
                nanos.addAndGet(150_000);
                used.addAndGet(150_000);
                refill(inbox, used);
            });
        }

        void takeTurns(long restNanos) {
            for (int turn = 0; turn < 1000; turn++) {
                thread.takeShares(replica);
                nanos.addAndGet(restNanos);
            }
        }
    }

    @Test
    void aClearedInboxDropsWhatWaitsAndIsReportedAsEmpty(@TempDir Path folder) {
        var taken = new AtomicInteger();
        var emptied = new AtomicInteger();
        var thread = new ReplicaThread(new SimpleMeterRegistry(), (_, _) -> {}, () -> 0);
        ReplicaInbox inbox = thread.newInbox(1, Lane.VOTES, emptied::incrementAndGet);
        inbox.add(_ -> taken.incrementAndGet());

        inbox.clear();
        thread.takeShares(idleReplica(Founding.onLoopback(folder, 4).roster()));

        assertThat(taken).hasValue(0);
        assertThat(emptied).hasValue(1);
    }

    private static Replica idleReplica(Roster roster) {
        var ignored = (Effects) java.lang.reflect.Proxy.newProxyInstance(
                Effects.class.getClassLoader(), new Class<?>[] {Effects.class}, (_, _, _) -> null);
        return new Replica(new Seat(roster, 0, 0), Tuning.DEFAULT, 1, RecoveredState.EMPTY, ignored);
    }
}
