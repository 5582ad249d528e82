package org.tallystick.gateway.produce;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.gateway.claim.HandoverLog;
import org.tallystick.gateway.produce.StoredRuns.Inherited;
import org.tallystick.gateway.produce.StoredRuns.Pair;

/** A successor that lacked a run would take a retry of its batch for a new batch. */
class StoredRunsTest {
    private static final TopicPartition ORDERS = new TopicPartition("orders", 0);
    private static final SharedIds.Id SHARED = new SharedIds.Id(1, 1);
    private static final Pair QUIET = new Pair(1, ORDERS);
    private static final Pair BUSY = new Pair(2, ORDERS);
    private static final short EPOCH = 3;

    /** The least that the handover log keeps. */
    private final Deque<byte[]> log = new ArrayDeque<>();

    private StoredRuns stored = newGateway();
    private long appended;
    private long busyPosition;

    private StoredRuns newGateway() {
        return new StoredRuns(
                (entry, _) -> {
                    appended++;
                    log.add(entry);
                    if (log.size() > HandoverLog.MAX_ENTRIES) {
                        log.remove();
                    }
                    return CompletableFuture.completedFuture(null);
                },
                _ -> Long.MAX_VALUE,
                System::currentTimeMillis);
    }

    @Test
    void aRunReachesTheSuccessorHoweverManyHaveFollowedItInItsTime() {
        SequenceRun ended = store(QUIET, new SequenceRun(SHARED, 10, 0, true), 0);
        ended.endAt(15);
        store(new Pair(3, ORDERS), new SequenceRun(SHARED, 0, 5, true), 0);
        SequenceRun open = store(QUIET, SequenceRun.contesting(new SharedIds.Id(2, 1), 15, 7), 0);
        store(QUIET, open, 20);

        for (int successor = 0; successor < 3; successor++) {
            follow(HandoverLog.MAX_ENTRIES + 1_000);

            assertThat(describe(restart()))
                    .containsExactly("1: 10 to 15 as 0", "2: 15 to the end as 7, contested, late");
        }
    }

    @Test
    void aRunThatWasRestatedStillEndsWhereItsIdIsPassedOn() {
        store(QUIET, new SequenceRun(SHARED, 10, 0, true), 0);
        follow(HandoverLog.MAX_ENTRIES);
        store(new Pair(3, ORDERS), new SequenceRun(SHARED, 0, 5, true), 0);

        assertThat(describe(restart())).containsExactly("1: 10 to 15 as 0");
    }

    @Test
    void andALaterEntryStillSaysMoreOfIt() {
        SequenceRun run = store(QUIET, SequenceRun.contesting(SHARED, 0, 4), 0);
        follow(HandoverLog.MAX_ENTRIES);
        run.setContested(false);
        store(QUIET, run, 0);

        assertThat(describe(restart())).containsExactly("1: 0 to the end as 4");
    }

    @Test
    void aLogThatHasLostItsEntriesIsToldOfEveryRunAgain() {
        store(QUIET, new SequenceRun(SHARED, 10, 0, true), 0).endAt(15);
        store(new Pair(3, ORDERS), new SequenceRun(SHARED, 0, 5, true), 0);
        log.clear();

        stored.restateAll();

        assertThat(describe(restart())).containsExactly("1: 10 to 15 as 0");
    }

    @Test
    void aRunSaysWhichDoubtItsProducerWasPastAlsoOnceItIsRestated() {
        var run = new SequenceRun(SHARED, 10, 0, true);
        run.passedDoubt = 4711;
        store(QUIET, run, 0);
        assertThat(restart().getFirst().runs().getFirst().passedDoubt).isEqualTo(4711);
        log.clear();

        stored.restateAll();

        assertThat(restart().getFirst().runs().getFirst().passedDoubt).isEqualTo(4711);
    }

    @Test
    void aFullTableOfQuietProducersIsKeptForAtMostTwoMoreEntriesARun() {
        int quiet = HandoverLog.MAX_ENTRIES / 2 - 1;
        storeQuietProducers(quiet);
        int runs = 2 * HandoverLog.MAX_ENTRIES;

        follow(runs);

        assertThat(appended - quiet).isLessThanOrEqualTo(3L * runs + quiet);
        assertThat(restart()).hasSize(quiet + 1);
        assertThat(stored.isOverfull()).isFalse();
    }

    @Test
    void aSuccessorThatInheritsMoreThanItCouldKeepSaysSoUntilTheyAreForgotten() {
        int quiet = HandoverLog.MAX_ENTRIES * 3 / 4;
        storeQuietProducers(quiet);

        List<Inherited> all = restart();

        assertThat(stored.isOverfull()).isTrue();
        all.subList(0, quiet / 2).forEach(one -> stored.forget(one.key()));
        assertThat(stored.isOverfull()).isFalse();
    }

    private void storeQuietProducers(int count) {
        for (int n = 0; n < count; n++) {
            store(new Pair(100 + n, ORDERS), new SequenceRun(SHARED, 0, n, true), 0);
        }
    }

    private SequenceRun store(Pair key, SequenceRun run, long lateUpTo) {
        stored.store(key, EPOCH, run, lateUpTo).join();
        return run;
    }

    private void follow(int runs) {
        for (int n = 0; n < runs; n++, busyPosition++) {
            store(BUSY, new SequenceRun(new SharedIds.Id(9, 1), busyPosition, busyPosition, true), 0)
                    .endAt(busyPosition + 1);
        }
    }

    private List<Inherited> restart() {
        stored = newGateway();
        return stored.inherit(List.copyOf(log));
    }

    /** The quiet producer's runs. */
    private static List<String> describe(List<Inherited> all) {
        return all.stream()
                .filter(one -> one.key().equals(QUIET) && one.epoch() == EPOCH)
                .flatMap(one -> one.runs().stream())
                .map(run -> run.id.instance() + ": " + run.firstPosition + " to "
                        + (run.isOpen() ? "the end" : Long.toString(run.endPosition())) + " as " + run.firstSequence
                        + (run.isContested() ? ", contested" : "")
                        + (run.wasSentLate(run.firstPosition) ? ", late" : ""))
                .toList();
    }
}
