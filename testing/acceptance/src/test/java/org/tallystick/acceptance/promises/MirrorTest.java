package org.tallystick.acceptance.promises;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.cli.TallyProcess;
import org.tallystick.bench.broker.tallystick.BenchMirrors;
import org.tallystick.client.Publisher;
import org.tallystick.client.Subscriber;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.MemberChange;
import org.tallystick.client.model.MemberListener;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Start;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.cold.MinioServer;
import org.tallystick.cold.segment.SegmentName;
import org.tallystick.config.ClientProfile;
import org.tallystick.config.JsonFile;
import org.tallystick.config.KeyFile;
import org.tallystick.config.MirrorAddress;
import org.tallystick.faults.NodeInThisJvm;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.governance.Decision;
import org.tallystick.ledger.governance.SetRetention;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.roster.Address;
import org.tallystick.ledger.wire.QueryError;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;
import org.tallystick.node.NodeConfig;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.node.local.Founding;
import org.tallystick.node.local.FreePorts;
import org.tallystick.node.local.LocalColdStores;
import org.tallystick.node.local.LocalExchange;
import org.tallystick.transport.Connection;
import org.tallystick.transport.ConnectionHandler;
import org.tallystick.transport.LinkLimits;
import org.tallystick.transport.LocalIdentity;
import org.tallystick.transport.Transport;
import org.tallystick.transport.TransportException;

/** Real nodes, and {@code tally mirror} on member 0's cold history or on a copy. */
class MirrorTest {
    private static final int MESSAGES = 600;
    private static final int MESSAGE_BYTES = 20_000;
    private static final int PARTITIONS = 3;
    private static final TopicPartition FIRST = new TopicPartition("trade", 0);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    private final Address address = FreePorts.next();
    private final Address http = FreePorts.next();
    private MirrorAddress name = new MirrorAddress(address, "customs", "mirror");
    private final List<String> failures = new CopyOnWriteArrayList<>();

    @Test
    void aMirrorServesTheBacklogWithinEachAppsRightsAndADamagedOrDeadOneCostsOnlyTime() throws Exception {
        ExchangeFolder files = Founding.onLoopback(folder, 4);
        LocalColdStores.addTo(files, Map.of("uploadSeconds", 1, "segmentKib", 256));
        Path store = LocalColdStores.folderOf(files, 0, 0);
        files.issue(0, "mirror").write(folder.resolve("mirror.profile"), files.rosterFile());
        configure(store);
        tally("mirror mirror.json").finish().failedSaying("holds no history of customs");

        try (var nodes = new LocalExchange(files, NodeInThisJvm::new)) {
            nodes.startAll();
            try (TallyClient app = TallyClient.connect(files.issue(0, "app"), ClientOptions.DEFAULT)) {
                Wait.on(app.createTopic("trade", PARTITIONS));
                publish(app, 0, MESSAGES, MESSAGE_BYTES);
            }
            long payloadBytes = (long) MESSAGES * MESSAGE_BYTES;
            Wait.until(
                    "it was uploaded",
                    () -> segmentsIn(store).stream()
                                    .mapToLong(file -> file.toFile().length())
                                    .sum()
                            > payloadBytes);

            configure(LocalColdStores.folderOf(files, 1, 0));
            tally("mirror mirror.json").finish().failedSaying("holds no history of customs");
            configure(store);
            try (var _ = tally("mirror mirror.json").awaitOutput("ready: name it in profiles as " + name)) {
                tally("mirror mirror.json").finish().failedSaying("cannot listen on " + address);
                tally("credential issue reader --authority " + files.authorityFile(0) + " --roster "
                                + files.rosterFile() + " --mirror " + name)
                        .finish()
                        .succeeded();
                ClientProfile reader = ClientProfile.read(folder.resolve("reader.profile"));

                assertReadsAll(reader);
                assertThat(failures).isEmpty();
                Wait.until("the metrics were served", () -> sentBytes() > 0.9 * payloadBytes);
                assertThat(answerTo(reader))
                        .isInstanceOfSatisfying(
                                ToClient.Fetched.class,
                                fetched -> assertThat(fetched.range()).isNotNull());
                ClientProfile rival = files.issue(1, "rival");
                assertThat(answerTo(rival)).isEqualTo(new ToClient.Failed(7, 1, QueryError.FORBIDDEN));

                voidCredentialsOf(files, 1);
                Wait.until("the change of the roster held", () -> isRefusedAsVoid(rival));
                assertGuestsNeedAGrantAndExpire(files);
                assertReadsAll(reader);
                assertThat(failures).isEmpty();

                assertReadsAll(reader.withMirrors(List.of(new MirrorAddress(address, "customs", "another"))));
                assertThat(failures).singleElement().asString().contains("answered instead of");

                for (Path segment : segmentsIn(store)) {
                    byte[] bytes = Files.readAllBytes(segment);
                    bytes[bytes.length / 2] ^= 1;
                    Files.write(segment, bytes);
                }
                assertReadsAll(reader);
                assertThat(failures).singleElement().asString().contains("damaged or forged");

                tally("credential revoke reader --profile mirror.profile --authority " + files.authorityFile(0))
                        .finish()
                        .succeeded();
                Wait.until("the revocation held", () -> answerTo(reader) instanceof ToClient.Failed);
            }
            assertReadsAll(files.issue(0, "later").withMirrors(List.of(name)));
            assertThat(failures).singleElement().asString().contains("cannot connect");
        }
    }

