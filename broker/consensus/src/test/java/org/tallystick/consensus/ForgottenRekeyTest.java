package org.tallystick.consensus;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tallystick.consensus.MemoryExchange.SECOND;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.MemoryExchange.Node;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.consensus.message.LockChain;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.crypto.SignatureCache;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.LeafSet;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.proof.SignedVote;
import org.tallystick.ledger.proof.Verifier;

/**
 * One honest member's node key is changed while two honest members are down. The change is complete, and only then does the retired
 * key leak. One of those that had the rekey checkpoints loses its disk, and its peers tell it so. All know of the change when they
 * start. Two members lie, and the network delays the history that the other two serve (P1, P2, P7).
 */
class ForgottenRekeyTest {
    private static final int PARTITION = 1;
    private static final long PLACED_AT = 2;

    private static final int ROTATED = 0;
    private static final int LYING_LEADER = 1;
    private static final List<Integer> LIARS = List.of(LYING_LEADER, 6);
    private static final int WIPED = 3;
    private static final List<Integer> ABSENT = List.of(4, 5);
    private static final List<Integer> DISTANT = List.of(ROTATED, 2);
    private static final List<Integer> HONEST = List.of(ROTATED, 2, WIPED, 4, 5);

    private final MemoryExchange exchange = new MemoryExchange(1);
    private final Map<Integer, List<JournalRecord>> beforeTheChange = new HashMap<>();
    private final List<Envelope> envelopes = new ArrayList<>();
    private final Submission acknowledged = message("honest", 0);
    private final List<QuorumProof> forged = new ArrayList<>();
    private boolean isForged;

    @Test
    void aRetiredKeyThatLeaksAfterTheChangeIsCompleteForksNothing() throws Exception {
        SigningKey leaked = rotateAndPublishWithoutTheAbsent();
        comeBack(List.of());
        assertThat(exchange.node(0, WIPED).replica.status().abstaining())
                .as("it knows that it has forgotten")
                .isPositive();

        forgeALockWith(leaked);

        assertThatTheLogHasNotForked();
    }

    /** Such a lock would outrank the true chain for good, and no leader could cover it. */
    @Test
    void norDoesAnyHonestMemberTakeTheLockThatItForges() {
        SigningKey leaked = rotateAndPublishWithoutTheAbsent();
        comeBack(List.of());

        forgeALockWith(leaked);

        assertThat(forged).hasSize(1);
        assertThat(exchange.nodes(0, HONEST))
                .noneMatch(node -> node.journal().contains(new JournalRecord.Adopted(forged.getFirst())));
    }

    @Test
    void norDoesItIfNoDiskIsLost() throws Exception {
        SigningKey leaked = rotateAndPublishWithoutTheAbsent();
        comeBack(exchange.node(0, WIPED).journal());

        forgeALockWith(leaked);

        assertThatTheLogHasNotForked();
    }

    @Test
    void norDoThreeRetiredKeysCertifyABatchThatIsShownAsALock() {
        exchange.govern(new CreateTopic("topic", 1));
        var keys = new TreeMap<Integer, SigningKey>();
        for (int member : List.of(ROTATED, 2, WIPED)) {
            keys.put(member, exchange.rotate(0, member));
            exchange.runFor(2 * SECOND);
        }
        LIARS.forEach(member -> keys.put(member, exchange.signingKeyOf(0, member)));

        Submission slice = message("rival", 0);
        ChainHead genesis = ChainHead.genesis(exchange.roster.exchange(), PARTITION);
        Batch rival = Batch.after(genesis, 0, 0, exchange.wallMillis(), PLACED_AT, List.of(slice.slice()));
        var bundle = new Proposal(List.of(new Proposal.Entry(0, rival, List.of(slice.authenticator())))).bundle();
        var attest = new Statement.Vote(Phase.ATTEST, bundle.id(), LeafSet.ALL);
        List<SignedVote> votes = keys.entrySet().stream()
                .map(key -> Envelope.sign(exchange.roster.asOf(0), 0, key.getKey(), key.getValue(), List.of(attest)))
                .map(envelope -> new SignedVote(LeafSet.ALL, envelope.proofOf(0)))
                .toList();
        var lock =
                new LockChain(new QuorumProof(Phase.ATTEST, bundle.leaf(0), bundle.pathOf(0), votes), List.of(rival));

        assertThatThrownBy(() -> exchange.node(0, ABSENT.getFirst()).inspector.inspect(LYING_LEADER, lock))
                .hasMessageContaining("retired");
        // Nor as a repair, which goes round the replica to a store that may have no hash to compare it with.
        var repair = new HistoryReply(
                HistoryQuery.Purpose.REPAIR, 1, List.of(new CertifiedRange(List.of(rival), lock.proof())));
        assertThatThrownBy(() -> exchange.node(0, ABSENT.getFirst()).inspector.inspect(LYING_LEADER, repair))
                .hasMessageContaining("retired, and it has no anchor");
    }

