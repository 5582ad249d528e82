package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.env.Tuning;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Relay;
import org.tallystick.consensus.rules.RowBudget;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.crypto.PublicKeys;
import org.tallystick.ledger.governance.Courier;
import org.tallystick.ledger.governance.PublisherRules;
import org.tallystick.ledger.governance.SetPublisherBudget;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.RowRemoval;
import org.tallystick.ledger.log.SequenceTable;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.roster.AppId;

/** Voters, and not only an honest leader, hold publisher IDs to their lives and their budgets. */
class PublisherLimitsTest {
    private static final long SECOND = 1_000_000;
    private static final int LIAR = 1;

    private final MemoryGroup group = new MemoryGroup(4);
    private final MemoryGroup.Host honest = group.hosts.getFirst();

    @Test
    void aBatchIsPreparedOnlyWithinTheLifeOfItsIds() {
        group.createPartitions(16);
        long life = Limits.MAX_PUBLISHER_ID_LIFE_MILLIS;

        assertThat(isPrepared(1, expiringIn(1, 0))).isFalse();
        assertThat(isPrepared(5, expiringIn(5, 1))).isTrue();
        assertThat(isPrepared(9, expiringIn(9, life))).isTrue();
        assertThat(isPrepared(13, expiringIn(13, 24 * life))).isTrue();
    }

    @Test
    void inALargeExchangeOneAppGetsThirtyTwoIdsInAPartition() {
        group.createPartitions(600);
        int budget = PublisherRules.LEAST_USUAL_BUDGET / 2;

        assertThat(isPrepared(1, group.firstSlices(LIAR, 1, IntStream.range(0, budget), new byte[1])))
                .isTrue();
        assertThat(isPrepared(5, group.firstSlices(LIAR, 5, IntStream.rangeClosed(0, budget), new byte[1])))
                .isFalse();
    }

    @Test
    void slicesThatExpireOnTheirWayToTheLeaderGetNobodyBlamed() {
        group.createPartitions(4);
        int partition = 2;
        long now = group.wallMillis();
        List<Submission> slices = group.expiringSlice(LIAR, partition, now + 1);

        List.of(0, 3).forEach(member -> group.hosts.get(LIAR).deliver(member, new Relay(slices, true)));
        group.runFor(10 * SECOND);

        assertThat(honest.height(partition)).isZero();
        assertThat(honest.replica.status().leaderChanges()).isZero();
    }

    @Test
    void slicesThatHaveExpiredOnlyByTheLeadersClockGetNobodyBlamed() {
        group.createPartitions(4);
        group.hosts.get(2).clockErrorMillis = 4_000;

        for (int i = 0; i < 10; i++) {
            var relay = new Relay(group.expiringSlice(LIAR, 2, group.wallMillis() + 3_900), true);
            List.of(0, 3).forEach(member -> group.hosts.get(LIAR).deliver(member, relay));
            group.runFor(SECOND);
        }

        assertThat(honest.height(2)).isZero();
        assertThat(honest.replica.status().leaderChanges()).isZero();
    }

    /** Each slice is of no concern to the leader for so long, and is then suddenly one that it should have logged. */
    @Test
    void slicesThatWaitAtFollowersUntilTheirIdsAreValidForEveryLeaderGetNobodyBlamed() {
        group.createPartitions(4);
        long margin = 2 * Tuning.DEFAULT.clockToleranceMillis();
        long edge = group.wallMillis() + Limits.MAX_PUBLISHER_ID_LIFE_MILLIS - margin;

        for (int millis = 0; millis < 3_000; millis += 10) {
            var relay = new Relay(group.expiringSlice(LIAR, 2, edge + millis), true);
            List.of(0, 3).forEach(member -> group.hosts.get(LIAR).deliver(member, relay));
        }
        group.runFor(10 * SECOND);

        assertThat(honest.replica.status().leaderChanges()).isZero();
    }

    @Test
    void aLeaderTakesUpASliceThatHadNoRoomOnceACheckpointHasMadeSome() {
        group.createPartitions(4);
        group.enact(new SetPublisherBudget("topic", 4));
        MemoryGroup.Host liar = group.hosts.get(LIAR);
        long expiresAt = group.wallMillis() + 10_000;
        liar.submit(group.expiringSlice(LIAR, 2, expiresAt));
        group.runUntil(() -> honest.height(2) == 2);
        long removedAt =
                honest.log.getOrDefault(2, List.of()).getLast().last().header().timeMillis() + RowRemoval.GRACE_MILLIS;
        group.runFor(50 * SECOND);
        group.runUntil(() -> group.wallMillis() >= removedAt - 200);

        // There is room for either of the two, and soon for both.
        liar.broadcast(new Relay(group.firstSlices(LIAR, 2, IntStream.of(1, 2), new byte[1]), true));
        group.runFor(10 * SECOND);

        assertThat(honest.height(2)).as("three slices and two checkpoints").isEqualTo(5);
        assertThat(honest.replica.status().leaderChanges()).isZero();
    }

    @Test
    void appsThatFillTheirMembersBudgetInTheGovernanceLogLeaveItsCourierRoom() {
        var rows = new SequenceTable(List.of());
        var budget = new RowBudget(rows, SequenceTable.NEXT, _ -> 4, true);
        PublicKeys keys = group.publisher(0).app().keys();

        assertThat(Stream.of("a", "a", "a", "b", "b", "c", Courier.NAME, Courier.NAME, Courier.NAME)
                        .map(name -> budget.admit(new PublisherId(new AppId(LIAR, name, keys), 0))))
                .containsExactly(true, true, false, true, true, false, true, true, false);
    }

    /** CORE-203. */
    @Test
    void oneCredentialGetsHalfOfItsMembersRowsHoweverManyAreAppWide() {
        var budget = new RowBudget(new SequenceTable(List.of()), SequenceTable.NEXT, _ -> 32, false);
        var stolen = new AppId(LIAR, "a", group.publisher(0).app().keys());
        PublicKeys nextKeys = PrivateKeys.generate(new Random(5)).publicKeys();

        assertThat(rowsTaken(budget, n -> new PublisherId(stolen, n, PublisherId.APP_WIDE)))
                .isEqualTo(14);
        assertThat(rowsTaken(budget, n -> new PublisherId(stolen, n))).isEqualTo(2);
        assertThat(rowsTaken(budget, n -> new PublisherId(new AppId(LIAR, "a", nextKeys), n)))
                .isEqualTo(2);
        assertThat(rowsTaken(budget, n -> new PublisherId(new AppId(LIAR, "b", nextKeys), n)))
                .isEqualTo(14);
    }

    private static long rowsTaken(RowBudget budget, IntFunction<PublisherId> ids) {
        return IntStream.range(0, 100).mapToObj(ids).filter(budget::admit).count();
    }

    private List<Submission> expiringIn(int partition, long millis) {
        return group.expiringSlice(LIAR, partition, group.wallMillis() + millis);
    }

    /** The liar, which leads the partition, proposes them as its first batch. */
    private boolean isPrepared(int partition, List<Submission> slices) {
        Batch batch = Batch.after(
                ChainHead.genesis(group.roster.exchange(), partition),
                0,
                0,
                group.wallMillis(),
                honest.height(0),
                slices.stream().map(Submission::slice).toList());
        long heldBefore = honest.heldBytes;
        group.hosts
                .get(LIAR)
                .deliver(
                        0,
                        new Proposal(List.of(new Proposal.Entry(
                                0,
                                batch,
                                slices.stream().map(Submission::authenticator).toList()))));
        group.runFor(SECOND / 10);
        return honest.heldBytes > heldBefore;
    }
}
