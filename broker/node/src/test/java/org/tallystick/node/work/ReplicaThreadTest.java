package org.tallystick.node.work;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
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
        assertThat(turnsUntilTheInputAfterOneOfASecond(folder, true)).isGreaterThan(1000);
    }

    @Test
    void butNotACollectorsPause(@TempDir Path folder) {
        assertThat(turnsUntilTheInputAfterOneOfASecond(folder, false)).isLessThan(12);
    }

    private static int turnsUntilTheInputAfterOneOfASecond(Path folder, boolean computes) {
        var nanos = new AtomicLong();
        var thread = new ReplicaThread(
                new SimpleMeterRegistry(), (_, _) -> {}, nanos::get, () -> computes ? nanos.get() : 0);
        ReplicaInbox inbox = thread.newInbox(Lane.VOTES, () -> {});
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
    void whenItIsBehindTheProposalsWaitAndNotTheVotes(@TempDir Path folder) {
        assertThat(proposalsLeftOnceTheVotesAreRead(folder, 3)).isTrue();
    }

    @Test
    void twoLiarsVotesDoNotHoldProposalsBack(@TempDir Path folder) {
        assertThat(proposalsLeftOnceTheVotesAreRead(folder, 2)).isFalse();
    }

    /** Some of six peers have a backlog of votes, each three times as costly as that of one leader's proposals. */
    private static boolean proposalsLeftOnceTheVotesAreRead(Path folder, int busyVoters) {
        var nanos = new AtomicLong();
        var thread = new ReplicaThread(new SimpleMeterRegistry(), (_, _) -> {}, nanos::get);
        ReplicaInbox proposals = thread.newInbox(Lane.PROPOSALS, () -> {});
        List<ReplicaInbox> votes = Stream.generate(() -> thread.newInbox(Lane.VOTES, () -> {}))
                .limit(6)
                .toList();
        for (int round = 0; round < 1000; round++) {
            proposals.add(_ -> nanos.addAndGet(50_000));
            votes.subList(0, busyVoters).forEach(inbox -> inbox.add(_ -> nanos.addAndGet(150_000)));
        }

        Replica replica = idleReplica(Founding.onLoopback(folder, 4).roster());
        while (!votes.getFirst().isEmpty()) {
            thread.takeShares(replica);
        }
        return !proposals.isEmpty();
    }

    @Test
    void aClearedInboxDropsWhatWaitsAndIsReportedAsEmpty(@TempDir Path folder) {
        var taken = new AtomicInteger();
        var emptied = new AtomicInteger();
        var thread = new ReplicaThread(new SimpleMeterRegistry(), (_, _) -> {}, () -> 0);
        ReplicaInbox inbox = thread.newInbox(Lane.VOTES, emptied::incrementAndGet);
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
