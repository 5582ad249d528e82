package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.consensus.MemoryExchange.MEMBERS;
import static org.tallystick.consensus.MemoryExchange.SECOND;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.MemoryExchange.Node;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.LockChain;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.LeafSet;
import org.tallystick.ledger.proof.Phase;

/**
 * A wiped node rejoins only once it has certified all that a quorum of others have locked. One member lies and gives it no echo, so it needs
 * all five honest ones. One of those alone has a lock on a batch that nobody waits for, in a partition where nothing else happens (P7, P8).
 */
class RejoinPastALoneLockTest {
    private static final int PARTITION = 1;
    private static final long PLACED_AT = 2;
    private static final int LYING_LEADER = 1;
    private static final int LOCKED = 5;
    private static final int WIPED = 3;
    private static final int LONE_BATCHES = 3;

    private final MemoryExchange exchange = new MemoryExchange(1);

    RejoinPastALoneLockTest() {
        exchange.govern(new CreateTopic("topic", 1));
        liar().submit(message(0));
        exchange.runFor(SECOND);
        lockOneMemberAlone();
        exchange.network = (from, to, message) -> !(to == LYING_LEADER
                        && (message instanceof LockChain || (from.member == LOCKED && message instanceof Envelope)))
                && !(from.member == LYING_LEADER && to == WIPED && message instanceof Envelope);
        exchange.start(0, WIPED, List.of());
    }

    @Test
    void itRejoinsIfTheLiarFallsSilent() {
        liar().isUp = false;

        exchange.runUntil(exchange.node(0, WIPED)::votesEverywhere);
        assertThat(exchange.node(0, WIPED).height(PARTITION)).isEqualTo(1 + LONE_BATCHES);
    }

    @Test
    void andIfTheLiarLeavesThatLockOutOfEveryView() {
        exchange.runUntil(exchange.node(0, WIPED)::votesEverywhere);

        assertThat(exchange.node(0, WIPED).height(PARTITION)).isEqualTo(1 + LONE_BATCHES);
    }

    /** Each certificate tells the locked member that the partition is moving, so it never shows its lock to the others. */
    @Test
    void andIfItCertifiesOneBatchInEachViewAndLocksThatMemberFurtherAhead() {
        Node wiped = exchange.node(0, WIPED);
        for (int views = 0; views < 5 * LONE_BATCHES && !wiped.votesEverywhere(); views++) {
            long view = view();
            exchange.runUntil(() -> view() > view || wiped.votesEverywhere());
            exchange.runFor(SECOND / 4);
            propose(next(head()), List.of(0, 2, WIPED, 4, LOCKED, 6));
            exchange.runFor(SECOND / 20);
            lockOneMemberAlone();
        }

        assertThat(wiped.votesEverywhere())
                .as("it has rejoined by view " + view())
                .isTrue();
    }

    /** Each certificate comes before a lock counts as stuck. */
    @Test
    void aLockFarAheadIsShownThoughTheLiarCertifiesABatchNowAndThen() {
        exchange.runUntil(exchange.node(0, WIPED)::votesEverywhere);
        exchange.runUntil(() -> (view() + PARTITION) % MEMBERS == LYING_LEADER);
        exchange.runFor(SECOND);
        List<Proposal> lone = new ArrayList<>();
        for (ChainHead tip = head();
                lone.size() < 20;
                tip = lone.getLast().entries().getFirst().batch().head()) {
            lone.add(next(tip));
            propose(lone.getLast(), List.of(0, 2, 4, LOCKED));
            exchange.runFor(SECOND / 100);
        }
        long locked = head().height() + lone.size();
        voteFor(lone.getLast(), LOCKED);

        for (Proposal proposal : lone.subList(0, 2)) {
            exchange.runFor(14 * SECOND);
            propose(proposal, List.of(WIPED, 6));
        }
        exchange.runFor(22 * SECOND);

        assertThat(head().height()).isEqualTo(locked);
    }

    private void voteFor(Proposal proposal, int to) {
        liar().deliver(
                        to,
                        liar().lie(new Statement.Vote(
                                Phase.PREPARE, proposal.bundle().id(), LeafSet.ALL)));
    }

    /** Four honest members prepare the batches, and the liar gives its own vote to one of them. */
    private void lockOneMemberAlone() {
        ChainHead tip = head();
        for (int i = 0; i < LONE_BATCHES; i++) {
            Proposal proposal = next(tip);
            propose(proposal, List.of(0, 2, 4, LOCKED));
            voteFor(proposal, LOCKED);
            tip = proposal.entries().getFirst().batch().head();
            exchange.runFor(SECOND / 100);
        }
    }

    private void propose(Proposal proposal, List<Integer> members) {
        members.forEach(member -> liar().deliver(member, proposal));
    }

    private Proposal next(ChainHead tip) {
        Submission slice = message(tip.nextOffset());
        Batch batch = Batch.after(tip, 0, 0, exchange.wallMillis(), PLACED_AT, List.of(slice.slice()));
        long view = view() - view() % MEMBERS;
        return new Proposal(List.of(new Proposal.Entry(view, batch, List.of(slice.authenticator()))));
    }

    private ChainHead head() {
        return exchange.node(0, 0).log(PARTITION).getLast().last().head();
    }

    private long view() {
        return exchange.node(0, 0).replica.viewOf(PARTITION);
    }

    private Node liar() {
        return exchange.node(0, LYING_LEADER);
    }

    private Submission message(long sequence) {
        return exchange.slice(0, PARTITION, exchange.app(LYING_LEADER, "desk"), 0, sequence, new byte[1]);
    }
}