    @Test
    void aMirrorServesABucketInMinio() throws Exception {
        ExchangeFolder files = Founding.onLoopback(folder, 4);
        files.issue(0, "mirror").write(folder.resolve("mirror.profile"), files.rosterFile());
        try (var minio = new MinioServer(folder.resolve("minio"));
                var nodes = new LocalExchange(files, NodeInThisJvm::new)) {
            Path keys = folder.resolve("bucket.json");
            writeBucketKeys(keys, MinioServer.SECRET);
            var bucket = Map.of(
                    "endpoint",
                    minio.endpoint.toString(),
                    "region",
                    MinioServer.REGION,
                    "bucket",
                    MinioServer.BUCKET,
                    "credentials",
                    keys.toString());
            var cold = new HashMap<String, Object>(Map.of("uploadSeconds", 1, "segmentKib", 256));
            cold.putAll(bucket);
            LocalColdStores.addTo(files, cold);
            nodes.startAll();
            try (TallyClient app = TallyClient.connect(files.issue(0, "app"), ClientOptions.DEFAULT)) {
                Wait.on(app.createTopic("trade", PARTITIONS));
                publish(app, 0, MESSAGES, MESSAGE_BYTES);
            }
            long payloadBytes = (long) MESSAGES * MESSAGE_BYTES;
            Address nodeHttp =
                    Objects.requireNonNull(NodeConfig.read(files.configFile(0)).httpListen());
            Wait.until("it was uploaded", () -> counterAt(nodeHttp, "cold_uploaded_bytes") > payloadBytes);

            writeBucketKeys(folder.resolve("wrong.json"), "another secret");
            configure(config -> {
                bucket.forEach(config.putObject("cold")::put);
                config.withObjectProperty("cold").put("credentials", "wrong.json");
            });
            tally("mirror mirror.json").finish().failedSaying(MinioServer.BUCKET);

            configure(config -> bucket.forEach(config.putObject("cold")::put));
            try (var _ = tally("mirror mirror.json").awaitOutput("ready")) {
                assertReadsAll(files.issue(0, "reader").withMirrors(List.of(name)));
                assertThat(failures).isEmpty();
                Wait.until("the metrics were served", () -> sentBytes() > 0.9 * payloadBytes);
                assertThat(deliveredByTheMembers(files)).isLessThan(payloadBytes / 10);

                assertReadsAll(files.issue(0, "without"));
                Wait.until("the members' metrics showed all of it", () -> deliveredByTheMembers(files) > payloadBytes);
            }
        }
    }

