package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.IntStream;
import org.tallystick.acceptance.cli.TallyProcess;
import org.tallystick.client.model.Message;

/** Kafka Connect in distributed mode copies a file's lines through a topic into another file. */
final class ConnectRun {
    private static final String TOPIC = "customs.lines";

    private final ProgramStage stage;
    private final Path source;
    private final Path sink;

    ConnectRun(ProgramStage stage) throws IOException {
        this.stage = stage;
        this.source = Files.createFile(stage.rig.folder.resolve("source.txt"));
        this.sink = Files.createFile(stage.rig.folder.resolve("sink.txt"));
    }

    void run() throws Exception {
        int port = GatewayRig.freePort();
        List<TallyProcess> workers = List.of(startWorker(port), startWorker(GatewayRig.freePort()));
        workers.forEach(worker -> worker.awaitOutput("Finished starting connectors and tasks"));
        addConnector(port, "source", """
                {"connector.class": "FileStreamSource", "file": "%s", "topic": "%s",
                 "topic.creation.default.partitions": 1, "topic.creation.default.replication.factor": 3}""".formatted(source, TOPIC));
        IntStream.range(0, 200).forEach(this::append);
        stage.awaitLog(TOPIC, 200);
        addConnector(port, "sink", """
                {"connector.class": "FileStreamSink", "file": "%s", "topics": "%s"}""".formatted(sink, TOPIC));
        awaitCopied(200);

        stage.feedThroughFaults(200, 600, this::append);
        awaitCopied(600);

        // A new worker has only the compacted topics to tell it of the connectors, and how far the source has come.
        workers.forEach(TallyProcess::stop);
        IntStream.range(600, 700).forEach(this::append);
        startWorker(GatewayRig.freePort());
        awaitCopied(700);

        stage.feedThroughAnOutage(700, 1300, this::append);
        awaitCopied(1300);
    }

    private TallyProcess startWorker(int port) throws IOException {
        return stage.startJava(
                "kafka",
                "org.apache.kafka.connect.cli.ConnectDistributed",
                stage.write("worker-" + port + ".properties", """
                bootstrap.servers=%s
                listeners=http://127.0.0.1:%d
                group.id=connect
                config.storage.topic=customs.connect-configs
                offset.storage.topic=customs.connect-offsets
                status.storage.topic=customs.connect-status
                producer.enable.idempotence=true
                offset.flush.timeout.ms=2147483647
                task.shutdown.graceful.timeout.ms=2147483647
                key.converter=org.apache.kafka.connect.storage.StringConverter
                value.converter=org.apache.kafka.connect.storage.StringConverter
                plugin.discovery=service_load
                """.formatted(stage.gateways, port)));
    }

    /** A worker refuses while it starts or rebalances. */
    private static void addConnector(int port, String name, String settings) {
        var request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/connectors/" + name + "/config"))
                .header("Content-Type", "application/json")
                .PUT(HttpRequest.BodyPublishers.ofString(settings))
                .build();
        try (var http = HttpClient.newHttpClient()) {
            ProgramStage.await(
                    "Connect had taken the " + name,
                    () -> http.send(request, HttpResponse.BodyHandlers.discarding())
                                            .statusCode()
                                    / 100
                            == 2);
        }
    }

    private void append(int number) {
        try {
            Files.writeString(source, "message " + number + "\n", StandardOpenOption.APPEND);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A sink may be given records again after a rebalance, with any broker. */
    private void awaitCopied(int count) throws IOException {
        List<String> lines = GatewayRig.messages(0, count);
        ProgramStage.await(
                "the sink had " + count + " lines",
                () -> Files.readAllLines(sink).contains(lines.getLast()));
        assertThat(stage.rig.log(TOPIC)).map(Message::text).isEqualTo(lines);
        assertThat(Files.readAllLines(sink).stream().distinct()).isEqualTo(lines);
    }
}
