package org.tallystick.acceptance.promises;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.faults.control.Fault;

/** P5: without a quorum nothing is acknowledged, and what was committed stays readable. */
class QuorumTest {

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @Test
    void twoDownWorksAndThreeDownRefusesWhileReadsGoOn() throws Exception {
        try (var recordedExchange = RecordedExchange.ofSeven(folder)) {
            var partitions = recordedExchange.createTopic("releases", 14);
            var patient = recordedExchange.publisherAt(6);
            var hasty = recordedExchange.publisher(
                    recordedExchange.newApp(5),
                    ClientOptions.DEFAULT,
                    PublisherOptions.DEFAULT.withDeliveryTimeout(Wait.REFUSAL_WATCH));
            RecordedExchange.Episode twoDown;
            try (var load = Load.start(recordedExchange, partitions)) {
                load.awaitProgress();
                twoDown = recordedExchange.begin(Fault.CRASH, 0, 1);
                load.awaitProgress();
            }
            recordedExchange.awaitAnswers();
            var committed = recordedExchange.acknowledgedEnds();
            IntStream.rangeClosed(2, 6).forEach(member -> readAlone(recordedExchange, member, partitions, committed));

            recordedExchange.during(recordedExchange.begin(Fault.CRASH, 2), () -> {
                var waiting = patient.sendToEach(partitions);
                var timedOut = hasty.send(partitions.getFirst());
                recordedExchange.recorder.abandoned(timedOut.message());
                assertThat(Wait.onFailure(timedOut.receipt()).failure())
                        .isIn(Failure.TIMED_OUT, Failure.OUTCOME_UNKNOWN);
                IntStream.rangeClosed(3, 6)
                        .forEach(member -> readAlone(recordedExchange, member, partitions, committed));

                recordedExchange.during(recordedExchange.begin(Fault.CRASH, 3, 4, 5), () -> {
                    // This app's own member is down, so it has to find the last one by itself.
                    try (var reader = recordedExchange
                            .subscriber(0, ClientOptions.DEFAULT)
                            .fromStart(partitions)) {
                        reader.awaitOffsets(committed);
                        assertThat(reader.notMarkedStale).hasValue(0);
                    }
                });
                assertThat(waiting).noneMatch(sent -> sent.receipt().isDone());
            });

            // Five are enough again, without the first two.
            patient.publishToEach(partitions);
            twoDown.close();
            recordedExchange.judge();
        }
    }

    @Test
    void neitherSideOfAFourToThreeSplitAcknowledges() throws Exception {
        try (var recordedExchange = RecordedExchange.ofSeven(folder)) {
            var partitions = recordedExchange.createTopic("releases", 14);
            var onEachSide = List.of(recordedExchange.publisherAt(0), recordedExchange.publisherAt(6));
            try (var load = Load.start(recordedExchange, partitions)) {
                load.awaitProgress();
                recordedExchange.during(recordedExchange.begin(Fault.ISOLATE, 0, 1, 2), () -> {
                    var waiting = onEachSide.stream()
                            .flatMap(publisher -> publisher.sendToEach(partitions).stream())
                            .toList();
                    Wait.pass(Wait.REFUSAL_WATCH);
                    assertThat(waiting).noneMatch(sent -> sent.receipt().isDone());
                });
                load.awaitProgress();
                recordedExchange.during(recordedExchange.begin(Fault.ISOLATE, 3, 4), load::awaitProgress);
                recordedExchange.during(recordedExchange.begin(Fault.PAUSE, 5, 6), load::awaitProgress);

                int redials = redialsOfTheLastMember(recordedExchange);
                recordedExchange.during(
                        recordedExchange.begin(Fault.ISOLATE, 6),
                        () -> Wait.until(
                                "its silent connections were dialled anew",
                                () -> redialsOfTheLastMember(recordedExchange) > redials));
                load.awaitProgress();
            }
            recordedExchange.judge();
        }
    }

    private static int redialsOfTheLastMember(RecordedExchange recordedExchange) {
        String line =
                "Lost the connection to " + recordedExchange.exchange.roster().memberName(6) + ": closed by this end";
        return (int) recordedExchange
                .exchange
                .local()
                .node(5)
                .log()
                .lines()
                .filter(said -> said.contains(line))
                .count();
    }

    private static void readAlone(
            RecordedExchange recordedExchange,
            int member,
            List<TopicPartition> partitions,
            Map<TopicPartition, Long> ends) {
        try (var reader = recordedExchange
                .subscriber(member, ClientOptions.DEFAULT.withOnlyMember(member))
                .fromStart(partitions)) {
            reader.awaitOffsets(ends);
        }
    }
}