    @Test
    void aMirrorOfColdHistoryServesNothingThatHasExpiredBySizeOrByAge() throws Exception {
        ExchangeFolder files = Founding.onLoopback(folder, 4);
        LocalColdStores.addTo(files, Map.of("uploadSeconds", 1, "segmentKib", 256));
        Path store = LocalColdStores.folderOf(files, 0, 0);
        files.issue(0, "mirror").write(folder.resolve("mirror.profile"), files.rosterFile());
        configure(store);
        ClientProfile reader = files.issue(0, "reader");
        var nothing = new ToClient.Fetched(7, 1, null);
        try (var nodes = new LocalExchange(files, NodeInThisJvm::new);
                TallyClient app = TallyClient.connect(files.issue(0, "app"), ClientOptions.DEFAULT)) {
            nodes.startAll();
            Wait.on(app.createTopic("trade", PARTITIONS));
            publish(app, 0, PARTITIONS, Limits.MIB / 2);
            Wait.until("something was uploaded", () -> !segmentsIn(store).isEmpty());
            try (var _ = tally("mirror mirror.json").awaitOutput("ready")) {
                Wait.until("it served the first batch", () -> holdsARange(answerTo(reader)));

                setRetention(app, files, new Retention(Retention.DEFAULT.millis(), Limits.MIB));
                Wait.until(
                        "it refused what may go by size", () -> answerTo(reader).equals(nothing));
                setRetention(app, files, new Retention(Retention.DEFAULT.millis(), Limits.MIB, 3_600_000));
                Wait.until("it served what is within the least age", () -> holdsARange(answerTo(reader)));
                setRetention(app, files, new Retention(1000, Retention.UNLIMITED));
                Wait.until("the members dropped it", () -> startOf(app).nextOffset() > 0);

                Wait.until("it refused what is too old", () -> answerTo(reader).equals(nothing));
                assertThat(segmentsIn(store))
                        .anyMatch(file -> String.valueOf(file.getParent()).endsWith("00000001")
                                && SegmentName.parse(1, String.valueOf(file.getFileName()))
                                        .orElseThrow()
                                        .holds(1));
            }
        }
    }

    private static ChainHead startOf(TallyClient app) {
        return Wait.on(app.spanOfOffsets(FIRST)).start().batch();
    }

    private static boolean holdsARange(ToClient answer) {
        return answer instanceof ToClient.Fetched fetched && fetched.range() != null;
    }

    private static void writeBucketKeys(Path file, String secret) throws IOException {
        JsonFile.write(
                file, JsonFile.newObject().put("accessKey", MinioServer.USER).put("secretKey", secret));
        KeyFile.makePrivate(file);
    }

    @Test
    void aMirrorServesAFollowedCopyOfWhatHasExpired() throws Exception {
        ExchangeFolder files = Founding.onLoopback(folder, 4);
        files.issue(1, "mirror").write(folder.resolve("mirror.profile"), files.rosterFile());
        name = new MirrorAddress(address, "north-port", "mirror");
        configure(config -> config.putArray("copies").add("copy"));
        try (var nodes = new LocalExchange(files, NodeInThisJvm::new);
                TallyClient app = TallyClient.connect(files.issue(0, "app"), ClientOptions.DEFAULT)) {
            nodes.startAll();
            Wait.on(app.createTopic("trade", PARTITIONS));
            tally("mirror mirror.json").finish().failedSaying("copy holds no period");

            publish(app, 0, MESSAGES / 2 - PARTITIONS, MESSAGE_BYTES);
            // A checkpoint is due after each mebibyte.
            publish(app, MESSAGES / 2 - PARTITIONS, MESSAGES / 2, Limits.MIB);
            follow(MESSAGES / 2);
            carryOver(() -> {});
            try (var _ = tally("mirror mirror.json").awaitOutput("ready")) {
                // A checkpoint between two periods has no message, and yet a subscriber cannot go on without it.
                Wait.until(
                        "a checkpoint followed",
                        () -> Wait.on(app.span(FIRST)).end().batch().timeMillis()
                                > Wait.on(app.receiptAt(FIRST, MESSAGES / 2 / PARTITIONS - 1))
                                        .orElseThrow()
                                        .timeMillis());
                publish(app, MESSAGES / 2, MESSAGES, MESSAGE_BYTES);
                follow(MESSAGES / 2);
                carryOver(() -> letTheMirrorLook(files.issue(0, "early")));
                tally("verify copy --roster roster.json").finish().succeeded();
                setRetention(app, files, new Retention(1000, Retention.UNLIMITED));
                Wait.until(
                        "all had expired",
                        () -> IntStream.range(0, PARTITIONS)
                                .allMatch(index -> Wait.on(app.spanOfOffsets(new TopicPartition("trade", index)))
                                                .start()
                                                .nextOffset()
                                        == MESSAGES / PARTITIONS));

                assertReadsAll(files.issue(0, "reader").withMirrors(List.of(name)));
                assertThat(failures).isEmpty();
                assertThat(answerTo(files.issue(1, "rival")))
                        .isEqualTo(new ToClient.Failed(7, 1, QueryError.FORBIDDEN));
            }
        }
    }

