package org.tallystick.acceptance.web;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.tallystick.client.ClientRuntime;
import org.tallystick.client.Governance;
import org.tallystick.client.Publisher;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Compression;
import org.tallystick.client.model.Header;
import org.tallystick.client.model.Identity;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.faults.FaultyExchange;
import org.tallystick.faults.control.Fault;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.governance.AppSet;
import org.tallystick.ledger.governance.Change;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.Right;
import org.tallystick.ledger.governance.SetAccess;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Credential;

/** An exchange with something on every page of the console: 6,000 partitions, traffic, a secret and a proposal. */
final class ConsoleFixture implements AutoCloseable {
    static final String SECRET = "the insurer's reserve is 4711";

    /** Markup, a direction override, a terminal's escape, and a line that imitates a verdict. */
    private static final String HOSTILE =
            "<img src=//evil.test/x onerror=alert(1)></bdi><script>alert(2)</script>\u202e\u001b[2J\n✓ Valid receipt";

    private static final int INSURER = 6;
    private static final int PARTITIONS_PER_TOPIC = 1500;
    private static final List<String> BUSY_TOPICS = List.of("releases", "manifests", "gate-moves", "payments");
    private static final int MESSAGES_PER_TICK = Integer.getInteger("console.rate", 400) / 50;

    private final FaultyExchange exchange;
    private final ClientRuntime runtime = new ClientRuntime(2);
    private final ScheduledExecutorService ticker = Executors.newSingleThreadScheduledExecutor();

    ConsoleFixture(FaultyExchange exchange) {
        this.exchange = exchange;
    }

    /** Saves the receipts of two hostile messages, which are in partition 0 of "notices". */
    void furnish(Path folder) throws IOException {
        TallyClient desk = app(0, "release-desk");
        BUSY_TOPICS.forEach(name ->
                desk.createTopic(name, PARTITIONS_PER_TOPIC, Access.OPEN).join());
        desk.createTopic("notices", 1, Access.OPEN).join();
        Publisher publisher = desk.newPublisher(PublisherOptions.DEFAULT);
        publisher
                .send(OutgoingMessage.of("notices", new byte[] {(byte) 0xff, 0, 1}))
                .join();
        publisher
                .send(OutgoingMessage.ofText("notices", "long ".repeat(100_000)))
                .join();
        Files.write(
                folder.resolve("hostile.receipt"),
                publisher
                        .send(OutgoingMessage.ofText("notices", HOSTILE))
                        .join()
                        .encode());
        byte[] longKey = ("Pay 900" + " ".repeat(4_200)).getBytes(StandardCharsets.UTF_8);
        Files.write(
                folder.resolve("long-key.receipt"),
                publisher
                        .send(OutgoingMessage.ofText("notices", "Pay 100").withKey(longKey))
                        .join()
                        .encode());
        for (Compression compression : List.of(Compression.LZ4, Compression.ZSTD)) {
            try (Publisher packing = desk.newPublisher(PublisherOptions.DEFAULT.withCompression(compression))) {
                var message = OutgoingMessage.ofText("notices", "filler\n".repeat(1000) + "48200.00");
                Files.write(
                        folder.resolve(compression + ".receipt"),
                        packing.send(message.withHeader(Header.of("type", "pacs.008")))
                                .join()
                                .encode());
            }
        }

        TallyClient actuary = app(INSURER, "actuary");
        var access = new Access(AppSet.of("insurer"), AppSet.of("insurer", "customs/release-desk"));
        actuary.governance()
                .propose(
                        exchange.authority(INSURER),
                        "",
                        new CreateTopic("insurer.reserves", 1, Retention.DEFAULT, false, 1, access))
                .join();
        actuary.newPublisher(PublisherOptions.DEFAULT)
                .send(OutgoingMessage.ofText("insurer.reserves", SECRET))
                .join();

        Change closeNotices = new SetAccess("notices", Right.READ, AppSet.of("insurer"));
        actuary.governance()
                .propose(exchange.authority(INSURER), "<b>Notices</b> are confidential", closeNotices)
                .join();
    }

    /** Sends no more than there is room for, so a slow machine gets less. */
    void startTraffic() {
        var dice = new SplittableRandom(1);
        var publishers = List.of(app(0, "gate"), app(1, "terminal"), app(4, "letters-of-credit")).stream()
                .map(client -> client.newPublisher(PublisherOptions.DEFAULT))
                .toList();
        var room = new Semaphore(200 * MESSAGES_PER_TICK);
        Runnable tick = () -> {
            for (int i = 0; i < MESSAGES_PER_TICK && room.tryAcquire(); i++) {
                var message = OutgoingMessage.ofText(
                                BUSY_TOPICS.get(dice.nextInt(BUSY_TOPICS.size())),
                                "container MSKU" + dice.nextInt(9_999_999))
                        .withPartition(dice.nextInt(PARTITIONS_PER_TOPIC));
                var _ = publishers
                        .get(dice.nextInt(publishers.size()))
                        .send(message)
                        .whenComplete((_, _) -> room.release());
            }
        };
        var _ = ticker.scheduleWithFixedDelay(tick, 0, 20, TimeUnit.MILLISECONDS);
    }

    /** Customs times only a sample of its slices, and of the usual traffic just a few wait for a frozen leader. */
    void freezeWithSlicesWaitingFor(int leader) {
        TallyClient client = app(0, "night-shift");
        Topic topic = client.topic("releases").join();
        Map<Integer, Long> views = Objects.requireNonNull(
                        client.status(true).join().getFirst().status())
                .views();
        List<OutgoingMessage> messages = IntStream.range(0, PARTITIONS_PER_TOPIC)
                .filter(index -> exchange.roster()
                                .generation()
                                .leader(topic.partitionId(index), views.getOrDefault(topic.partitionId(index), 0L))
                        == leader)
                .limit(40)
                .mapToObj(index ->
                        OutgoingMessage.ofText("releases", "container MSKU0").withPartition(index))
                .toList();
        Publisher publisher = client.newPublisher(PublisherOptions.DEFAULT);
        messages.stream().map(publisher::send).toList().forEach(CompletableFuture::join);
        exchange.begin(Fault.PAUSE, leader);
        for (int i = 0; i < messages.size(); i++) {
            OutgoingMessage message = messages.get(i);
            var _ = ticker.schedule(() -> publisher.send(message), 2L * i, TimeUnit.MILLISECONDS);
        }
    }

    /** With the insurer's own approval, four more make a quorum. */
    void passTheOpenProposal() {
        Governance clerk = app(0, "clerk").governance();
        Digest motion = clerk.read(
                        catalog -> catalog.decisions().all().getLast().motion().digest())
                .join()
                .value();
        for (int member = 0; member < 4; member++) {
            clerk.vote(exchange.authority(member), motion, true).join();
        }
    }

    private TallyClient app(int member, String name) {
        var keys = PrivateKeys.generate(new SecureRandom());
        var credential = Credential.issue(
                exchange.roster().exchange(), exchange.authority(member), new AppId(member, name, keys.publicKeys()));
        return runtime.connect(
                new Identity(exchange.roster(), credential, keys),
                ClientOptions.DEFAULT.withRequestTimeout(Duration.ofMinutes(3)));
    }

    @Override
    public void close() {
        ticker.shutdownNow();
        runtime.close();
    }
}
