package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Relay;
import org.tallystick.consensus.message.Statement;
import org.tallystick.knownbugs.KnownBug;
import org.tallystick.ledger.governance.Limit;
import org.tallystick.ledger.governance.SetAppRate;
import org.tallystick.ledger.governance.SetLimit;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.wire.Refusal;

/** One member's apps are held to 100 KiB a second, and try to get more in every way that they have. */
class RateQuotasTest {
    private static final long SECOND = 1_000_000;
    private static final int MEMBERS = 7;
    private static final int GREEDY = 1;
    private static final int RATE = 100 * Limits.KIB;
    private static final int SECONDS = 40;
    private static final byte[] RECORD = new byte[RATE / 2];

    private final MemoryGroup group = new MemoryGroup(MEMBERS);
    private final MemoryGroup.Host witness = group.hosts.getFirst();
    private int publishers;

    RateQuotasTest() {
        group.createPartitions(MEMBERS);
        group.enact(new SetLimit(Limit.MEMBER_RATE, "member-" + GREEDY, RATE));
    }

    @Test
    void manyPublishersAtManyHomesShareOneRate() {
        flood(slices -> group.hosts.get(publishers % MEMBERS).submit(slices), 2);

        assertThat(secondsWorthLogged(2)).isBetween(SECONDS - 2L, SECONDS + 2L);
        assertThat(witness.refusals).containsOnly(Refusal.THROTTLED);
    }

    @Test
    void theOtherMembersNodesShareOneBurst() {
        for (int home = 0; home < MEMBERS; home++) {
            for (int i = 0; i < 20 && home != GREEDY; i++) {
                group.hosts
                        .get(home)
                        .submit(group.firstSlices(GREEDY, 2, IntStream.of(publishers++), new byte[RATE / 20]));
            }
        }
        group.runFor(SECOND / 2);

        assertThat(secondsWorthLogged(2)).isOne();
    }

    @Test
    void aLyingHomeGainsOnlyABurstAndGetsNoLeaderBlamed() {
        flood(
                slices -> IntStream.range(0, MEMBERS)
                        .filter(to -> to != GREEDY)
                        .forEach(to -> group.hosts.get(GREEDY).deliver(to, new Relay(slices, true))),
                2);

        assertThat(secondsWorthLogged(2)).isBetween(SECONDS - 2L, SECONDS + 4L);
        assertThat(witness.replica.status().leaderChanges()).isZero();
    }

    @Test
    @KnownBug("KB-23")
    void aLyingHomeGainsOnlyABurstFromEachFurtherLeader() {
        List<Integer> leaders = List.of(2, 3, 4);
        for (int i = 0; i < 4 * SECONDS; i++) {
            for (int leader : leaders) {
                var relay = new Relay(group.firstSlices(GREEDY, leader, IntStream.of(i), RECORD), false);
                group.hosts.get(GREEDY).deliver(leader, relay);
            }
            group.runFor(SECOND / 4);
        }

        assertThat(leaders.stream().mapToLong(this::secondsWorthLogged).sum())
                .isLessThanOrEqualTo(SECONDS + 6L * leaders.size());
    }

    @Test
    void aLyingLeaderIsOutvotedWithinSeconds() {

        flood(this::proposeOutOfOwnPocket, GREEDY);

        // Three seconds at ten times the rate, after the first six seconds' worth. Unchecked it would be 400.
        assertThat(secondsWorthLogged(GREEDY)).isBetween(30L, 2L * SECONDS);
    }

    @Test
    void anAppsOwnRateLeavesItsMembersOtherAppsAlone() {
        group.enact(new SetAppRate("member-0", "other-app", RATE));
        for (int i = 0; i < 100; i++) {
            witness.submit(group.firstSlices(0, 2, IntStream.of(i), RECORD));
            group.submit(0, 0, i, List.of(3), RECORD);
            group.runFor(SECOND / 20);
        }

        assertThat(secondsWorthLogged(2)).isBetween(4L, 7L);
        assertThat(slicesLoggedIn(3)).hasSize(100);
    }

    @Test
    void aSliceThatWaitedWhileItsAppRanIntoDebtWedgesNoPartition() {
        group.enact(new SetLimit(Limit.APP_RATE, "member-" + GREEDY, Limits.KIB));
        MemoryGroup.Host liar = group.hosts.get(GREEDY);
        liar.broadcast(new Relay(group.firstSlices(GREEDY, GREEDY, IntStream.of(0), new byte[1]), true));
        liar.sends = message -> !(message instanceof Proposal);
        group.runFor(SECOND / 20);
        witness.submit(group.firstSlices(GREEDY, 2, IntStream.of(0), new byte[Limits.MIB]));
        group.runFor(5 * SECOND);
        assertThat(slicesLoggedIn(2)).hasSize(1);

        liar.isUp = false;
        group.submit(0, 0, 0, List.of(GREEDY), new byte[1]);

        assertThat(group.runUntil(() -> witness.height(GREEDY) > 0)).isLessThan(5 * SECOND);
    }

