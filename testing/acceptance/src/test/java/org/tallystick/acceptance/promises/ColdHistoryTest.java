package org.tallystick.acceptance.promises;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.cli.TallyProcess;
import org.tallystick.client.Publisher;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.Start;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.faults.control.Fault;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.wire.NodeStatus;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.node.doctor.Doctor;
import org.tallystick.node.doctor.Finding;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.node.local.Founding;
import org.tallystick.node.local.FreePorts;
import org.tallystick.node.local.LocalColdStores;
import org.tallystick.node.local.LocalExchange;

/** Real nodes whose old history lies in folders of their own, while disks and those folders fail. */
@Tag("split")
class ColdHistoryTest {
    private static final Map<String, Integer> PROMPTLY =
            Map.of("keepSeconds", 1, "uploadSeconds", 2, "auditSeconds", 4, "segmentKib", 2048);
    private static final int REBUILDER = 3;
    private static final int LIAR = 5;
    private static final int ARCHIVE_MIB = 40;
    private static final int MESSAGE_BYTES = 250_000;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @Test
    void aLostDiskIsTakenUpFromColdHistoryAndALostStoreIsRefilledPastALiar() throws Exception {
        try (var trial = RecordedExchange.ofSeven(folder)) {
            LocalExchange nodes = trial.exchange.local();
            LocalColdStores.addTo(nodes.folder(), PROMPTLY);
            trial.begin(Fault.CRASH, 0, 1, 2, 3, 4, 5, 6).close();
            IntStream.range(0, 7).forEach(trial::awaitCurrent);
            trial.keepMessagesFor(Duration.ofMinutes(5));
            TopicPartition archive = trial.createTopic("archive", 1).getFirst();
            var archivist = trial.publisherAt(0);
            RecordedPublisher.Sent first = archivist.send(archive);
            for (int i = 0; i < ARCHIVE_MIB; i++) {
                Wait.on(archivist
                        .send(archive, OutgoingMessage.of("archive", archivist.randomBytes(Limits.MIB)))
                        .receipt());
            }
            Path cold = LocalColdStores.folderOf(nodes.folder(), REBUILDER, 0);

            try (var load = Load.start(trial, trial.createTopic("releases", 7))) {
                String resumePoint = "%08x/resume".formatted(trial.idOf(archive));
                Wait.until(
                        "it had a resume point",
                        () -> filesIn(cold).stream()
                                .anyMatch(
                                        file -> file.endsWith(resumePoint) && messagesBefore(file) == 1 + ARCHIVE_MIB));
                trial.during(trial.begin(Fault.TAMPER, LIAR), () -> {
                    trial.during(trial.begin(Fault.WIPE, REBUILDER), load::awaitProgress);
                    assertThat(counter(awaitVoting(nodes), "rebuild.bytes-fetched"))
                            .isLessThan(ARCHIVE_MIB / 4 * (long) Limits.MIB);

                    filesIn(cold).forEach(file -> file.toFile().delete());
                    nodes.await(
                            REBUILDER,
                            "refilled",
                            status -> counter(status, "cold.faults") > 0
                                    && counter(status, "cold.released-bytes") >= (long) ARCHIVE_MIB * Limits.MIB
                                    && counter(status, "scrub.damage-waiting") == 0);
                });
                archivist.resend(first);
                load.awaitProgress();
            }
            long rounds = counter(awaitVoting(nodes), "cold.audit-rounds");
            nodes.await(
                    REBUILDER,
                    "whole",
                    status -> counter(status, "cold.audit-rounds") >= rounds + 2
                            && counter(status, "scrub.damage-waiting") == 0);
            trial.judge();
        }
    }

    @Test
    void moreIsKeptThanTheDisksHoldAndStoresThatStayDownEndInRefusedPublishes() throws Exception {
        ExchangeFolder files = Founding.onLoopback(folder, 4);
        LocalColdStores.addTo(files, PROMPTLY);
        try (var nodes = new LocalExchange(files, SmallDisks.launch())) {
            nodes.startAll();
            int sent = 0;
            try (TallyClient app = TallyClient.connect(files.issue(0, "app"), ClientOptions.DEFAULT)) {
                // The limit by size is never reached. It brings a checkpoint for every 25 MiB.
                Wait.on(app.createTopic(
                        "bulk", 1, new Retention(Retention.UNLIMITED, 400L * Limits.MIB, 3_600_000), Access.OPEN));
                Publisher publisher = app.newPublisher(
                        PublisherOptions.DEFAULT.withInstance(1).withDeliveryTimeout(null));
                while (sent < 120 * Limits.MIB / MESSAGE_BYTES) {
                    Wait.on(publisher.send(numbered(sent++)));
                }

                renameStores(files, "cold", "unmounted");
                while (true) {
                    CompletableFuture<Receipt> receipt = publisher.send(numbered(sent++));
                    Wait.until("it was acknowledged or refused", () -> receipt.isDone() || refusing(nodes) > 1);
                    if (refusing(nodes) > 1) {
                        break;
                    }
                    assertThat(sent).isLessThan(300 * Limits.MIB / MESSAGE_BYTES);
                }
                assertThat(nodes.node(0).log()).contains("Cold history is out of order");
                assertThat(Doctor.examine(files.configFile(0), null))
                        .anyMatch(finding -> finding.verdict() == Finding.Verdict.PROBLEM
                                && finding.text().contains("not mounted"));

                renameStores(files, "unmounted", "cold");
                Wait.on(publisher.send(numbered(sent++)));
            }
            for (int member = 0; member < 4; member++) {
                assertThat(readAlone(files, member, sent))
                        .isEqualTo(IntStream.range(0, sent).boxed().toList());
            }
            assertThatProofsAndKafkaReachColdHistory(nodes);
            assertThat(nodes.unexpectedExits()).isEmpty();
        }
        String audit = "audit " + files.dataFolder(0) + " --roster " + files.rosterFile();
        tally(audit).finish().failedSaying("NOT SOUND");
        tally(audit + " --node " + files.configFile(0)).finish().succeeded();
    }

