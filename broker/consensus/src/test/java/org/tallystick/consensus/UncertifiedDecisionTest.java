package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.consensus.MemoryExchange.MEMBERS;
import static org.tallystick.consensus.MemoryExchange.SECOND;

import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.consensus.MemoryExchange.Node;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.Motion;
import org.tallystick.ledger.governance.MotionVote;
import org.tallystick.ledger.governance.OpenMotion;
import org.tallystick.ledger.governance.Revoke;
import org.tallystick.ledger.governance.SetRetention;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.roster.LeaderSchedule;

/** The power fails everywhere when a decision has been acknowledged, and no disk has its certificate yet. It comes back 100 s later. */
class UncertifiedDecisionTest {
    private static final int LOG = Catalog.GOVERNANCE_PARTITION;
    private static final int PARTITION = 1;
    private static final int LASTING = 2;

    private final MemoryExchange exchange;

    /** No outage or leap ages a record, so the retention and the wary minute have yet to pass after one. */
    private static final long UNCOUNTED_MICROS = 90 * SECOND;

    UncertifiedDecisionTest() {
        exchange = new MemoryExchange(1);
        exchange.govern(new CreateTopic("topic", 1, new Retention(25_000, Retention.UNLIMITED), false, 1));
        exchange.govern(new CreateTopic("lasting", 1));
        node(0).submit(exchange.slice(0, PARTITION, exchange.app(0, "desk"), 0, 0, new byte[1]));
        exchange.runUntil(() -> node(0).height(PARTITION) == 2);
        // An earlier outage, which includes the further minute for which a trim waits after a restart.
        IntStream.range(0, MEMBERS).forEach(member -> node(member).isUp = false);
        exchange.happensWithin(110 * SECOND, () -> false);
        IntStream.range(0, MEMBERS)
                .forEach(member -> exchange.start(0, member, node(member).journal()));
        exchange.runUntil(() -> node(0).height(PARTITION) == 3);
        exchange.runFor(2 * SECOND);
    }

    @Test
    void nothingIsTrimmedIfItLengthenedTheRetention() {
        decide(Retention.DEFAULT);
        long decidedAt = node(0).height(LOG);

        cutThePower();
        exchange.network = (_, _, sent) -> !proposesDecisions(sent);
        exchange.happensWithin(UNCOUNTED_MICROS, () -> false);
        assertThat(node(0).height(LOG)).isLessThan(decidedAt);
        exchange.network = (_, _, _) -> true;

        assertThat(exchange.happensWithin(30 * SECOND, this::isTrimmed)).isFalse();
    }

    /** The leader of the governance log stays down, so the topic is ready first. The shorter retention is the control. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void norIfItsCertificateComesLate(boolean isLengthened) {
        decide(isLengthened ? Retention.DEFAULT : new Retention(26_000, Retention.UNLIMITED));

        cutThePower();
        node(governanceLeader()).isUp = false;

        assertThat(exchange.happensWithin(30 * SECOND + UNCOUNTED_MICROS, this::isTrimmedAnywhere))
                .isEqualTo(!isLengthened);
    }

    @Test
    void whatHasExpiredAllTheSameIsTrimmed() {
        decide(new Retention(26_000, Retention.UNLIMITED));

        cutThePower();

        assertThat(exchange.happensWithin(10 * SECOND + UNCOUNTED_MICROS, this::isTrimmed))
                .isTrue();
    }

    /** The leader of the governance log stays down, so the topic is ready first. */
    @Test
    void nothingIsLoggedOfAnAppThatItRevoked() {
        revokeTheClerk();
        cutThePower();
        node(governanceLeader()).isUp = false;

        assertThat(isLoggedWhileOffered("clerk")).isFalse();
        assertThat(isLoggedWhileOffered("desk")).isTrue();
    }

    /** The topic's leader was down, and so owes nothing. */
    @Test
    void evenUnderALeaderThatKnowsNothingOfIt() {
        List<JournalRecord> earlier = node(topicLeader()).journal();
        int leader = topicLeader();
        node(leader).isUp = false;
        revokeTheClerk();
        cutThePower(member -> member != leader);
        exchange.start(0, leader, earlier);
        node(governanceLeader()).isUp = false;

        assertThat(isLoggedWhileOffered("clerk")).isFalse();
        assertThat(isLoggedWhileOffered("desk")).isTrue();
    }

    @Test
    void norAfterTheNetworkHasFailedInsteadOfThePower() {
        revokeTheClerkAtOneNodeThatThenDies();
        exchange.network = (_, _, _) -> false;
        exchange.runFor(4 * SECOND);
        exchange.network = (_, _, sent) -> !proposesDecisions(sent);

        assertThat(isLoggedWhileOffered("clerk")).isFalse();
        exchange.network = (_, _, _) -> true;
        exchange.runUntil(() -> node(1).height(LOG) == node(0).height(LOG));
        assertThat(isLoggedWhileOffered("desk")).isTrue();
    }

