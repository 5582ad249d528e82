package org.tallystick.acceptance.promises;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Compression;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.Header;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Start;
import org.tallystick.faults.control.Fault;

/** Messages of 1 MiB keep every promise, and their keys and headers. */
class LargeMessageTest {
    private static final int MIB = 1 << 20;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @Test
    void mebibyteMessagesSurviveALeaderChangeAndACatchUp() throws Exception {
        try (var recordedExchange = RecordedExchange.ofSeven(folder)) {
            var partitions = recordedExchange.createTopic("manifests", 7);
            recordedExchange.subscriberAt(2);
            var publishers = Arrays.stream(Compression.values())
                    .map(compression -> recordedExchange.publisher(
                            recordedExchange.newApp(2),
                            ClientOptions.DEFAULT,
                            PublisherOptions.DEFAULT.withCompression(compression)))
                    .toList();
            var first = publishers.getFirst();
            var original = first.send(partitions.getFirst(), manifest(first.randomBytes(MIB)));
            Wait.on(original.receipt());

            for (RecordedPublisher publisher : publishers) {
                partitions.forEach(partition -> publisher.send(partition, manifest(publisher.randomBytes(MIB))));
                publisher.send(partitions.getFirst(), manifest(Arrays.copyOf(publisher.randomBytes(1_000), MIB)));
                publisher.send(partitions.getFirst(), manifest(new byte[0]));
            }
            recordedExchange.during(recordedExchange.begin(Fault.CRASH, 2), () -> {
                recordedExchange.awaitAnswers();
                Wait.on(first.resend(original).receipt());
            });

            var tooLarge = manifest(first.randomBytes(2 * MIB)).withPartition(0);
            assertThat(Wait.onFailure(first.library().send(tooLarge)).failure()).isEqualTo(Failure.TOO_LARGE);
            first.publishToEach(partitions);

            try (var client = recordedExchange.connect(recordedExchange.newApp(5), ClientOptions.DEFAULT)) {
                var subscriber = client.newSubscriber();
                Wait.on(subscriber.seek(partitions.getFirst(), Start.beginning()));
                Message read = subscriber.poll(Wait.LIMIT).getFirst();
                assertThat(read.value()).isEqualTo(original.outgoing().content().value());
                assertThat(read.key()).containsExactly(4, 7, 1, 1);
                assertThat(read.headers()).containsExactly(Header.of("vessel", "Aurora"));
            }
            recordedExchange.judge();
        }
    }

    private static OutgoingMessage manifest(byte[] value) {
        return OutgoingMessage.of("manifests", value)
                .withKey(new byte[] {4, 7, 1, 1})
                .withHeader(Header.of("vessel", "Aurora"));
    }
}