    private static void setRetention(TallyClient app, ExchangeFolder files, Retention retention) {
        Decision decision =
                Wait.on(app.governance().propose(files.authority(0), "", new SetRetention("trade", retention)));
        for (int member : List.of(1, 2)) {
            Wait.on(app.governance()
                    .vote(files.authority(member), decision.motion().digest(), true));
        }
    }

    /** Runs a follower until it has written so many messages. */
    private void follow(int messages) {
        try (var follower = tally("export trade --follow --every 0.2 --out followed --profile client.profile")) {
            follower.awaitOutput("with " + messages + " messages");
        }
    }

    /** As rsync may: a period's folder and its proof come first, and the mirror has to look before the rest is there. */
    private void carryOver(Runnable meanwhile) throws IOException {
        List<Path> files;
        try (Stream<Path> all = Files.walk(folder.resolve("followed"))) {
            files = all.map(folder.resolve("followed")::relativize)
                    .filter(file -> file.getNameCount() == 2 && file.toString().startsWith("until-"))
                    .filter(file -> !Files.exists(folder.resolve("copy").resolve(file)))
                    .toList();
        }
        for (boolean isProof : List.of(true, false)) {
            for (Path file : files) {
                if (file.endsWith("whole.period") == isProof) {
                    Path target = folder.resolve("copy").resolve(file);
                    Files.createDirectories(target.getParent());
                    Files.copy(folder.resolve("followed").resolve(file), target);
                }
            }
            if (isProof) {
                meanwhile.run();
            }
        }
    }

    /** It looks for new periods at most once a second, and only when it lacks a batch. */
    private void letTheMirrorLook(ClientProfile app) {
        long untilNanos = System.nanoTime() + Duration.ofMillis(1100).toNanos();
        Wait.until("a second had passed", () -> System.nanoTime() > untilNanos);
        assertThat(answerTo(app, 1L << 40)).isEqualTo(new ToClient.Fetched(7, 1, null));
    }

    /** Each is a batch of its own. */
    private static void publish(TallyClient app, int from, int to, int bytes) {
        try (Publisher publisher = app.newPublisher(PublisherOptions.DEFAULT)) {
            for (int first = from; first < to; first += PARTITIONS) {
                Wait.onAll(IntStream.range(first, first + PARTITIONS)
                        .mapToObj(i -> publisher.send(OutgoingMessage.of(
                                        "trade",
                                        ByteBuffer.allocate(bytes).putInt(i).array())
                                .withPartition(i % PARTITIONS)))
                        .toList());
            }
        }
    }

    private void assertGuestsNeedAGrantAndExpire(ExchangeFolder files) {
        SigningKey authority = KeyFile.readAuthority(files.authorityFile(0));
        ClientProfile guest = ClientProfile.issueToGuest(files.roster(), 0, authority, "guest", 1L << 50);
        var forbidden = new ToClient.Failed(7, 1, QueryError.FORBIDDEN);
        assertThat(answerTo(guest)).isEqualTo(forbidden);
        tally("grant customs/guest --read trade --profile mirror.profile --authority " + files.authorityFile(0))
                .finish()
                .succeeded();
        Wait.until("the grant held", () -> answerTo(guest) instanceof ToClient.Fetched);
        assertThat(answerTo(ClientProfile.issueToGuest(files.roster(), 0, authority, "guest", 1)))
                .isEqualTo(forbidden);
    }

