package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.RequestHeader;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.client.model.Message;

/** Kafka's Java producer renumbers all that it has in flight when one batch is refused, even a batch that may be logged. */
@Tag("slow")
class RefusalBehindATimeoutTest {
    /** The gateway tells its clients to come to this address, where the test's relay listens on the same port. */
    private static final String RELAY_HOST = "127.0.0.2";

    private final int port = GatewayRig.freePort();
    private final AtomicBoolean isArmed = new AtomicBoolean();

    @Test
    void aBatchThatTimedOutIsLoggedOnceThoughTheNextIsTooLarge(@TempDir Path folder) throws Exception {
        try (var gatewayRig = GatewayRig.withNodesInThisJvm(folder);
                var relay = new ServerSocket(port, 0, InetAddress.getByName(RELAY_HOST));
                var _ = gatewayRig
                        .startGateway(port, gatewayRig.newProfile(0, "app"), "--advertise", RELAY_HOST)
                        .awaitOutput("ready:");
                var producer = gatewayRig.producer(
                        "bootstrap.servers=" + RELAY_HOST + ":" + port, "max.request.size=2000000")) {
            inBackground(() -> accept(relay));
            String topic = gatewayRig.topic(1);
            producer.send(new ProducerRecord<>(topic, "before")).get();

            isArmed.set(true);
            Future<RecordMetadata> timedOut = producer.send(new ProducerRecord<>(topic, "timed out"));
            Future<RecordMetadata> tooLarge = producer.send(new ProducerRecord<>(topic, "x".repeat(1_500_000)));
            assertThatThrownBy(tooLarge::get).hasCauseInstanceOf(RecordTooLargeException.class);
            producer.send(new ProducerRecord<>(topic, "after")).get();

            assertThat(gatewayRig.log(topic)).map(Message::text).containsExactly("before", "timed out", "after");
            assertThat(timedOut.get().offset()).isEqualTo(1);
        }
    }

    private void accept(ServerSocket relay) throws IOException {
        while (true) {
            Socket client = relay.accept();
            inBackground(() -> pass(client));
        }
    }

    /** Once armed, it holds one batch back until the next has been sent too, and gives the exchange 1 ms to log the first. */
    private void pass(Socket client) throws IOException {
        var gateway = new Socket("127.0.0.1", port);
        try (client;
                var toGateway = new RawKafkaClient(gateway)) {
            inBackground(() -> gateway.getInputStream().transferTo(client.getOutputStream()));
            var in = new DataInputStream(client.getInputStream());
            while (true) {
                byte[] frame = in.readNBytes(in.readInt());
                var body = ByteBuffer.wrap(frame);
                RequestHeader header = RequestHeader.parse(body);
                if (header.apiKey() == ApiKeys.PRODUCE && isArmed.getAndSet(false)) {
                    // The timeout follows a null transactional ID and the number of acknowledgements.
                    body.putInt(body.position() + Byte.BYTES + Short.BYTES, 1);
                    byte[] next = in.readNBytes(in.readInt());
                    toGateway.send(frame);
                    toGateway.send(next);
                } else {
                    toGateway.send(frame);
                }
            }
        }
    }

    private interface SocketWork {
        void run() throws IOException;
    }

    private static void inBackground(SocketWork work) {
        Thread.startVirtualThread(() -> {
            try {
                work.run();
            } catch (IOException e) {
                // It ends when its socket closes.
            }
        });
    }
}
