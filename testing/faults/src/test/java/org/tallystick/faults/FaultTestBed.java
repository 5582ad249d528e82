package org.tallystick.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.tallystick.client.ClientRuntime;
import org.tallystick.client.Publisher;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.MemberChange;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.Start;
import org.tallystick.config.ClientProfile;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.wire.NodeStatus;
import org.tallystick.ledger.wire.Standing;

/** A running exchange with one topic, whose partitions all members lead, and the verbs that the tests are written in. */
final class FaultTestBed implements AutoCloseable {
    static final int PARTITIONS = 14;
    private static final String TOPIC = "releases";
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    final FaultyExchange exchange;
    private final ClientRuntime runtime = new ClientRuntime(1);
    private final AtomicInteger names = new AtomicInteger();
    private final Set<String> acknowledged = Collections.synchronizedSet(new HashSet<>());

    FaultTestBed(ExchangePlan plan) throws Exception {
        exchange = FaultyExchange.start(plan);
        try {
            await(app(0).client.createTopic(new CreateTopic(TOPIC, PARTITIONS).with(Access.OPEN)));
        } catch (Exception e) {
            close();
            throw e;
        }
    }

    /** An app of this member, which moves to another member when it sees fit. */
    App app(int home) {
        return new App(home, ClientOptions.DEFAULT);
    }

    App app(int member, ClientOptions options) {
        return new App(member, options);
    }

    App appBoundTo(int member) {
        return new App(member, ClientOptions.DEFAULT.withOnlyMember(member));
    }

    NodeStatus status(int member) {
        return exchange.local().await(member, "able to answer", _ -> true);
    }

    void awaitStanding(int member, Standing standing) {
        exchange.local().await(member, standing.name(), status -> status.standing() == standing);
    }

    /** Each of these members alone serves every acknowledged message once, and all at the same offsets. */
    void assertSameLogAt(Integer... members) throws Exception {
        var logs = new HashSet<Set<String>>();
        for (int member : members) {
            exchange.local().awaitCurrent(member);
            logs.add(appBoundTo(member).subscribe().awaitAll());
        }
        assertThat(logs).hasSize(1);
        assertThat(exchange.unexpectedExits()).isEmpty();
    }

    static <T> T await(CompletableFuture<T> future) throws Exception {
        return future.get(PATIENCE.toSeconds(), TimeUnit.SECONDS);
    }

    static void await(String what, BooleanSupplier condition) throws InterruptedException {
        Instant deadline = Instant.now().plus(PATIENCE);
        while (!condition.getAsBoolean()) {
            assertThat(Instant.now()).as("waiting until " + what).isBefore(deadline);
            Thread.sleep(10);
        }
    }

    @Override
    public void close() {
        runtime.close();
        exchange.close();
    }

    final class App {
        private final Queue<MemberChange> changes = new ConcurrentLinkedQueue<>();
        private final Queue<Message> received = new ConcurrentLinkedQueue<>();
        private final TallyClient client;
        private final Publisher publisher;

        private App(int member, ClientOptions options) {
            ClientProfile profile = exchange.folder().issue(member, "app-" + names.incrementAndGet());
            client = runtime.connect(
                    profile, options.withRequestTimeout(PATIENCE).withListener(changes::add));
            publisher = client.newPublisher(PublisherOptions.DEFAULT);
        }

        CompletableFuture<Receipt> send(int partition, String text) {
            return publisher
                    .send(OutgoingMessage.ofText(TOPIC, text).withPartition(partition))
                    .thenApply(receipt -> {
                        acknowledged.add(text);
                        return receipt;
                    });
        }

        /** One message to each partition. */
        CompletableFuture<Void> sendRound() {
            return CompletableFuture.allOf(IntStream.range(0, PARTITIONS)
                    .mapToObj(partition -> send(partition, "release " + names.incrementAndGet()))
                    .toArray(CompletableFuture[]::new));
        }

        /** Returns how long it took until all were acknowledged. */
        Duration publishRound() throws Exception {
            long start = System.nanoTime();
            await(sendRound());
            return Duration.ofNanos(System.nanoTime() - start);
        }

        void publishUntil(BooleanSupplier condition) throws Exception {
            Instant deadline = Instant.now().plus(PATIENCE);
            do {
                assertThat(Instant.now()).isBefore(deadline);
                publishRound();
            } while (!condition.getAsBoolean());
        }

        App subscribe() throws Exception {
            await(client.newSubscriber(received::add).subscribe(TOPIC, Start.beginning()));
            return this;
        }

        /** Waits for every acknowledged message, checks that each came once, and returns where each was found. */
        Set<String> awaitAll() throws InterruptedException {
            await("every acknowledged message is delivered", () -> received.size() >= acknowledged.size());
            assertThat(received.stream().map(Message::text)).containsExactlyInAnyOrderElementsOf(acknowledged);
            var places = new HashSet<String>();
            received.forEach(message -> places.add(message + " " + message.chainHash() + " " + message.text()));
            return places;
        }

        boolean hasLeft(int member, MemberChange.Reason reason) {
            return changes.stream().anyMatch(change -> change.member() == member && change.reason() == reason);
        }

        @Override
        public String toString() {
            return "an app that was told " + changes;
        }
    }
}
