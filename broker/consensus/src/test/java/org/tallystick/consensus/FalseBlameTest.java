package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.message.BadSignature;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.Relay;
import org.tallystick.ledger.crypto.TagKey;
import org.tallystick.ledger.log.Authenticator;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.log.Submission;

/** A lying member and its apps try to get an honest leader blamed. */
class FalseBlameTest {
    private static final int MEMBERS = 7;
    private static final long SECOND = 1_000_000;

    /** The member whose app {@link MemoryGroup#publisher} names. */
    private static final int LIAR = 0;

    private static final int LEADER = 2;
    private static final int PARTITION = 2;
    private static final int HOME = 3;

    private final MemoryGroup group = new MemoryGroup(MEMBERS);
    private final MemoryGroup.Host liar = group.hosts.get(LIAR);
    private final MemoryGroup.Host home = group.hosts.get(HOME);

    /** A node takes proof against a member's apps only once an hour, so it must act on it whoever brings it. */
    @Test
    void aLiarCannotUseUpTheProofAgainstItsOwnApp() {
        group.createPartitions(MEMBERS);
        Submission bait = badSignatureTaggedForTheLeader();

        liar.deliver(LEADER, new Relay(List.of(bait)));
        liar.deliver(LEADER, BadSignature.of(bait.slice(), bait.authenticator()));
        group.runFor(SECOND / 10);

        assertThatTheLeaderLogsAnHonestSlice();
    }

    @Test
    void aSliceThatWasTakenOnItsTagLongBeforeTheProofIsNotProposedAfterIt() {
        Submission bait = badSignatureTaggedForTheLeader();
        liar.deliver(LEADER, new Relay(List.of(bait)));
        liar.deliver(LEADER, BadSignature.of(bait.slice(), bait.authenticator()));
        group.runFor(50 * SECOND);
        group.runFor(50 * SECOND);

        group.createPartitions(MEMBERS);
        group.runFor(SECOND / 10);

        assertThatTheLeaderLogsAnHonestSlice();
    }

    @Test
    void theTimeThatASliceWaitsForItsPredecessorIsNotHeldAgainstTheLeader() {
        group.createPartitions(MEMBERS);
        var accused = new ArrayList<Long>();
        home.sends = message -> {
            if (message instanceof Heartbeat heartbeat) {
                accused.add(heartbeat.opinion().accused());
            }
            return true;
        };

        for (long round = 0; round < 15; round++) {
            for (int partition = 1; partition <= MEMBERS; partition++) {
                home.submit(group.slices(HOME, partition, IntStream.of(0), round, new byte[1]));
            }
            home.submit(group.slices(LIAR, PARTITION, IntStream.range(0, 8), 2 * round + 1, new byte[1]));
            group.runFor(400_000);
            liar.submit(group.slices(LIAR, PARTITION, IntStream.range(0, 8), 2 * round, new byte[1]));
            group.runFor(50_000);
        }

        assertThat(accused).containsOnly(0L);
    }

    private void assertThatTheLeaderLogsAnHonestSlice() {
        home.submit(group.firstSlices(HOME, PARTITION, IntStream.of(0), new byte[1]));

        assertThat(group.runUntil(() -> home.height(PARTITION) > 0)).isLessThan(SECOND / 4);
        assertThat(home.replica.status().leaderChanges()).isZero();
    }

    private Submission badSignatureTaggedForTheLeader() {
        var records = Records.of(List.of(new byte[1]));
        Submission tagged = group.tagged(new Slice(
                new SliceHeader(group.publisher(1), PARTITION, 0, 0, 1, records.root()), group.unsigned(), records));
        byte[] tags = Arrays.copyOf(tagged.authenticator().tags(), (LEADER + 1) * TagKey.TAG_BYTES);
        Arrays.fill(tags, 0, LEADER * TagKey.TAG_BYTES, (byte) 0);
        return new Submission(tagged.slice(), new Authenticator(tags));
    }
}