    @Test
    void aDebtThatALiarHidesFromALeaderDoesNotDeposeIt() {
        int leader = 5;
        group.enact(new SetAppRate("member-" + GREEDY, "other-app", Limits.KIB));
        MemoryGroup.Host liar = group.hosts.get(GREEDY);
        Proposal dear = proposalOf(group.firstSlices(GREEDY, GREEDY, IntStream.of(0), new byte[Limits.MIB]));
        IntStream.of(0, 2, 3, 4, 6).forEach(to -> liar.deliver(to, dear));
        group.runUntil(() -> group.hosts.get(leader).height(GREEDY) == 1);
        group.runFor(5 * SECOND);
        long changes = witness.replica.status().leaderChanges();

        liar.deliver(leader, new Relay(group.firstSlices(GREEDY, leader, IntStream.of(0), new byte[1]), false));
        group.runFor(SECOND / 20);
        group.submit(0, 0, 0, List.of(leader), new byte[1]);
        group.runFor(10 * SECOND);

        assertThat(witness.height(leader)).isPositive();
        assertThat(witness.replica.status().leaderChanges()).isEqualTo(changes);
    }

    @Test
    void aDebtToAnAgreedRateThatALiarHidesFromALeaderDoesNotDeposeIt() {
        int leader = 5;
        group.enact(new SetLimit(Limit.APP_RATE, "member-" + GREEDY, Limits.KIB));
        MemoryGroup.Host liar = group.hosts.get(GREEDY);
        Proposal dear = proposalOf(group.firstSlices(GREEDY, GREEDY, IntStream.of(0), new byte[Limits.MIB]));
        IntStream.of(0, 2, 3, 4, 6).forEach(to -> liar.deliver(to, dear));
        group.runUntil(() -> group.hosts.get(leader).height(GREEDY) == 1);
        group.runFor(5 * SECOND);
        long changes = witness.replica.status().leaderChanges();

        liar.deliver(leader, new Relay(group.firstSlices(GREEDY, leader, IntStream.of(0), new byte[1]), false));
        group.runFor(SECOND / 20);
        group.submit(0, 0, 0, List.of(leader), new byte[1]);
        group.runFor(10 * SECOND);

        assertThat(witness.height(leader)).isPositive();
        assertThat(witness.replica.status().leaderChanges()).isEqualTo(changes);
    }

    @Test
    void aDebtThatALiarHidesFromAFollowerDoesNotMakeItBlameALeader() {
        int leader = 5;
        group.enact(new SetLimit(Limit.APP_RATE, "member-" + GREEDY, Limits.KIB));
        MemoryGroup.Host liar = group.hosts.get(GREEDY);
        // Member 0 sees too few attestations, and has to fetch the certificate.
        IntStream.of(GREEDY, 2, 3)
                .forEach(member ->
                        group.hosts.get(member).reaches = (to, message) -> to != 0 || !(message instanceof Envelope));
        liar.deliver(leader, new Relay(group.firstSlices(GREEDY, leader, IntStream.of(0), new byte[Limits.MIB])));
        group.runUntil(() -> witness.height(leader) == 1);
        group.hosts.forEach(host -> host.reaches = (_, _) -> true);
        var asks = new ArrayList<Statement>();
        witness.sends = message -> {
            if (message instanceof Envelope envelope) {
                envelope.statements().stream()
                        .filter(Statement.AskView.class::isInstance)
                        .forEach(asks::add);
            }
            return true;
        };

        liar.deliver(0, new Relay(group.firstSlices(GREEDY, leader, IntStream.of(1), new byte[1]), true));
        group.runFor(10 * SECOND);

        assertThat(asks).isEmpty();
    }

    /** At ten times the rate, each slice from a new publisher. Another member's app must not notice. */
    private void flood(Consumer<List<Submission>> send, int partition) {
        for (int i = 0; i < 20 * SECONDS; i++) {
            send.accept(group.firstSlices(GREEDY, partition, IntStream.of(publishers++), RECORD));
            group.submit(0, 0, i, List.of(3), new byte[1]);
            group.runFor(SECOND / 20);
            assertThat(witness.height(3)).isEqualTo(i + 1);
        }
    }

    private void proposeOutOfOwnPocket(List<Submission> slices) {
        group.hosts.get(GREEDY).broadcast(proposalOf(slices));
    }

    private Proposal proposalOf(List<Submission> slices) {
        ChainHead head = witness.height(GREEDY) == 0
                ? ChainHead.genesis(group.roster.exchange(), GREEDY)
                : Objects.requireNonNull(witness.log.get(GREEDY))
                        .getLast()
                        .last()
                        .head();
        Batch batch = Batch.after(
                head,
                0,
                0,
                group.wallMillis(),
                witness.height(0),
                List.of(slices.getFirst().slice()));
        return new Proposal(
                List.of(new Proposal.Entry(0, batch, List.of(slices.getFirst().authenticator()))));
    }

    private long secondsWorthLogged(int partition) {
        return slicesLoggedIn(partition).mapToLong(Slice::sizeBytes).sum() / RATE;
    }

    private Stream<Slice> slicesLoggedIn(int partition) {
        return witness.log.getOrDefault(partition, List.of()).stream()
                .flatMap(range -> range.batches().stream())
                .flatMap(batch -> batch.slices().stream());
    }
}
