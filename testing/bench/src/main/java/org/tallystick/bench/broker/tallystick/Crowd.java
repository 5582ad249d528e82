package org.tallystick.bench.broker.tallystick;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.tallystick.bench.folder.Latencies;
import org.tallystick.bench.machine.ProcessUsage;
import org.tallystick.client.ClientRuntime;
import org.tallystick.client.Publisher;
import org.tallystick.client.Subscriber;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Gap;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.MessageHandler;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Start;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.config.ClientProfile;
import org.tallystick.faults.ExchangePlan;
import org.tallystick.faults.FaultyExchange;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.node.local.ExchangeFolder;

/** An exchange of peak's shape with one running client, and a crowd of clients that all start at once with default options. */
public final class Crowd implements AutoCloseable {
    private static final int MEMBERS = 7;
    private static final int TOPICS = 400;
    private static final int PARTITIONS_PER_TOPIC = 15;
    private static final int PARTITIONS_PER_SUBSCRIBER = 12;
    private static final long RUNNING_GAP_NANOS = 2_000_000;
    private static final Duration PATIENCE = Duration.ofSeconds(100);

    /** How long each client of one process took to have its first message acknowledged or delivered. Those that never did are left out. */
    public record Served(String publishers, String subscribers, double cpuSeconds) {}

    private final FaultyExchange exchange;
    private final ClientRuntime runtime = new ClientRuntime(1);
    private int sent;

    public Crowd(Path folder, List<String> nodeOptions) throws IOException, InterruptedException {
        exchange = FaultyExchange.start(
                ExchangePlan.of(folder, MEMBERS).withFaults(Set.of()).withJvmOptions(nodeOptions));
    }

    /** Creates the topics, puts a message in every partition, and returns the running client's publisher. */
    public Publisher fill() {
        TallyClient client = runtime.connect(exchange.folder().issue(0, "running"), optionsOfAClient());
        IntStream.range(0, TOPICS)
                .mapToObj(topic ->
                        client.createTopic(new CreateTopic(nameOf(topic), PARTITIONS_PER_TOPIC).with(Access.OPEN)))
                .toList()
                .forEach(CompletableFuture::join);
        Publisher publisher = client.newPublisher(PublisherOptions.DEFAULT.withDeliveryTimeout(PATIENCE));
        publishUntil(publisher, () -> sent >= TOPICS * PARTITIONS_PER_TOPIC);
        return publisher;
    }

    /** Sends 500 messages a second to the partitions in turn, and returns how long their acknowledgements took. */
    public Latencies publishUntil(Publisher publisher, BooleanSupplier isOver) {
        var took = new ArrayList<CompletableFuture<Long>>();
        for (long dueNanos = System.nanoTime(); !isOver.getAsBoolean(); dueNanos += RUNNING_GAP_NANOS) {
            LockSupport.parkNanos(dueNanos - System.nanoTime());
            took.add(microsSince(dueNanos, publisher.send(messageTo(sent++))));
        }
        return latenciesOf(took);
    }

    public double nodesCpuSeconds() {
        return IntStream.range(0, MEMBERS)
                .mapToDouble(node -> cpuSecondsOf(exchange.pid(node).orElseThrow()))
                .sum();
    }

    private static double cpuSecondsOf(long pid) {
        return ProcessUsage.of(pid).orElseThrow().cpuSeconds();
    }

    /** Issues the credentials of the clients with these numbers, which is not part of a start. */
    public static List<ClientProfile> issue(Path folder, IntStream numbers) {
        ExchangeFolder exchange = ExchangeFolder.open(folder);
        return numbers.mapToObj(number -> exchange.issue(number % MEMBERS, "app-" + number))
                .toList();
    }

    /**
     * Starts them all, and leaves them running.
     *
     * @param first the number of the first of these publishers, and of these subscribers
     */
    public static Served start(
            List<ClientProfile> publishers, List<ClientProfile> subscribers, int first, int threads) {
        var runtime = new ClientRuntime(threads);
        double cpuBefore = cpuSecondsOf(ProcessHandle.current().pid());
        long startNanos = System.nanoTime();
        var acknowledged = new ArrayList<CompletableFuture<Long>>();
        var delivered = new ArrayList<CompletableFuture<Long>>();
        for (ClientProfile profile : subscribers) {
            TallyClient client = runtime.connect(profile, optionsOfAClient());
            delivered.add(microsSince(startNanos, firstMessageTo(client, first + delivered.size())));
        }
        for (ClientProfile profile : publishers) {
            Publisher publisher = runtime.connect(profile, optionsOfAClient())
                    .newPublisher(PublisherOptions.DEFAULT.withDeliveryTimeout(PATIENCE));
            acknowledged.add(microsSince(startNanos, publisher.send(messageTo(first + acknowledged.size()))));
        }
        return new Served(
                latenciesOf(acknowledged).encodeFinite(),
                latenciesOf(delivered).encodeFinite(),
                cpuSecondsOf(ProcessHandle.current().pid()) - cpuBefore);
    }

    /** A message that is marked as possibly stale does not count as service. */
    private static CompletableFuture<Void> firstMessageTo(TallyClient client, int number) {
        var first = new CompletableFuture<Void>();
        Subscriber subscriber = client.newSubscriber(new MessageHandler() {
            @Override
            public void onMessage(Message message) {
                if (!message.possiblyStale()) {
                    first.complete(null);
                }
            }

            @Override
            public void onGap(Gap gap) {}

            @Override
            public void onError(ClientException error) {
                first.completeExceptionally(error);
            }
        });
        for (int i = 0; i < PARTITIONS_PER_SUBSCRIBER; i++) {
            var _ = subscriber.seek(partitionOf(number * PARTITIONS_PER_SUBSCRIBER + i), Start.beginning());
        }
        return first;
    }

    private static ClientOptions optionsOfAClient() {
        return ClientOptions.DEFAULT.withRequestTimeout(PATIENCE);
    }

    private static String nameOf(int topic) {
        return "trade-" + topic;
    }

    private static TopicPartition partitionOf(int number) {
        return new TopicPartition(nameOf(number / PARTITIONS_PER_TOPIC % TOPICS), number % PARTITIONS_PER_TOPIC);
    }

    private static OutgoingMessage messageTo(int number) {
        TopicPartition place = partitionOf(number);
        return OutgoingMessage.ofText(place.topic(), "release container " + number)
                .withPartition(place.partition());
    }

    /** -1 if it fails, or takes too long. */
    private static CompletableFuture<Long> microsSince(long startNanos, CompletableFuture<?> outcome) {
        return outcome.handle((_, error) -> error == null ? (System.nanoTime() - startNanos) / 1000 : -1)
                .completeOnTimeout(-1L, PATIENCE.toSeconds(), TimeUnit.SECONDS);
    }

    private static Latencies latenciesOf(List<CompletableFuture<Long>> micros) {
        var latencies = new Latencies();
        micros.stream().map(CompletableFuture::join).filter(each -> each >= 0).forEach(latencies::record);
        latencies.expect(micros.size());
        return latencies;
    }

    @Override
    public void close() {
        runtime.close();
        exchange.close();
    }
}