    /** More has been logged since these offsets than a disk holds. */
    private void assertThatProofsAndKafkaReachColdHistory(LocalExchange nodes) throws IOException {
        ExchangeFolder files = nodes.folder();
        Path profile = folder.resolve("auditor.profile");
        files.issue(0, "auditor").write(profile, files.rosterFile());
        try (TallyClient app = TallyClient.connect(profile, ClientOptions.DEFAULT)) {
            Receipt receipt =
                    Wait.on(app.receiptAt(new TopicPartition("bulk", 0), 7)).orElseThrow();
            assertThat(Wait.on(app.anchor(receipt)).offset()).isEqualTo(7);
        }

        tally("export bulk --from 20 --to 29 --allow-extra 100 --out old.export --profile " + profile)
                .finish()
                .succeeded();
        tally("audit old.export --roster " + files.rosterFile()).finish().succeeded();

        int port = FreePorts.next().port();
        try (var _ = tally("gateway --common-topics * --port " + port + " --profile " + profile)
                        .awaitOutput("ready:");
                var consumer = new KafkaConsumer<>(
                        Map.<String, Object>of("bootstrap.servers", "127.0.0.1:" + port),
                        new ByteArrayDeserializer(),
                        new ByteArrayDeserializer())) {
            var bulk = new org.apache.kafka.common.TopicPartition("bulk", 0);
            consumer.assign(List.of(bulk));
            consumer.seek(bulk, 40);
            var numbers = new ArrayList<Integer>();
            Wait.until("the consumer had ten records", () -> {
                consumer.poll(Duration.ofMillis(50))
                        .forEach(record ->
                                numbers.add(ByteBuffer.wrap(record.value()).getInt()));
                return numbers.size() >= 10;
            });
            assertThat(numbers.subList(0, 10))
                    .isEqualTo(IntStream.range(40, 50).boxed().toList());
        }
    }

    private TallyProcess tally(String arguments) {
        return TallyProcess.tally(folder, Map.of(), arguments);
    }

    private static OutgoingMessage numbered(int number) {
        byte[] value = new byte[MESSAGE_BYTES];
        new Random(number).nextBytes(value);
        return OutgoingMessage.of("bulk", ByteBuffer.wrap(value).putInt(number).array());
    }

    private static List<Integer> readAlone(ExchangeFolder files, int member, int count) {
        List<Integer> numbers = Collections.synchronizedList(new ArrayList<>());
        try (TallyClient reader =
                TallyClient.connect(files.issue(member, "reader"), ClientOptions.DEFAULT.withOnlyMember(member))) {
            reader.newSubscriber(message -> numbers.add(ByteBuffer.wrap(Objects.requireNonNull(message.value()))
                            .getInt()))
                    .subscribe("bulk", Start.beginning());
            Wait.until("member " + member + " had served all", () -> numbers.size() >= count);
        }
        return numbers;
    }

    private static long refusing(LocalExchange nodes) {
        return IntStream.range(0, nodes.nodes().size())
                .mapToLong(node -> nodes.status(node, false)
                        .map(status -> counter(status, "disk.refusing"))
                        .orElse(0L))
                .sum();
    }

    private static void renameStores(ExchangeFolder files, String from, String to) throws IOException {
        for (int member = 0; member < files.size(); member++) {
            Files.move(
                    files.memberFolder(member).resolve(from),
                    files.memberFolder(member).resolve(to));
        }
    }

    private static long messagesBefore(Path resumePoint) {
        try {
            return ChainHead.read(new ByteReader(Files.readAllBytes(resumePoint)))
                    .nextOffset();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The node may be renaming files meanwhile, which {@link Files#walk} does not bear. */
    private static List<Path> filesIn(Path path) {
        String[] names = path.toFile().list();
        return names == null
                ? List.of(path)
                : Stream.of(names)
                        .flatMap(name -> filesIn(path.resolve(name)).stream())
                        .toList();
    }

    private static NodeStatus awaitVoting(LocalExchange nodes) {
        return nodes.await(
                REBUILDER, "a voter", status -> status.standing() == Standing.CURRENT && status.abstaining() == 0);
    }

    private static long counter(NodeStatus status, String name) {
        return Objects.requireNonNull(status.counters().get(name), name);
    }
}
