package org.tallystick.acceptance.promises;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.promises.RecordedPublisher.Sent;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.Position;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.faults.control.Fault;

/** P4: a retried publish appears in the log exactly once. */
class ExactlyOnceTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @Test
    void aResendGetsItsOriginalReceiptAndAWrongSequenceNumberAnError() throws Exception {
        try (var recordedExchange = RecordedExchange.ofSeven(folder)) {
            var partitions = recordedExchange.createTopic("releases", 14);
            var publisher = recordedExchange.publisherAt(0);
            recordedExchange.subscriberAt(4);
            var originals = new ArrayList<Sent>();
            for (int round = 0; round < 3; round++) {
                originals.addAll(publisher.publishToEach(partitions));
            }
            expectTheSameAnswers(publisher, originals, partitions.getFirst());

            recordedExchange.during(recordedExchange.begin(Fault.CRASH, 0, 1), () -> {
                originals.addAll(publisher.publishToEach(partitions));
                assertThat(recordedExchange.statuses().values()).anyMatch(status -> status.leaderChanges() > 0);
                expectTheSameAnswers(publisher, originals, partitions.getFirst());
            });

            recordedExchange.begin(Fault.CRASH, 0, 1, 2, 3, 4, 5, 6).close();
            // A fresh client cannot answer from its own memory.
            publisher.restart();
            expectTheSameAnswers(publisher, originals, partitions.getFirst());
            publisher.publishToEach(partitions);

            recordedExchange.judge();
            assertThat(recordedExchange.acknowledgedEnds().values())
                    .as("each log's length")
                    .containsOnly(5L);
        }
    }

    @Test
    void restartedAppsGoOnWhereTheyStopped() throws Exception {
        try (var recordedExchange = RecordedExchange.ofSeven(folder)) {
            var partitions = recordedExchange.createTopic("releases", 7);
            var publisher = recordedExchange.publisherAt(2);
            publisher.publishToEach(partitions);
            var saved = new HashMap<TopicPartition, byte[]>();
            try (var bank =
                    recordedExchange.subscriber(5, ClientOptions.DEFAULT).fromStart(partitions)) {
                bank.awaitOffsets(recordedExchange.acknowledgedEnds());
                for (TopicPartition partition : partitions) {
                    Wait.until(
                            "there was a position",
                            () -> bank.library().position(partition).isPresent());
                    saved.put(
                            partition,
                            bank.library().position(partition).orElseThrow().encode());
                }
            }

            publisher.restart();
            assertThat(Wait.on(publisher.library().nextSequence(partitions.getFirst())))
                    .isEqualTo(1);
            publisher.publishToEach(partitions);

            // The app dies not knowing which of these were logged, so its next life sends them all again.
            for (int life = 0; life < 5; life++) {
                var inDoubt = publisher.sendToEach(partitions);
                Wait.pass(Duration.ofMillis(3L * life));
                publisher.restart();
                Wait.onAll(inDoubt.stream()
                        .map(sent -> publisher.resend(sent).receipt())
                        .toList());
            }
            publisher.publishToEach(partitions);

            try (var bank = recordedExchange.subscriber(6, ClientOptions.DEFAULT)) {
                saved.forEach((partition, position) -> bank.seek(partition, Position.decode(position), 1));
                bank.awaitOffsets(recordedExchange.acknowledgedEnds());
            }
            recordedExchange.judge();
            assertThat(recordedExchange.acknowledgedEnds().values())
                    .as("each log's length")
                    .containsOnly(8L);
        }
    }

    private static void expectTheSameAnswers(
            RecordedPublisher publisher, List<Sent> originals, TopicPartition partition) {
        var again = Wait.onAll(
                originals.stream().map(sent -> publisher.resend(sent).receipt()).toList());
        for (int i = 0; i < originals.size(); i++) {
            assertThat(claimOf(again.get(i)))
                    .isEqualTo(claimOf(originals.get(i).receipt().join()));
        }

        ClientException conflict = publisher.refusalOf(partition, 1);
        assertThat(conflict.failure()).isEqualTo(Failure.SEQUENCE_CONFLICT);
        assertThat(conflict.evidence()).isPresent();
        assertThat(publisher.refusalOf(partition, 50).failure()).isEqualTo(Failure.SEQUENCE_GAP);
    }

    /** All that a receipt says. Which five members signed it depends on the member that was asked. */
    private static List<Object> claimOf(Receipt receipt) {
        return List.of(
                receipt.partitionId(),
                receipt.offset(),
                receipt.chainHash(),
                receipt.timeMillis(),
                receipt.publisher(),
                receipt.sequence(),
                HexFormat.of().formatHex(receipt.record()));
    }
}
