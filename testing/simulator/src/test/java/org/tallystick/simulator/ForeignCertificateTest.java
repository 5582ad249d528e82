package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.env.Tuning;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Statement;
import org.tallystick.faults.lies.Behaviour;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.proof.Bundle;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.LeafSet;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.proof.SignedVote;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.simulator.app.SubscriberApp;
import org.tallystick.simulator.world.Milestone;
import org.tallystick.simulator.world.SimulatedMembers;
import org.tallystick.simulator.world.World;

/** A liar in group 1 has all the node keys of group 0. That must not let it write the topics of group 1. */
class ForeignCertificateTest {
    private static final int LIAR = 0;

    private final SimulatedExchange exchange = new SimulatedExchange(new World(1, null), 4, 2, Tuning.DEFAULT);
    private final SimulatedExchange hosts = exchange.group(1);
    private final List<Topic> topics = new ArrayList<>();
    private int forgeries;

    ForeignCertificateTest() {
        exchange.groups().forEach(SimulatedExchange::startAll);
        for (String name : List.of("in-group-0", "in-group-1")) {
            exchange.createTopic(name, 1, 1, topics::add);
            exchange.runUntil(
                    () -> topics.stream().anyMatch(topic -> topic.name().equals(name)));
        }
        hosts.runUntilCaughtUp(hosts.machines());
    }

    @Test
    void aSubscriberRejectsIt() {
        hosts.member(LIAR).setBehaviour(new Behaviour() {
            @Override
            public List<ToClient> tell(ToClient answer) {
                return List.of(
                        answer instanceof ToClient.Deliver deliver
                                ? new ToClient.Deliver(forge(deliver.range()))
                                : answer);
            }
        });
        publish();

        SubscriberApp subscriber = exchange.subscriberAt(LIAR, topics.getLast());
        exchange.runUntilAppsAreDone();

        assertThat(forgeries).isPositive();
        assertThat(subscriber.texts()).containsExactly("release");
    }

    @Test
    void aReplicaThatIsCatchingUpRejectsIt() {
        hosts.member(LIAR).setBehaviour(new Behaviour() {
            @Override
            public List<PeerMessage> say(int peer, PeerMessage message) {
                return List.of(
                        message instanceof HistoryReply reply
                                ? new HistoryReply(
                                        reply.purpose(),
                                        reply.id(),
                                        reply.ranges().stream()
                                                .map(range -> forge(range))
                                                .toList())
                                : message);
            }
        });
        hosts.member(3).cutPower();
        publish();

        Runnable lift = hosts.network().block((from, _, message) -> from.isHonest() && message instanceof HistoryReply);
        hosts.member(3).start();
        exchange.runUntil(() -> exchange.count(Milestone.MESSAGE_REJECTED) > 0);
        lift.run();

        hosts.runUntilCaughtUp(hosts.honest());
    }

    private void publish() {
        exchange.publisherAt(1, true).publish(topics.getLast(), 0, "release", 0);
        exchange.runUntilAppsAreDone();
    }

    /** Another first batch for the topic of group 1, with a faultless certificate from group 0. */
    private CertifiedRange forge(CertifiedRange real) {
        if (real.partition() != topics.getLast().partitionId(0)) {
            return real;
        }
        forgeries++;
        SimulatedMembers founders = exchange.context().founders();
        Batch model = real.first();
        ChainHead genesis = ChainHead.genesis(founders.roster().exchange(), real.partition());
        Batch batch = Batch.after(
                genesis, 0, 0, model.header().timeMillis() + 1, model.header().governanceHeight(), model.slices());
        var bundle = new Bundle(List.of(Leaf.of(0, batch)));
        List<Statement> vote = List.of(new Statement.Vote(Phase.ATTEST, bundle.id(), LeafSet.ALL));
        List<SignedVote> votes = founders.members().stream()
                .map(member -> Envelope.sign(
                        founders.roster(), 0, member, founders.nodeKeys(member).signing(), vote))
                .map(envelope -> new SignedVote(LeafSet.ALL, envelope.proofOf(0)))
                .toList();
        return new CertifiedRange(
                List.of(batch), new QuorumProof(Phase.ATTEST, bundle.leaf(0), bundle.pathOf(0), votes));
    }
}
