package org.tallystick.bench.groups;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallystick.bench.workload.Workload;
import org.tallystick.checker.CheckRules;
import org.tallystick.checker.HistoryChecker;
import org.tallystick.checker.HistoryVerdict;
import org.tallystick.checker.history.Fingerprint;
import org.tallystick.checker.history.ObservedMessage;
import org.tallystick.checker.history.Recorder;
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
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.Start;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.governance.CreateTopic;

/**
 * A topic in each group, and apps that publish and read them all the time. Most apps use a few groups. One publisher and one subscriber
 * use all, as a gateway might, and so does the app that is to be revoked. All that they send and get goes to the checker.
 */
final class SpreadLoad implements AutoCloseable {
    static final String DOOMED_APP = "doomed";
    static final int DOOMED_MEMBER = 1;

    private static final int PARTITIONS = Workload.MEMBERS;
    private static final int NARROW_APPS = 2 * Workload.MEMBERS;
    private static final int SUBSCRIBERS_OF_A_TOPIC = 2;
    private static final int MESSAGE_BYTES = 1024;
    private static final int MESSAGES_FOR_A_RECEIPT = 20;
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final ClientOptions OPTIONS = ClientOptions.DEFAULT.withRequestTimeout(PATIENCE);

    /** What became of one message. */
    static final class Sending {
        final long dueNanos;
        final int group;
        final boolean isDoomed;
        final AtomicInteger deliveries = new AtomicInteger();
        volatile long deliveredNanos;
        volatile int receiptBytes;
        volatile @Nullable Throwable failure;

        Sending(long dueNanos, int group, boolean isDoomed) {
            this.dueNanos = dueNanos;
            this.group = group;
            this.isDoomed = isDoomed;
        }

        boolean isDelivered() {
            return deliveries.get() >= SUBSCRIBERS_OF_A_TOPIC;
        }

        boolean isSettled() {
            return failure != null || (receiptBytes > 0 && isDelivered());
        }
    }

    private record App(Publisher publisher, Map<Integer, Long> sequences) {}

    final Map<Integer, Sending> sendings = new ConcurrentHashMap<>();
    final Queue<ClientException> readErrors = new ConcurrentLinkedQueue<>();

    private final NodeFleet fleet;
    private final int groups;
    private final Path history;
    private final Recorder recorder;
    private final ClientRuntime runtime = new ClientRuntime(4);
    private final List<App> narrow = new ArrayList<>();
    private final App wide;
    private final App doomed;
    private final Thread sender;
    private volatile boolean isSending = true;

    /** Returns once every app is connected, and the first message is on its way. */
    SpreadLoad(NodeFleet fleet, int groups, double messagesPerSecond, Path history) throws IOException {
        this.fleet = fleet;
        this.groups = groups;
        this.history = history;
        recorder = Recorder.create(history, "clients");
        try (TallyClient creator = runtime.connect(fleet.issue(0, "creator"), OPTIONS)) {
            joinAll(allGroups()
                    .mapToObj(group -> creator.createTopic(new CreateTopic(topicOf(group), PARTITIONS)
                            .with(Access.OPEN)
                            .inGroups(List.of(group))))
                    .toList());
        }
        var starts = new ArrayList<CompletableFuture<?>>();
        for (int app = 0; app < NARROW_APPS; app++) {
            narrow.add(publisher(app % Workload.MEMBERS, "publisher-" + app, groupsOf(app), starts));
            subscribe(app, (app + 3) % Workload.MEMBERS, groupsOf(app), starts);
        }
        wide = publisher(GroupsStory.FROZEN_MEMBER, "wide-publisher", allGroups(), starts);
        subscribe(NARROW_APPS, GroupsStory.FROZEN_MEMBER, allGroups(), starts);
        doomed = publisher(DOOMED_MEMBER, DOOMED_APP, allGroups(), starts);
        joinAll(starts);
        sender = Thread.ofPlatform().daemon().name("sender").start(() -> sendAt(messagesPerSecond));
    }

    private static void joinAll(List<? extends CompletableFuture<?>> futures) {
        futures.forEach(CompletableFuture::join);
    }

    private IntStream allGroups() {
        return IntStream.range(0, groups);
    }

    private IntStream groupsOf(int narrowApp) {
        return allGroups().filter(group -> group % NARROW_APPS == narrowApp);
    }

    private static String topicOf(int group) {
        return "trade-" + group;
    }

    private App publisher(int member, String name, IntStream itsGroups, List<CompletableFuture<?>> starts) {
        TallyClient client = runtime.connect(fleet.issue(member, name), OPTIONS);
        itsGroups.forEach(group -> starts.add(client.prepareToPublish(topicOf(group))));
        return new App(client.newPublisher(PublisherOptions.DEFAULT.withInstance(0)), new HashMap<>());
    }

    private void subscribe(int number, int member, IntStream itsGroups, List<CompletableFuture<?>> starts) {
        Subscriber subscriber = runtime.connect(fleet.issue(member, "subscriber-" + number), OPTIONS)
                .newSubscriber(new Reader() {
                    @Override
                    void onRead(Message message, ObservedMessage seen, long chainHash) {
                        recorder.accepted(number, seen, message.offset(), chainHash);
                        Sending sending = Objects.requireNonNull(
                                sendings.get(ByteBuffer.wrap(Objects.requireNonNull(message.value()))
                                        .getInt()));
                        sending.deliveredNanos = System.nanoTime();
                        sending.deliveries.incrementAndGet();
                    }
                });
        itsGroups.forEach(group -> {
            IntStream.range(0, PARTITIONS).forEach(index -> recorder.subscribed(number, group * PARTITIONS + index, 0));
            starts.add(subscriber.subscribe(topicOf(group), Start.beginning()));
        });
    }

