package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.env.Timings;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.ledger.roster.LeaderSchedule;

/** Times here are simulated. A trip and a sync take half a millisecond each. */
class WavesTest {
    private static final int MEMBERS = 7;
    private static final int MESSAGES = 600;
    private static final long GAP_MICROS = 250;
    private static final long INTERVAL = Timings.PACE_MICROS;

    /** A relay, a proposal, and three syncs with their envelopes. */
    private static final long UNHINDERED = 8 * 500;

    private final MemoryGroup group = new MemoryGroup(MEMBERS);
    private final Random random = new Random(1);

    /** @param delays in order of size */
    private record Outcome(List<Long> delays, double syncsPerInterval) {
        long median() {
            return delays.get(delays.size() / 2);
        }
    }

    WavesTest() {
        group.createPartitions(2 * MESSAGES);
        group.runFor(2 * Timings.SILENCE_MICROS);
    }

    @Test
    void aLoneMessageWaitsForNothing() {
        publish(0, 1);
        group.runFor(10 * INTERVAL);

        assertThat(publish(0, 1 + MEMBERS)).isLessThanOrEqualTo(UNHINDERED);
    }

    @Test
    void underLoadAMessageWaitsOnceAndAWaveTakesThreeSyncs() {
        Outcome outcome = load(MEMBERS);

        assertThat(outcome.median()).isLessThan(UNHINDERED + INTERVAL);
        assertThat(outcome.delays.getLast()).isLessThan(UNHINDERED + 2 * INTERVAL);
        assertThat(outcome.syncsPerInterval).isLessThan(3.3);
    }

    @Test
    void nobodyWaitsForDeadLeaders() {
        group.hosts.get(5).isUp = false;
        group.hosts.get(6).isUp = false;
        Outcome outcome = load(5);

        assertThat(outcome.median()).isLessThan(UNHINDERED + INTERVAL);
        assertThat(outcome.delays.getLast()).isLessThan(UNHINDERED + 2 * INTERVAL);
    }

    @Test
    void leadersThatProposeOutOfStepCostLittleTimeAndFewSyncs() {
        for (MemoryGroup.Host liar : group.hosts.subList(5, MEMBERS)) {
            liar.sends = message -> {
                liar.holdsBackUntil = message instanceof Proposal ? group.now + random.nextLong(INTERVAL) : 0;
                return true;
            };
        }
        Outcome outcome = load(MEMBERS);

        assertThat(outcome.median()).isLessThan(UNHINDERED + 2 * INTERVAL);
        assertThat(outcome.delays.getLast()).isLessThan(UNHINDERED + 4 * INTERVAL);
        assertThat(outcome.syncsPerInterval).isLessThan(4);
    }

    @Test
    void atADistanceItIsAPlainPace() {
        long farthestMicros = 25_000;
        for (int member = 0; member < MEMBERS; member++) {
            MemoryGroup.Host host = group.hosts.get(member);
            long tripMicros = farthestMicros - 1_300L * member;
            host.sends = _ -> {
                host.holdsBackUntil = group.now + tripMicros;
                return true;
            };
        }
        Outcome outcome = load(MEMBERS);

        assertThat(outcome.delays.getLast()).isLessThan(5 * farthestMicros + UNHINDERED + 2 * INTERVAL);
        assertThat(outcome.syncsPerInterval).isLessThan(4);
    }

    private long publish(int home, int partition) {
        long start = group.now;
        group.submit(home, 0, 0, List.of(partition), new byte[1]);
        group.runUntil(() -> group.hosts.get(home).height(partition) > 0);
        return group.now - start;
    }

    /** One message for each of many partitions. Only so many members are their homes and leaders. */
    private Outcome load(int members) {
        int[] partitions = IntStream.rangeClosed(1, 2 * MESSAGES)
                .filter(partition -> LeaderSchedule.leader(partition, 0, MEMBERS) < members)
                .limit(MESSAGES)
                .toArray();
        var sentAt = new HashMap<Integer, Long>();
        var delays = new ArrayList<Long>();
        long start = group.now;
        group.flushes = 0;
        for (int step = 0; delays.size() < MESSAGES; step++) {
            assertThat(step).isLessThan(10 * MESSAGES);
            if (step < MESSAGES) {
                sentAt.put(partitions[step], group.now);
                group.submit(random.nextInt(members), 0, 0, List.of(partitions[step]), new byte[1]);
            }
            group.runFor(GAP_MICROS);
            sentAt.entrySet()
                    .removeIf(sent -> group.hosts.getFirst().height(sent.getKey()) > 0
                            && delays.add(group.now - sent.getValue()));
        }
        delays.sort(null);
        return new Outcome(delays, (double) group.flushes * INTERVAL / members / (group.now - start));
    }
}