    private SigningKey rotateAndPublishWithoutTheAbsent() {
        exchange.govern(new CreateTopic("topic", 1));
        Stream.concat(ABSENT.stream(), LIARS.stream())
                .forEach(member ->
                        beforeTheChange.put(member, exchange.node(0, member).journal()));
        exchange.nodes(0, ABSENT).forEach(node -> node.isUp = false);

        SigningKey retired = exchange.rotate(0, ROTATED);
        List<Integer> running = List.of(ROTATED, LYING_LEADER, 2, WIPED, 6);
        exchange.runUntil(() -> exchange.nodes(0, running).stream()
                .allMatch(node ->
                        node.replica.epoch() == 1 && node.replica.gauges().partitionsAwaitingRekeyCheckpoint() == 0));
        exchange.node(0, 2).submit(acknowledged);
        exchange.runUntil(
                () -> exchange.nodes(0, running).stream().allMatch(node -> node.timesLogged(acknowledged) > 0));
        exchange.runFor(SECOND);
        return retired;
    }

    /** The liars' nodes go back to what they had before the change. Nothing arrives from the distant until the lock is forged. */
    private void comeBack(List<JournalRecord> diskOfTheWiped) {
        exchange.network = (from, to, message) -> {
            if (to == LYING_LEADER && message instanceof Envelope envelope) {
                envelopes.add(envelope);
            }
            boolean isHistory = message instanceof HistoryReply || message instanceof LockChain;
            return !DISTANT.contains(from.member) || DISTANT.contains(to) || (!isHistory && isForged);
        };
        exchange.start(0, WIPED, diskOfTheWiped);
        ABSENT.forEach(member -> exchange.start(0, member, requireNonNull(beforeTheChange.get(member))));
        LIARS.forEach(member -> exchange.startLiar(0, member, requireNonNull(beforeTheChange.get(member))));
        exchange.runFor(2 * SECOND);
    }

    /** The leader proposes a longer chain to the absent, in view 0. The leaked key casts the fifth PREPARE. */
    private void forgeALockWith(SigningKey leaked) {
        Node leader = exchange.node(0, LYING_LEADER);
        var batches = new ArrayList<Batch>();
        var proposals = new ArrayList<Proposal>();
        ChainHead head = ChainHead.genesis(exchange.roster.exchange(), PARTITION);
        while (head.height() <= exchange.node(0, 2).height(PARTITION)) {
            Submission slice = message("rival", head.height());
            batches.add(Batch.after(head, 0, 0, exchange.wallMillis(), PLACED_AT, List.of(slice.slice())));
            head = batches.getLast().head();
            proposals.add(
                    new Proposal(List.of(new Proposal.Entry(0, batches.getLast(), List.of(slice.authenticator())))));
            ABSENT.forEach(member -> leader.deliver(member, proposals.getLast()));
            exchange.runFor(SECOND / 100);
        }

        var bundle = proposals.getLast().bundle();
        var prepare = new Statement.Vote(Phase.PREPARE, bundle.id(), LeafSet.ALL);
        exchange.nodes(0, LIARS).forEach(liar -> envelopes.add(liar.lie(prepare)));
        envelopes.add(Envelope.sign(exchange.roster.asOf(0), 0, ROTATED, leaked, List.of(prepare)));
        var votes = new TreeMap<Integer, SignedVote>();
        for (Envelope envelope : envelopes) {
            int index = envelope.statements().indexOf(prepare);
            if (index >= 0) {
                votes.put(envelope.signer(), new SignedVote(LeafSet.ALL, envelope.proofOf(index)));
            }
        }
        if (votes.size() >= leader.seat.quorum()) {
            var lock = new LockChain(
                    new QuorumProof(Phase.PREPARE, bundle.leaf(0), bundle.pathOf(0), List.copyOf(votes.values())),
                    batches);
            forged.add(lock.proof());
            HONEST.forEach(member -> leader.deliver(member, lock));
            leader.deliver(6, lock);
            exchange.node(0, 6).deliver(LYING_LEADER, lock);
        }
        isForged = true;
        exchange.runFor(20 * SECOND);
    }

    /** Only certificates count that a client with the latest roster accepts. */
    private void assertThatTheLogHasNotForked() throws InvalidProofException {
        var verifier = new Verifier(exchange.roster, new SignatureCache(64));
        var certified = new ArrayList<CertifiedRange>();
        for (Node node : exchange.nodes(0, HONEST)) {
            if (node.height(PARTITION) > 0) {
                certified.add(node.log(PARTITION).getFirst());
                verifier.verify(certified.getLast());
            }
        }
        assertThat(exchange.node(0, 2).timesLogged(acknowledged)).isOne();
        assertThat(certified.stream().map(range -> range.first().hash()).distinct())
                .as("the batches that honest members have certified at height 1")
                .hasSize(1);
    }

    private Submission message(String app, long sequence) {
        return exchange.slice(0, PARTITION, exchange.app(0, app), 0, sequence, new byte[1]);
    }
}
