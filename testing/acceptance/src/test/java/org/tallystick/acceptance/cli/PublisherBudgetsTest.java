package org.tallystick.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.cli.TallyProcess.Result;
import org.tallystick.client.Publisher;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.node.local.LocalExchange;

/** Four real nodes, and a topic in which each member's apps may have 6 publisher IDs, and one app 3. */
@Tag("split")
class PublisherBudgetsTest {
    private static final String TOPIC = "payments";
    private static final int CUSTOMS = 0;

    private final Path folder;
    private final LocalExchange exchange;

    PublisherBudgetsTest(@TempDir Path folder) throws IOException {
        this.folder = folder;
        exchange = LocalExchange.start(folder.resolve("exchange"), 4);
    }

    @AfterEach
    void stop() {
        try (exchange) {
            assertThat(exchange.unexpectedExits()).isEmpty();
        }
    }

    @Test
    void aJobsIdsComeBackByThemselvesEvenInAnIdlePartitionAndAcrossARestart() throws InterruptedException {
        createTopic();
        try (TallyClient job = connect("job")) {
            // As a job would every minute, but with lives that a test can wait for.
            PublisherOptions first = brief(0);
            Receipt original = publish(job, first, "run 0");
            publish(job, brief(1), "run 1");
            publish(job, brief(2), "run 2");
            assertThatThrownBy(() -> publish(job, brief(3), "run 3")).hasMessageContaining("within 2 minutes");
            awaitFullestPercent(50);

            exchange.killAll();
            exchange.startAll();
            awaitFullestPercent(50);
            awaitFullestPercent(0);

            Publisher replay = job.newPublisher(first);
            assertThat(replay.send(OutgoingMessage.ofText(TOPIC, "run 0")
                                    .withPartition(0)
                                    .withSequence(0))
                            .join()
                            .offset())
                    .isEqualTo(original.offset());
            assertThatThrownBy(() ->
                            replay.send(OutgoingMessage.ofText(TOPIC, "late")).join())
                    .hasMessageContaining("expired before the message was logged");
            assertThat(publish(job, brief(4), "run 4").offset()).isEqualTo(3);

            start("publish " + TOPIC).type("from the command line\n").finish().succeeded();
            PublisherId id = job.receiptAt(new TopicPartition(TOPIC, 0), 4)
                    .join()
                    .orElseThrow()
                    .publisher();
            assertThat(Instant.ofEpochMilli(id.expiresAtMillis()))
                    .isBetween(Instant.now(), Instant.now().plus(PublisherOptions.DEFAULT_ID_LIFE));
        }
    }

    @Test
    void aStolenAppLocksOutNobodyElseAndItsMemberGetsItsIdsBack() throws InterruptedException {
        createTopic();
        try (TallyClient stolen = connect("widget");
                TallyClient desk = connect("desk");
                TallyClient third = connect("third")) {
            for (int instance = 0; instance < 3; instance++) {
                publish(stolen, PublisherOptions.DEFAULT.withInstance(instance), "junk");
            }
            assertThatThrownBy(() -> publish(stolen, PublisherOptions.DEFAULT.withInstance(3), "junk"))
                    .hasMessageContaining("budget of publisher IDs");
            List<Publisher> twins =
                    List.of(desk.newPublisher(PublisherOptions.DEFAULT), desk.newPublisher(PublisherOptions.DEFAULT));
            for (int turn = 0; turn < 4; turn++) {
                twins.get(turn % 2)
                        .send(OutgoingMessage.ofText(TOPIC, "payment"))
                        .join();
            }
            publish(desk, PublisherOptions.DEFAULT.withInstance(7), "named");
            assertThatThrownBy(() -> publish(third, PublisherOptions.DEFAULT, "no room"))
                    .hasMessageContaining("budget");
            awaitFullestPercent(100);

            tally("credential revoke widget" + as(CUSTOMS)).succeeded();
            awaitFullestPercent(50);
            tally("propose retire-publishers desk 0 9999999999" + as(CUSTOMS)).failedSaying("saved positions");
            tally("propose retire-publishers desk 7" + as(CUSTOMS)).succeeded();
            awaitFullestPercent(33);
            exchange.killAll();
            exchange.startAll();

            assertThat(publish(third, PublisherOptions.DEFAULT, "room again").offset())
                    .isEqualTo(8);
            assertThatThrownBy(() -> publish(desk, PublisherOptions.DEFAULT.withInstance(7), "named"))
                    .hasMessageContaining("has been retired");
        }
    }

    private void createTopic() {
        tally("topic create " + TOPIC + " --partitions 1").succeeded();
        String number = tally("propose publisher-budget " + TOPIC + " 6" + as(1))
                .succeeded()
                .out()
                .split(" ", -1)[1];
        tally("proposal approve " + number + as(2)).succeeded();
        assertThat(tally("proposal approve " + number + as(3)).succeeded().out())
                .contains("enacted");
    }

    private static PublisherOptions brief(int instance) {
        return PublisherOptions.DEFAULT.withId(instance, System.currentTimeMillis() + 20_000);
    }

    private static Receipt publish(TallyClient client, PublisherOptions options, String text) {
        try (Publisher publisher = client.newPublisher(options)) {
            return publisher
                    .send(OutgoingMessage.ofText(TOPIC, text))
                    .orTimeout(2, TimeUnit.MINUTES)
                    .join();
        }
    }

    /** The governance log's few rows are less than one percent of its budget. */
    private void awaitFullestPercent(long percent) throws InterruptedException {
        Instant deadline = Instant.now().plus(Duration.ofMinutes(4));
        while (!Objects.equals(fullestPercent(), List.of(percent))) {
            assertThat(Instant.now()).as("the gauge is %s", fullestPercent()).isBefore(deadline);
            Thread.sleep(500);
        }
    }

    private List<Long> fullestPercent() {
        return exchange.status(0, false).stream()
                .map(status -> status.counters().get("shares.publisher-ids.fullest-percent." + CUSTOMS))
                .toList();
    }

    private TallyClient connect(String app) {
        return TallyClient.connect(exchange.folder().issue(CUSTOMS, app), ClientOptions.DEFAULT);
    }

    private String as(int member) {
        return " --authority " + exchange.folder().authorityFile(member);
    }

    private TallyProcess start(String arguments) {
        return TallyProcess.tally(folder, Map.of("TALLY_PROFILE", "exchange/client.profile"), arguments);
    }

    private Result tally(String arguments) {
        return start(arguments).finish();
    }
}