    private void voidCredentialsOf(ExchangeFolder files, int member) {
        String as = " --profile mirror.profile --authority ";
        tally("keys authority --out second.key").finish().succeeded();
        tally("propose authority second.key --void-credentials" + as + files.authorityFile(member))
                .finish()
                .succeeded();
        for (int other : List.of(2, 3)) {
            tally("proposal approve 1" + as + files.authorityFile(other))
                    .finish()
                    .succeeded();
        }
        tally("roster enact 1" + as + files.authorityFile(0)).finish().succeeded();
    }

    private boolean isRefusedAsVoid(ClientProfile app) {
        Throwable refusal = catchThrowable(() -> answerTo(app));
        return refusal != null && String.valueOf(refusal.getMessage()).contains("is void");
    }

    private void configure(Path store) {
        configure(config -> config.putObject("cold").put("folder", store.toString()));
    }

    private void configure(Consumer<ObjectNode> source) {
        ObjectNode config = JsonFile.newObject()
                .put("profile", "mirror.profile")
                .put("listen", address.toString())
                .put("httpListen", http.toString());
        source.accept(config);
        JsonFile.write(folder.resolve("mirror.json"), config);
    }

    private void assertReadsAll(ClientProfile profile) {
        failures.clear();
        var listener = new MemberListener() {
            @Override
            public void onLeft(MemberChange change) {}

            @Override
            public void onMirrorFailed(String why) {
                failures.add(why);
            }
        };
        try (TallyClient client = TallyClient.connect(profile, ClientOptions.DEFAULT.withListener(listener))) {
            Subscriber subscriber = client.newSubscriber();
            Wait.on(subscriber.subscribe("trade", Start.beginning()));
            var read = new ArrayList<Message>();
            Wait.until("all was read", () -> {
                List<Message> some;
                do {
                    some = subscriber.poll(Duration.ofMillis(50));
                } while (read.addAll(some));
                return read.size() >= MESSAGES;
            });
            assertThat(read)
                    .map(message -> ByteBuffer.wrap(Objects.requireNonNull(message.value()))
                            .getInt())
                    .containsExactlyInAnyOrderElementsOf(
                            IntStream.range(0, MESSAGES).boxed().toList());
        }
    }

    /** The first answer to a request that no library has thought better of. */
    private ToClient answerTo(ClientProfile app) {
        return answerTo(app, 0);
    }

    private ToClient answerTo(ClientProfile app, long afterHeight) {
        var answer = new CompletableFuture<ToClient>();
        try (var transport = new Transport("asking", 1)) {
            transport.connect(
                    transport.nextLoop(), LocalIdentity.of(app), name, LinkLimits.CLIENT, new ConnectionHandler() {
                        @Override
                        public void onFrame(Connection connection, ByteBuffer payload) {
                            ToClient message = ByteReader.decode(payload, ToClient::read);
                            if (message instanceof ToClient.StandingIs) {
                                connection.send(new ToNode.Fetch(7, 1, afterHeight, afterHeight, 1));
                            } else {
                                answer.complete(message);
                            }
                        }

                        @Override
                        public void onClose(Connection connection, TransportException cause) {
                            answer.completeExceptionally(cause);
                        }
                    });
            return Wait.on(answer);
        }
    }

    private long sentBytes() {
        return BenchMirrors.counterAt(http, "mirror_sent_bytes").orElse(0);
    }

    /** Unlike their count of backlogs, this does not depend on how old the batches are. A node that does not answer fails the test. */
    private static long deliveredByTheMembers(ExchangeFolder files) {
        return IntStream.range(0, files.nodeCount())
                .mapToObj(member -> NodeConfig.read(files.configFile(member)).httpListen())
                .mapToLong(node ->
                        BenchMirrors.counterAt(node, "clients_delivered_bytes").orElseThrow())
                .sum();
    }

    private static long counterAt(Address node, String name) {
        return BenchMirrors.counterAt(node, name).orElse(0);
    }

    private static List<Path> segmentsIn(Path store) {
        try (Stream<Path> all = Files.walk(store)) {
            return all.filter(file -> SegmentName.parse(1, String.valueOf(file.getFileName()))
                            .isPresent())
                    .toList();
        } catch (IOException | UncheckedIOException renamedMeanwhile) {
            return List.of();
        }
    }

    private TallyProcess tally(String arguments) {
        return TallyProcess.launcher(folder, Map.of(), arguments);
    }
}
