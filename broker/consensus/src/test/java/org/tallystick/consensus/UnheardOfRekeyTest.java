package org.tallystick.consensus;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.consensus.MemoryExchange.SECOND;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.MemoryExchange.Node;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.Height;
import org.tallystick.consensus.message.LockChain;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.crypto.MerkleTree;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.crypto.SignatureCache;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.log.Authorship;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.Bundle;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.LeafSet;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.proof.SignedVote;
import org.tallystick.ledger.proof.Verifier;

/**
 * The story of {@link ForgottenRekeyTest}, in which two honest members are down during a change of keys. Here no disk is lost, but the two
 * do not know of the change when they start. They hear of it before they are current (P2, P3, P8).
 */
class UnheardOfRekeyTest {
    private static final int PARTITION = 1;
    private static final long PLACED_AT = 2;
    private static final int ROTATED = 0;
    private static final int LYING_LEADER = 1;
    private static final List<Integer> LIARS = List.of(LYING_LEADER, 6);
    private static final List<Integer> ABSENT = List.of(4, 5);
    private static final List<Integer> HONEST = List.of(0, 2, 3, 4, 5);

    private final MemoryExchange exchange = new MemoryExchange(1);
    private final Map<Integer, SigningKey> badKeys = new TreeMap<>();
    private final Map<Integer, Long> boots = new HashMap<>();
    private final List<Envelope> envelopes = new ArrayList<>();
    private boolean isApart;

    UnheardOfRekeyTest() {
        exchange.govern(new CreateTopic("topic", 1));
        exchange.network = (from, to, message) -> {
            if (message instanceof Heartbeat beat) {
                boots.put(from.member, beat.boot());
            } else if (to == LYING_LEADER && message instanceof Envelope envelope) {
                envelopes.add(envelope);
            }
            return !isApart || ABSENT.contains(from.member) == ABSENT.contains(to);
        };
    }

    /** They start one after the other, so each meets only three bad keys and no peer that is as unaware as itself. */
    @Test
    void aLockThatTheLeakedKeyCompletesStopsNoPartition() {
        forgeALock(0);
    }

    @Test
    void controlThePartitionGoesOnIfTheyKnowOfTheChange() {
        forgeALock(1);
    }

    /** They start together, and each vouches for the other's disk. */
    @Test
    void theLeakedKeyCertifiesNothingOnceEveryNodeHasStoredTheChange() throws Exception {
        assertThat(appsCertifiedAtOffsetZero(List.of())).containsOnly("acknowledged");
    }

    /** As when one of them has lost its disk since, and its roster file is old. */
    @Test
    void norIfOneOfThemStartsUnaware() throws Exception {
        assertThat(appsCertifiedAtOffsetZero(ABSENT.subList(0, 1))).containsOnly("acknowledged");
    }

    /** With the three bad keys they are a whole quorum of the old epoch. This is why a change is complete only once every node has it. */
    @Test
    void aKeyThatLeaksWhileTwoNodesLackTheChangeIsAThirdFault() throws Exception {
        assertThat(appsCertifiedAtOffsetZero(ABSENT)).containsOnly("acknowledged", "invented");
    }

    private void forgeALock(int knownEpoch) {
        // Before they go down, the leader has them prepare a long chain that nobody else sees.
        var batches = new ArrayList<Batch>();
        ChainHead head = ChainHead.genesis(exchange.roster.exchange(), PARTITION);
        for (int sequence = 0; sequence < 10; sequence++) {
            Submission slice = message("rival", sequence);
            batches.add(Batch.after(head, 0, 0, exchange.wallMillis(), PLACED_AT, List.of(slice.slice())));
            head = batches.getLast().head();
            var proposal =
                    new Proposal(List.of(new Proposal.Entry(0, batches.getLast(), List.of(slice.authenticator()))));
            ABSENT.forEach(member -> node(LYING_LEADER).deliver(member, proposal));
            exchange.runFor(SECOND / 100);
        }
        rotateAndPublishWithoutTheAbsent();

        var bundle = new Bundle(List.of(Leaf.of(0, batches.getLast())));
        var prepare = new Statement.Vote(Phase.PREPARE, bundle.id(), LeafSet.ALL);
        badKeys.keySet().forEach(member -> envelopes.add(signed(member, prepare)));
        var votes = new TreeMap<Integer, SignedVote>();
        for (Envelope envelope : envelopes) {
            int index = envelope.statements().indexOf(prepare);
            if (index >= 0) {
                votes.put(envelope.signer(), new SignedVote(LeafSet.ALL, envelope.proofOf(index)));
            }
        }
        var proof = new QuorumProof(Phase.PREPARE, bundle.leaf(0), bundle.pathOf(0), List.copyOf(votes.values()));
        exchange.nodes(0, LIARS).forEach(liar -> liar.isUp = false);
        for (int member : ABSENT) {
            exchange.startInEpoch(knownEpoch, 0, member, node(member).journal());
            node(member).hearUnderFoundingKey(LYING_LEADER, new LockChain(proof, batches));
            exchange.runFor(SECOND / 5);
            assertThat(node(member).replica.epoch()).isOne();
        }

        // The five honest members remember their votes and reach each other, and the liars are silent.
        exchange.runUntil(() -> exchange.nodes(0, HONEST).stream().allMatch(Node::votesEverywhere));
        Submission later = message("later", 0);
        for (int i = 0; i < 60 && node(2).timesLogged(later) == 0; i++) {
            node(2).submit(later);
            exchange.runFor(10 * SECOND);
        }
        assertThat(node(2).timesLogged(later))
                .as(
                        "a message is logged within ten minutes; the partition is in view %d",
                        node(2).replica.viewOf(PARTITION))
                .isOne();
    }

