package org.tallystick.fuzz;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.tallystick.client.model.Receipt;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.faults.lies.Behaviour;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;
import org.tallystick.simulator.app.Publication;
import org.tallystick.simulator.world.MessageRecord;
import org.tallystick.simulator.world.SimulatedMembers;

/** What passed through one member in an honest {@link FuzzScenario}: the source of seeds, and the truth to judge lies by. */
final class Recording implements Behaviour {
    static final SimulatedMembers FOUNDERS = SimulatedMembers.of(FuzzScenario.MEMBERS);
    static final Recording HONEST = new Recording(FuzzScenario::play);
    static final Recording TRIMMED = new Recording(FuzzScenario::playWithTrimming);
    private static final int SAMPLES_OF_A_KIND = 4;

    final List<PeerMessage> peerMessages = new ArrayList<>();
    final List<ToNode> requests = new ArrayList<>();
    final List<ToClient> answers = new ArrayList<>();
    final List<Receipt> receipts;
    final MessageRecord messageRecord;

    /** Changes whenever the product changes what happens in the story. */
    final long fingerprint;

    private Recording(Consumer<FuzzScenario> plot) {
        var fuzzScenario = new FuzzScenario(this);
        plot.accept(fuzzScenario);
        receipts = fuzzScenario.publications.stream()
                .filter(Publication::isAcknowledged)
                .map(Publication::receipt)
                .toList();
        messageRecord = fuzzScenario.exchange.context().messageRecord();
        fingerprint = fuzzScenario.exchange.context().world().fingerprint();
    }

    /** A few of each kind, spread over the story. */
    static List<byte[]> samples(List<? extends Encodable> messages) {
        var byKind = new TreeMap<Byte, List<byte[]>>();
        messages.stream()
                .map(Encodable::encode)
                .forEach(bytes ->
                        byKind.computeIfAbsent(bytes[0], _ -> new ArrayList<>()).add(bytes));
        return byKind.values().stream()
                .flatMap(kind -> IntStream.range(0, SAMPLES_OF_A_KIND)
                        .map(i -> i * kind.size() / SAMPLES_OF_A_KIND)
                        .distinct()
                        .mapToObj(kind::get))
                .toList();
    }

    List<CertifiedRange> ranges() {
        return messageRecord.partitions().stream()
                .flatMap(partition -> messageRecord.ranges(partition).stream())
                .toList();
    }

    boolean isInLog(BatchHeader header) {
        return messageRecord.isCertified(header.partition(), header.height(), header.hash());
    }

    @Override
    public List<PeerMessage> say(int peer, PeerMessage message) {
        return hear(peer, message);
    }

    @Override
    public List<PeerMessage> hear(int peer, PeerMessage message) {
        peerMessages.add(message);
        return List.of(message);
    }

    @Override
    public List<ToClient> tell(ToClient answer) {
        answers.add(answer);
        return List.of(answer);
    }

    @Override
    public List<ToNode> heed(ToNode request) {
        requests.add(request);
        return List.of(request);
    }
}
