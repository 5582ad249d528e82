package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.Relay;
import org.tallystick.ledger.crypto.TagKey;
import org.tallystick.ledger.log.Authenticator;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.log.Submission;

/** Two liars, who cast no votes, fill an honest leader's window. Honest apps then write to twelve of its partitions. */
class FilledWindowTest {
    private static final long MILLISECOND = 1_000;
    private static final int MEMBERS = 7;
    private static final int LEADER = 2;
    private static final int HOME = 3;
    private static final int SLOW_SYNC_MILLIS = 40;
    private static final List<Integer> LED =
            IntStream.range(0, 100).mapToObj(nth -> LEADER + nth * MEMBERS).toList();
    private static final List<Integer> HONEST = LED.subList(88, 100);

    private final MemoryGroup group = new MemoryGroup(MEMBERS);
    private final List<MemoryGroup.Host> liars = group.hosts.subList(0, 2);
    private long accused;

    private void begin(int syncMillis) {
        group.createPartitions(LED.getLast());
        group.hosts.forEach(host -> host.syncMicros = syncMillis * MILLISECOND);
        for (int round = 0; round < 8; round++) {
            group.submit(HOME, 0, round, List.of(1, 2, 3, 4, 5, 6, 7), new byte[1]);
            group.runFor(300 * MILLISECOND);
        }
        liars.forEach(liar -> liar.sends = message -> !(message instanceof Envelope));
        group.hosts
                .subList(LEADER, MEMBERS)
                .forEach(honest -> honest.sends = message -> {
                    accused |=
                            message instanceof Heartbeat beat ? beat.opinion().accused() : 0;
                    return true;
                });
    }

    @Test
    void batchesThatOnlyTheLeaderCanAcceptDoNotGetItAccused() {
        begin(SLOW_SYNC_MILLIS);
        var records = Records.of(List.of(new byte[Limits.MIB]));
        for (int partition : LED.subList(1, 33)) {
            Submission tagged = group.tagged(new Slice(
                    new SliceHeader(group.publisher(1), partition, 0, 0, 1, records.root()),
                    group.unsigned(),
                    records));
            byte[] tags = Arrays.copyOf(tagged.authenticator().tags(), (LEADER + 1) * TagKey.TAG_BYTES);
            liars.getFirst()
                    .deliver(LEADER, new Relay(List.of(new Submission(tagged.slice(), new Authenticator(tags)))));
        }

        assertThatTheLeaderIsNotAccused();
    }

    @Test
    void norDoesAllThatItTakesFromThemWhereRoundsAreShort() {
        begin(1);
        flood();

        assertThatTheLeaderIsNotAccused();
    }

    @Test
    void norWhereRoundsAreLong() {
        begin(SLOW_SYNC_MILLIS);
        flood();

        assertThatTheLeaderIsNotAccused();
    }

    private void flood() {
        for (int nth = 1; nth < 88; nth++) {
            int liar = nth % 2;
            liars.get(liar)
                    .deliver(
                            LEADER,
                            new Relay(group.firstSlices(liar, LED.get(nth), IntStream.of(0), new byte[Limits.MIB])));
        }
    }

    private void assertThatTheLeaderIsNotAccused() {
        MemoryGroup.Host home = group.hosts.get(HOME);
        group.runFor(2 * MILLISECOND);
        HONEST.forEach(partition -> home.submit(group.firstSlices(HOME, partition, IntStream.of(0), new byte[1])));
        group.runUntil(() -> HONEST.stream().allMatch(partition -> home.height(partition) > 0));
        group.runFor(500 * MILLISECOND);

        assertThat(accused >> LEADER & 1).isZero();
    }
}