    private Collection<String> appsCertifiedAtOffsetZero(List<Integer> unaware) throws Exception {
        rotateAndPublishWithoutTheAbsent();
        isApart = true;
        ABSENT.forEach(member -> exchange.startInEpoch(
                unaware.contains(member) ? 0 : 1, 0, member, node(member).journal()));
        exchange.runFor(SECOND / 2);

        // The slice has no tags and a false signature. Nobody prepares it.
        Slice real = message("invented", 0).slice();
        var unsigned =
                new Authorship(MerkleTree.lonePath(), new Signature(new byte[Signature.BYTES]), real.issuerSignature());
        var slice = new Slice(real.header(), unsigned, Records.of(List.of(new byte[1])));
        ChainHead genesis = ChainHead.genesis(exchange.roster.exchange(), PARTITION);
        Batch rival = Batch.after(genesis, 0, 0, exchange.wallMillis(), PLACED_AT, List.of(slice));
        var proposal = new Proposal(List.of(new Proposal.Entry(0, rival, List.of())));
        var attest = new Statement.Vote(Phase.ATTEST, proposal.bundle().id(), LeafSet.ALL);
        for (int member : ABSENT) {
            var survey = new Heartbeat.Survey(requireNonNull(boots.get(member)), null);
            var opinion = new Heartbeat.Opinion(0, false, 0, 0, 0);
            var beat = new Heartbeat(1, 1, true, false, survey, opinion, List.of(new Height(0, 100)));
            badKeys.keySet().forEach(sender -> node(member).hearUnderFoundingKey(sender, beat));
            node(member).hearUnderFoundingKey(LYING_LEADER, proposal);
            badKeys.keySet().forEach(sender -> node(member).hearUnderFoundingKey(sender, signed(sender, attest)));
        }
        assertThat(exchange.happensWithin(
                        SECOND / 10, () -> exchange.nodes(0, ABSENT).stream().anyMatch(Node::isCurrent)))
                .as("one of them is current before it hears of the change")
                .isFalse();
        isApart = false;
        exchange.runFor(5 * SECOND);

        var verifier = new Verifier(exchange.roster, new SignatureCache(64));
        var apps = new TreeMap<Integer, String>();
        for (int member : HONEST) {
            for (CertifiedRange range : node(member).log(PARTITION)) {
                verifier.verify(range);
                range.batches().stream()
                        .filter(batch -> !batch.slices().isEmpty())
                        .forEach(batch -> apps.putIfAbsent(member, LeakedKeys.appOf(batch)));
            }
        }
        assertThat(apps).containsOnlyKeys(HONEST);
        return apps.values();
    }

    private void rotateAndPublishWithoutTheAbsent() {
        exchange.nodes(0, ABSENT).forEach(node -> node.isUp = false);
        SigningKey retired = exchange.rotate(0, ROTATED);
        List<Integer> running = List.of(ROTATED, LYING_LEADER, 2, 3, 6);
        exchange.runUntil(() -> exchange.nodes(0, running).stream()
                .allMatch(node ->
                        node.replica.epoch() == 1 && node.replica.gauges().partitionsAwaitingRekeyCheckpoint() == 0));
        Submission acknowledged = message("acknowledged", 0);
        node(2).submit(acknowledged);
        exchange.runUntil(
                () -> exchange.nodes(0, running).stream().allMatch(node -> node.timesLogged(acknowledged) > 0));
        exchange.runFor(SECOND);
        badKeys.put(ROTATED, retired);
        LIARS.forEach(liar -> badKeys.put(liar, exchange.signingKeyOf(0, liar)));
    }

    private Envelope signed(int member, Statement statement) {
        return Envelope.sign(
                exchange.roster.asOf(0), 0, member, requireNonNull(badKeys.get(member)), List.of(statement));
    }

    private Submission message(String app, long sequence) {
        return exchange.slice(0, PARTITION, exchange.app(0, app), 0, sequence, new byte[1]);
    }

    private Node node(int member) {
        return exchange.node(0, member);
    }
}
