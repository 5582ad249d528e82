package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.client.Publisher;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;

/** A producer may be told that its offsets are unknown, but never wrong ones. librdkafka counts on even from -1. */
@SuppressWarnings("NullAway.Init")
class PartedBatchOffsetsTest {
    private static final int RECORDS = 200_000;
    private static final Pattern REPORT = Pattern.compile("Message delivered to partition 0 \\(offset (-?\\d+)\\)");

    @TempDir
    static Path folder;

    private static GatewayRig gatewayRig;

    @BeforeAll
    static void start() throws IOException, InterruptedException {
        gatewayRig = GatewayRig.withNodesInThisJvm(folder);
    }

    @AfterAll
    static void stop() {
        gatewayRig.close();
    }

    @Test
    void librdkafkaReportsNoWrongOffsetWhenAnotherPublisherIsBusyInThePartition() throws Exception {

        String topic = gatewayRig.topic(1);
        Path lines = Files.write(folder.resolve(topic + ".txt"), GatewayRig.messages(0, RECORDS));
        var isOver = new AtomicBoolean();
        String reports;
        try (Publisher other = gatewayRig.client.newPublisher(PublisherOptions.DEFAULT)) {
            other.send(OutgoingMessage.ofText(topic, "another's")).join();
            Thread busy = Thread.startVirtualThread(() -> {
                while (!isOver.get()) {
                    other.send(OutgoingMessage.ofText(topic, "another's"));
                    LockSupport.parkNanos(2_000_000);
                }
            });
            try {
                reports = gatewayRig
                        .kcat("-P -vvv -X enable.idempotence=true -t " + topic + " -l " + lines)
                        .finish()
                        .succeeded()
                        .err();
            } finally {
                isOver.set(true);
                busy.join();
            }
        }

        List<Message> log = gatewayRig.log(topic);
        List<Integer> offsets = REPORT.matcher(reports)
                .results()
                .map(found -> Integer.parseInt(found.group(1)))
                .toList();
        assertThat(offsets).hasSize(RECORDS);
        List<String> wrong = IntStream.range(0, RECORDS)
                .filter(n -> offsets.get(n) >= 0
                        && !("message " + n).equals(log.get(offsets.get(n)).text()))
                .mapToObj(n -> "message " + n + " was reported at offset " + offsets.get(n) + ", which holds "
                        + log.get(offsets.get(n)).text())
                .toList();
        assertThat(wrong.stream().limit(3)).as("%d wrong offsets", wrong.size()).isEmpty();
    }
}