    /** A gap is not recorded, since nothing expires. The checker finds the offsets missing. */
    private abstract class Reader implements MessageHandler {
        abstract void onRead(Message message, ObservedMessage seen, long chainHash);

        @Override
        public void onMessage(Message message) {
            int group =
                    Integer.parseInt(message.topic().substring(message.topic().indexOf('-') + 1));
            var seen = new ObservedMessage(
                    group * PARTITIONS + message.partition(),
                    Fingerprint.of(message.publisher().encode()),
                    message.sequence(),
                    Fingerprint.ofContent(message.key(), message.value()));
            onRead(message, seen, Fingerprint.of(message.chainHash().encode()));
        }

        @Override
        public void onGap(Gap gap) {}

        @Override
        public void onError(ClientException error) {
            readErrors.add(error);
        }
    }

    private void sendAt(double messagesPerSecond) {
        var random = new SplittableRandom(groups);
        long dueNanos = System.nanoTime();
        for (int number = 0; isSending; number++) {
            dueNanos += (long) (random.nextExponential() * 1e9 / messagesPerSecond);
            LockSupport.parkNanos(dueNanos - System.nanoTime());
            int group = random.nextInt(groups);
            int lot = random.nextInt(10);
            byte[] value = new byte[MESSAGE_BYTES];
            random.nextBytes(value);
            ByteBuffer.wrap(value).putInt(number);
            App app = lot == 0 ? doomed : lot < 3 ? wide : narrow.get(group % NARROW_APPS);
            send(app, number, new Sending(dueNanos, group, lot == 0), random.nextInt(PARTITIONS), value);
        }
    }

    private void send(App app, int number, Sending sending, int index, byte[] value) {
        int partition = sending.group * PARTITIONS + index;
        var message = new ObservedMessage(
                partition,
                Fingerprint.of(app.publisher.id().encode()),
                app.sequences.merge(partition, 1L, Long::sum) - 1,
                Fingerprint.ofContent(null, value));
        sendings.put(number, sending);
        recorder.sent(message, System.currentTimeMillis());
        var _ = app.publisher
                .send(OutgoingMessage.of(topicOf(sending.group), value).withPartition(index))
                .whenComplete((receipt, error) -> {
                    if (error == null) {
                        onAcknowledged(message, sending, receipt, number % MESSAGES_FOR_A_RECEIPT == 0);
                        return;
                    }
                    recorder.failed(message, error.toString());
                    if (sending.isDoomed) {
                        recorder.abandoned(message);
                    }
                    sending.failure = error;
                });
    }

    private void onAcknowledged(ObservedMessage message, Sending sending, Receipt receipt, boolean isSampled) {
        long chainHash = Fingerprint.of(receipt.chainHash().encode());
        recorder.acknowledged(message, receipt.offset(), chainHash, System.currentTimeMillis());
        byte[] file = isSampled ? receipt.encode() : new byte[1];
        if (isSampled) {
            recorder.receipt(message, receipt.offset(), chainHash, file);
        }
        sending.receiptBytes = file.length;
    }

    /** Returns false if some message that was due by now is still under way when the patience ends. */
    boolean awaitSettled() throws InterruptedException {
        List<Sending> due = List.copyOf(sendings.values());
        return await(() -> due.stream().allMatch(Sending::isSettled));
    }

    private static boolean await(BooleanSupplier condition) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
        while (!condition.getAsBoolean() && System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(100);
        }
        return condition.getAsBoolean();
    }

    /** Ends the load, reads every member back by itself, and has the checker judge the record. */
    HistoryVerdict judge() throws IOException, InterruptedException {
        isSending = false;
        sender.join();
        var _ = awaitSettled();
        recorder.ended(System.currentTimeMillis());
        var readBack = new AtomicLong();
        for (int member : Workload.ALL_MEMBERS) {
            Subscriber subscriber = runtime.connect(fleet.issue(member, "read-back"), OPTIONS.withOnlyMember(member))
                    .newSubscriber(new Reader() {
                        @Override
                        void onRead(Message message, ObservedMessage seen, long chainHash) {
                            recorder.readBack(message.sourceMember(), seen, message.offset(), chainHash);
                            readBack.incrementAndGet();
                        }
                    });
            joinAll(allGroups()
                    .mapToObj(group -> subscriber.subscribe(topicOf(group), Start.beginning()))
                    .toList());
        }
        long logged = sendings.values().stream().filter(Sending::isDelivered).count();
        var _ = await(() -> readBack.get() >= logged * Workload.MEMBERS);
        close();
        return HistoryChecker.judge(
                history,
                CheckRules.forMembers(Workload.MEMBERS)
                        .withPatience(Duration.ZERO)
                        .withRoster(fleet.rosterFile()));
    }

    @Override
    public void close() {
        isSending = false;
        recorder.close();
        runtime.close();
    }
}
