package org.tallystick.acceptance.promises;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.Identity;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.proof.SliceProof;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;
import org.tallystick.transport.Connection;
import org.tallystick.transport.ConnectionHandler;
import org.tallystick.transport.LinkLimits;
import org.tallystick.transport.RemoteIdentity;
import org.tallystick.transport.Transport;
import org.tallystick.transport.TransportException;

/**
 * Asks what the {@link StalenessProbe} asks, but speaks docs/reference/client-protocol.md itself. No library covers for the node here,
 * and hundreds of questions are always waiting, so some are sure to straddle a change of standing.
 */
final class WireStalenessProbe implements ConnectionHandler, AutoCloseable {
    private static final int QUESTIONS_WAITING = 500;
    private static final long RETRY_MICROS = 10_000;

    private final Transport transport = new Transport("examiner", 1);
    private final org.tallystick.transport.LocalIdentity self;
    private final RemoteIdentity.Node node;
    private final PublisherId publisher;
    private final Map<Integer, Long> acknowledged = new HashMap<>();
    private final List<Integer> partitions;
    private final Set<Integer> answeredInFull = ConcurrentHashMap.newKeySet();
    private final Set<String> wrongAnswers = ConcurrentHashMap.newKeySet();
    private @Nullable Standing standing;
    private long asked;

    WireStalenessProbe(RecordedExchange recordedExchange, int member, Identity app, Map<TopicPartition, Long> ends) {
        this.self = org.tallystick.transport.LocalIdentity.ofApp(
                app.roster(), app.credential(), app.keys().signing());
        this.node = new RemoteIdentity.Node(0, member);
        this.publisher = new PublisherId(app.credential().app(), 0);
        ends.forEach((partition, end) -> acknowledged.put(recordedExchange.idOf(partition), end));
        this.partitions = List.copyOf(acknowledged.keySet());
        connect();
    }

    void awaitCompleteAnswers() {
        Wait.until(
                () -> node + " had answered in full, which it did only for " + answeredInFull,
                () -> answeredInFull.size() == partitions.size());
    }

    @Override
    public void onOpen(Connection connection) {
        standing = null;
        IntStream.range(0, QUESTIONS_WAITING).forEach(_ -> ask(connection));
    }

    @Override
    public void onFrame(Connection connection, ByteBuffer frame) {
        byte[] bytes = new byte[frame.remaining()];
        frame.get(bytes);
        switch (ByteReader.decode(bytes, ToClient::read)) {
            case ToClient.StandingIs news -> standing = news.standing();
            case ToClient.Latest latest -> {
                SliceProof proof = latest.proof();
                judge(
                        latest.partition(),
                        proof == null
                                ? 0
                                : proof.header().firstSequence()
                                        + proof.header().count());
                ask(connection);
            }
            // A refusal is always right. The pause leaves the node time to catch up.
            default -> connection.loop().schedule(() -> ask(connection), RETRY_MICROS);
        }
    }

    @Override
    public void onClose(Connection connection, TransportException cause) {
        connection.loop().schedule(this::connect, RETRY_MICROS);
    }

    @Override
    public void close() {
        transport.close();
        assertThat(wrongAnswers).isEmpty();
    }

    private void connect() {
        transport.connect(transport.nextLoop(), self, node, LinkLimits.CLIENT, this);
    }

    private void ask(Connection connection) {
        asked++;
        connection.send(new ToNode.SequenceQuery(asked, publisher, partitions.get((int) (asked % partitions.size()))));
    }

    private void judge(int partition, long next) {
        long end = acknowledged.getOrDefault(partition, 0L);
        if (standing == Standing.CURRENT && next >= end) {
            answeredInFull.add(partition);
        } else if (standing != Standing.CUT_OFF) {
            wrongAnswers.add("partition %d holds %d messages, but as %s it answered %d"
                    .formatted(partition, end, standing, next));
        }
    }
}