    /** Their monotonic clocks stand still meanwhile, so only the dates show how old the decision is. */
    @Test
    void norAfterAllMachinesHaveBeenSuspended() {
        revokeTheClerkAtOneNodeThatThenDies();
        exchange.network = (_, _, sent) -> !proposesDecisions(sent);

        IntStream.range(0, MEMBERS).forEach(member -> node(member).clockErrorMillis = 100_000);

        assertThat(isLoggedWhileOffered("clerk")).isFalse();
        exchange.network = (_, _, _) -> true;
        exchange.runUntil(() -> node(1).height(LOG) == node(0).height(LOG));
        assertThat(isLoggedWhileOffered("desk")).isTrue();
    }

    /** Topics do not wait for the governance log at first, or its leader could hold them all up. */
    @Test
    void norOnceItsCertificateIsOverdueThoughNobodyWasAway() {
        revokeTheClerkAtOneNodeThatThenDies();
        exchange.network = (_, _, sent) -> !proposesDecisions(sent);
        assertThat(isLoggedWhileOffered("desk")).isTrue();

        assertThat(isLoggedWhileOffered("clerk")).isFalse();
    }

    private void revokeTheClerkAtOneNodeThatThenDies() {
        exchange.runFor(SECOND);
        exchange.network = (from, to, sent) -> to == 0
                || !(sent instanceof HistoryReply
                        || (sent instanceof Envelope envelope
                                && envelope.statements().stream()
                                        .anyMatch(said ->
                                                said instanceof Statement.Vote vote && vote.phase() == Phase.ATTEST)));
        revokeTheClerk();
        node(0).isUp = false;
        assertThat(node(1).height(LOG)).isEqualTo(node(0).height(LOG) - 1);
    }

    private static boolean proposesDecisions(PeerMessage sent) {
        return sent instanceof Proposal proposal
                && proposal.entries().stream().anyMatch(entry -> entry.batch().partition() == LOG);
    }

    private boolean isLoggedWhileOffered(String app) {
        Submission message = exchange.slice(0, LASTING, exchange.app(0, app), 1, 0, new byte[1]);
        for (int i = 0; i < 200; i++) {
            IntStream.range(0, MEMBERS).forEach(member -> node(member).submit(message));
            exchange.runFor(SECOND / 20);
        }
        return IntStream.range(0, MEMBERS).anyMatch(member -> node(member).timesLogged(message) > 0);
    }

    private int governanceLeader() {
        return leaderOf(LOG);
    }

    private int topicLeader() {
        return leaderOf(LASTING);
    }

    private int leaderOf(int partition) {
        return LeaderSchedule.leader(partition, node(0).replica.viewOf(partition), MEMBERS);
    }

    private void revokeTheClerk() {
        var motion = new Motion(0, 0, Retention.UNLIMITED, "", List.of(new Revoke("member-0", "clerk", null)));
        exchange.govern(OpenMotion.sign(exchange.roster.exchange(), exchange.authorityOf(0), motion));
    }

    private void decide(Retention retention) {
        var motion = new Motion(0, 0, Retention.UNLIMITED, "", List.of(new SetRetention("topic", retention)));
        exchange.govern(OpenMotion.sign(exchange.roster.exchange(), exchange.authorityOf(0), motion));
        for (int voter = 1; voter < 5; voter++) {
            exchange.govern(MotionVote.sign(
                    exchange.roster.exchange(), exchange.authorityOf(voter), motion.digest(), voter, true));
        }
    }

    private void cutThePower() {
        cutThePower(_ -> true);
    }

    private void cutThePower(IntPredicate comesBack) {
        long decidedAt = node(0).height(LOG);
        IntStream.range(0, MEMBERS).forEach(member -> node(member).isUp = false);
        exchange.happensWithin(100 * SECOND, () -> false);
        for (int member : IntStream.range(0, MEMBERS).filter(comesBack).toArray()) {
            exchange.start(0, member, beforeTheLastCertificate(node(member).journal()));
            assertThat(node(member).height(LOG)).isEqualTo(decidedAt - 1);
        }
    }

    private static List<JournalRecord> beforeTheLastCertificate(List<JournalRecord> journal) {
        int end = journal.size() - 1;
        while (!(journal.get(end) instanceof JournalRecord.Proven proven
                && proven.quorum().phase() == Phase.ATTEST)) {
            end--;
        }
        return journal.subList(0, end);
    }

    private boolean isTrimmed() {
        return isTrimmedAt(0);
    }

    private boolean isTrimmedAnywhere() {
        return IntStream.range(0, MEMBERS).anyMatch(this::isTrimmedAt);
    }

    private boolean isTrimmedAt(int member) {
        return node(member).log(PARTITION).stream()
                .flatMap(range -> range.batches().stream())
                .map(Batch::checkpoint)
                .filter(Objects::nonNull)
                .anyMatch(checkpoint -> checkpoint.start().height() > 0);
    }

    private Node node(int member) {
        return exchange.node(0, member);
    }
}
