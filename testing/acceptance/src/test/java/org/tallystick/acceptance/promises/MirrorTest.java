package org.tallystick.acceptance.promises;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.cli.TallyProcess;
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
import org.tallystick.cold.segment.SegmentName;
import org.tallystick.config.ClientProfile;
import org.tallystick.config.JsonFile;
import org.tallystick.config.KeyFile;
import org.tallystick.config.MirrorAddress;
import org.tallystick.faults.NodeInThisJvm;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.roster.Address;
import org.tallystick.ledger.wire.QueryError;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;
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

/** Real nodes with cold history, and {@code tally mirror} on member 0's store. */
class MirrorTest {
    private static final int MESSAGES = 600;
    private static final int MESSAGE_BYTES = 20_000;
    private static final int PARTITIONS = 3;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    private final Address address = FreePorts.next();
    private final Address http = FreePorts.next();
    private final MirrorAddress name = new MirrorAddress(address, "customs", "mirror");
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
                Publisher publisher = app.newPublisher(PublisherOptions.DEFAULT);
                for (int i = 0; i < MESSAGES; i++) {
                    byte[] value = ByteBuffer.allocate(MESSAGE_BYTES).putInt(i).array();
                    Wait.on(publisher.send(OutgoingMessage.of("trade", value).withPartition(i % PARTITIONS)));
                }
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
                assertThat(failures).singleElement().asString().contains("damaged, forged or outdated");

                tally("credential revoke reader --profile mirror.profile --authority " + files.authorityFile(0))
                        .finish()
                        .succeeded();
                Wait.until("the revocation held", () -> answerTo(reader) instanceof ToClient.Failed);
            }
            assertReadsAll(files.issue(0, "later").withMirrors(List.of(name)));
            assertThat(failures).singleElement().asString().contains("cannot connect");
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
        ObjectNode config = JsonFile.newObject()
                .put("profile", "mirror.profile")
                .put("listen", address.toString())
                .put("httpListen", http.toString());
        config.putObject("cold").put("folder", store.toString());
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
        var answer = new CompletableFuture<ToClient>();
        try (var transport = new Transport("asking", 1)) {
            transport.connect(
                    transport.nextLoop(), LocalIdentity.of(app), name, LinkLimits.CLIENT, new ConnectionHandler() {
                        @Override
                        public void onFrame(Connection connection, ByteBuffer payload) {
                            ToClient message = ByteReader.decode(payload, ToClient::read);
                            if (message instanceof ToClient.StandingIs) {
                                connection.send(new ToNode.Fetch(7, 1, 0, 0, 1));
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
        try (InputStream in = URI.create("http://" + http + "/metrics").toURL().openStream()) {
            String text = new String(in.readAllBytes(), StandardCharsets.UTF_8);
            return Long.parseLong(text.replaceAll("(?s).*sent_bytes_total (\\d+).*", "$1"));
        } catch (IOException notYet) {
            return 0;
        }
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
