package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.env.Timings;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.consensus.message.Relay;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.wire.Standing;

/** Links that lose everything, between so few members that no leader is deposed. The times are simulated. */
class DeadLinksTest {
    private static final long MILLISECOND = 1_000;
    private static final long SECOND = 1_000_000;
    private static final int MEMBERS = 7;
    private static final int HOME = 0;
    private static final int LEADER = 1;
    private static final int PARTITION = LEADER;

    private final MemoryGroup group = new MemoryGroup(MEMBERS);
    private final MemoryGroup.Host home = group.hosts.get(HOME);
    private final MemoryGroup.Host leader = group.hosts.get(LEADER);

    private int partitionsGivenUp;

    @BeforeEach
    void createPartitions() {
        group.createPartitions(MEMBERS);
    }

    @AfterEach
    void noLeaderHasChanged() {
        assertThat(group.hosts).allMatch(host -> host.replica.status().leaderChanges() == partitionsGivenUp);
    }

    @Test
    void aHomeThatItsLeaderCannotHearSendsEverySliceThroughAThirdMemberAtOnce() {
        cut(HOME, LEADER);

        assertThat(timeToLogAPipeline()).isLessThan(30 * MILLISECOND);
    }

    @Test
    void soDoesAHomeWhoseLinkIsDeadBothWays() {
        cut(LEADER, HOME);
        cut(HOME, LEADER);

        assertThat(timeToLogAPipeline()).isLessThan(30 * MILLISECOND);
    }

    @Test
    void theThirdMemberIsOneThatTheLeaderHearsAndThatHearsTheHome() {
        cut(HOME, LEADER, 2);
        cut(3, LEADER);

        assertThat(timeToLogAPipeline()).isLessThan(30 * MILLISECOND);
    }

    @Test
    void aNodeThatCannotHearALeaderFetchesItsBatchesAsSoonAsAPeerAnnouncesThem() {
        cut(LEADER, HOME);

        for (int i = 0; i < 10; i++) {
            long height = i + 1L;
            group.submit(LEADER, 0, i, List.of(PARTITION), new byte[1]);
            group.runUntil(() -> leader.height(PARTITION) == height);

            assertThat(group.runUntil(() -> home.height(PARTITION) == height))
                    .as("one tick, and a round trip")
                    .isLessThan(30 * MILLISECOND);
            group.runFor(37 * MILLISECOND);
        }
    }

    @Test
    void aPeerThatIsUnfitIsNotAskedForWhatOthersHave() {
        group.hosts.get(2).replica.leave();
        group.runFor(Timings.HAND_OVER_MICROS);
        partitionsGivenUp = 1;
        cut(LEADER, HOME);
        var asked = new ArrayList<Integer>();
        home.reaches = (to, message) -> !(message instanceof HistoryQuery) || asked.add(to);

        for (int i = 0; i < 20; i++) {
            group.submit(LEADER, 0, i, List.of(PARTITION), new byte[1]);
            group.runFor(137 * MILLISECOND);
        }

        assertThat(home.height(PARTITION)).isEqualTo(20);
        assertThat(asked).isNotEmpty().doesNotContain(2);
    }

    @Test
    void whatWasLostAsTheLinkDiedTakesTheDetourToo() {
        group.runFor(2 * SECOND);
        home.reaches = (to, _) -> to != LEADER;
        leader.reaches = (to, _) -> to != HOME;

        assertThat(timeToLogAPipeline()).isLessThan(400 * MILLISECOND);
    }

    @Test
    void aNodeThatNoQuorumHearsSaysThatItIsCutOffUntilOneDoes() {
        cut(HOME, 2, 3);
        assertThat(home.replica.status().standing()).isEqualTo(Standing.CURRENT);

        cut(HOME, 2, 3, 4);
        assertThat(home.replica.status().standing()).isEqualTo(Standing.CUT_OFF);
        // It led the governance log and one more.
        partitionsGivenUp = 2;

        cut(HOME);
        assertThat(home.replica.status().standing()).isEqualTo(Standing.CURRENT);
    }

    @Test
    void aLiarCannotFillAThirdMembersShareAtTheLeaderWithSlicesThatWaitForOthers() {
        int liar = 2;
        var passedOn = new ArrayList<Submission>();
        home.sends = message -> !(message instanceof Relay relay && passedOn.addAll(relay.submissions()));

        for (int sequence = 0; sequence < 30; sequence++) {
            List<Submission> slice = group.slices(liar, PARTITION, IntStream.of(0), sequence, new byte[Limits.MIB]);
            group.hosts.get(liar).deliver(HOME, new Relay(slice));
        }
        group.runFor(10 * MILLISECOND);

        assertThat(passedOn).hasSizeBetween(2, 5);
    }

    /** What the sender sends to these members is lost, and has been for some time. */
    private void cut(int sender, Integer... receivers) {
        group.hosts.get(sender).reaches = (to, _) -> !List.of(receivers).contains(to);
        group.runFor(2 * SECOND);
    }

    private long timeToLogAPipeline() {
        for (int sequence = 0; sequence < 20; sequence++) {
            group.submit(HOME, 0, sequence, List.of(PARTITION), new byte[1]);
        }
        return group.runUntil(() -> leader.nextOffset(PARTITION) == 20);
    }
}
