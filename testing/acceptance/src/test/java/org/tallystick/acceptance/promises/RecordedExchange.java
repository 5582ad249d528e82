package org.tallystick.acceptance.promises;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallystick.checker.CheckRules;
import org.tallystick.checker.HistoryChecker;
import org.tallystick.checker.HistoryVerdict;
import org.tallystick.checker.history.FaultPeriod.Effect;
import org.tallystick.checker.history.Fingerprint;
import org.tallystick.checker.history.ObservedMessage;
import org.tallystick.checker.history.Recorder;
import org.tallystick.client.ClientRuntime;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Identity;
import org.tallystick.client.model.MemberChange;
import org.tallystick.client.model.MemberStatus;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.TopicCreation;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.config.RosterFile;
import org.tallystick.faults.ActiveFault;
import org.tallystick.faults.ExchangePlan;
import org.tallystick.faults.FaultyExchange;
import org.tallystick.faults.control.Fault;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Credential;
import org.tallystick.ledger.wire.NodeStatus;
import org.tallystick.ledger.wire.Standing;

/** A fresh exchange of real processes, its clients, and the record of what they sent and got back. */
final class RecordedExchange implements AutoCloseable {
    static final List<String> NODE_OPTIONS = List.of("-Xms256m", "-Xmn128m", "-Xmx768m", "-XX:TieredStopAtLevel=1");

    final FaultyExchange exchange;
    final Recorder recorder;
    final int members;

    private final Path folder;
    private final ClientRuntime runtime = new ClientRuntime(2);
    private final TallyClient operator;
    private final Map<TopicPartition, Integer> partitionIds = new ConcurrentHashMap<>();
    private final Map<TopicPartition, Long> acknowledgedEnds = new ConcurrentHashMap<>();
    private final List<TopicPartition> partitions = new CopyOnWriteArrayList<>();
    private final List<RecordedPublisher> publishers = new ArrayList<>();
    private final List<RecordedSubscriber> subscribers = new ArrayList<>();
    private final List<MemberChange> memberChanges = new CopyOnWriteArrayList<>();
    private final Set<Integer> liars = new HashSet<>();
    private final AtomicInteger names = new AtomicInteger();
    private final Map<Integer, Function<String, Identity>> newcomers = new ConcurrentHashMap<>();
    private final AtomicLong receiptsElsewhere = new AtomicLong();
    private volatile @Nullable Consumer<Receipt> otherVerifier;
    private Predicate<String> isExpectedExit = _ -> false;
    private Retention retention = Retention.DEFAULT;
    private boolean passed;

    /** A fault in force. Its time goes into the record when it ends. */
    final class Episode implements AutoCloseable {
        private final Fault fault;
        private final Set<Integer> affected;
        private final ActiveFault active;
        private final long fromMs;

        private Episode(Fault fault, Set<Integer> affected, long millis) {
            this.fault = fault;
            this.affected = affected;
            this.active = exchange.begin(fault, affected, millis);
            this.fromMs = System.currentTimeMillis();
        }

        long fired() {
            return active.fired();
        }

        @Override
        public void close() {
            Effect effect = switch (fault) {
                case PAUSE, CRASH, WIPE, RESTART -> Effect.DOWN;
                case ISOLATE, MUTE -> Effect.ISOLATED;
                default -> Effect.MISBEHAVING;
            };
            recorder.fault(new org.tallystick.checker.history.FaultPeriod(
                    effect, affected, fromMs, System.currentTimeMillis()));
            active.end();
            assertThat(fired()).as("how often %s took effect", fault).isPositive();
        }
    }

    private RecordedExchange(Path folder, int members, List<Double> rttMillis)
            throws IOException, InterruptedException {
        this.folder = folder;
        this.members = members;
        this.recorder = Recorder.create(folder.resolve("history"), "clients");
        this.exchange = FaultyExchange.start(ExchangePlan.of(folder.resolve("exchange"), members)
                .withRttMillis(rttMillis)
                .withJvmOptions(NODE_OPTIONS));
        this.operator =
                runtime.connect(newApp(exchange, 0, "operator"), ClientOptions.DEFAULT.withRequestTimeout(Wait.LIMIT));
    }

    static RecordedExchange ofSeven(Path folder) throws IOException, InterruptedException {
        return of(folder, 7);
    }

    static RecordedExchange of(Path folder, int members) throws IOException, InterruptedException {
        return new RecordedExchange(folder, members, List.of());
    }

    /** One number for each member: the round trip between two is the mean of theirs. */
    static RecordedExchange spreadOut(Path folder, List<Double> rttMillis) throws IOException, InterruptedException {
        return new RecordedExchange(folder, rttMillis.size(), rttMillis);
    }

    static Identity newApp(FaultyExchange exchange, int member, String name) {
        var keys = PrivateKeys.generate(new SecureRandom());
        var app = new AppId(member, name, keys.publicKeys());
        return new Identity(
                exchange.roster(),
                Credential.issue(exchange.roster().exchange(), exchange.authority(member), app),
                keys);
    }

    Identity newApp(int member) {
        return newcomers
                .getOrDefault(member, name -> newApp(exchange, member, name))
                .apply("app-" + names.incrementAndGet());
    }

    /** The seat has gone to another member, who issues its apps from now on and is taken to be honest. */
    void replaced(int member, Function<String, Identity> issuer) {
        newcomers.put(member, issuer);
        liars.remove(member);
        isExpectedExit = exit ->
                exit.contains("have given the seat of " + exchange.roster().memberName(member));
    }

    /** The checker's verifier knows nothing of roster changes, so a trial that makes any must judge its own receipts. */
    void leaveReceiptsTo(Consumer<Receipt> verifier) {
        otherVerifier = verifier;
    }

    /** An app's roster is the one under which it was issued, so it names the app's own member. */
    void recordSent(ObservedMessage observedMessage, TopicPartition partition, Identity sender) {
        AppId app = sender.credential().app();
        String member = sender.roster().memberName(app.member());
        recorder.sent(observedMessage, System.currentTimeMillis());
        recorder.origin(
                observedMessage, Fingerprint.ofOrigin(partition.topic(), partition.partition(), member, app.name()));
    }

    void recordAcknowledged(
            ObservedMessage observedMessage, TopicPartition partition, Receipt receipt, Identity sender) {
        long chainHash = Fingerprint.of(receipt.chainHash().encode());
        recorder.acknowledged(observedMessage, receipt.offset(), chainHash, System.currentTimeMillis());
        recorder.attributed(
                observedMessage,
                Fingerprint.ofOrigin(
                        receipt.topic(),
                        receipt.partition(),
                        receipt.publisherMember(sender.roster()),
                        receipt.publisher().app().name()));
        acknowledgedEnds.merge(partition, receipt.offset() + 1, Math::max);
        Consumer<Receipt> other = otherVerifier;
        if (other == null) {
            recorder.receipt(observedMessage, receipt.offset(), chainHash, receipt.encode());
        } else {
            other.accept(receipt);
            receiptsElsewhere.incrementAndGet();
        }
    }

    TallyClient connect(Identity app, ClientOptions options) {
        return runtime.connect(app, options.withRequestTimeout(Wait.LIMIT));
    }

    /** For all of the trial's topics, so call it before creating any. */
    void keepMessagesFor(Duration age) {
        retention = new Retention(age.toMillis(), Retention.UNLIMITED);
    }

    List<TopicPartition> createTopic(String name, int partitionCount) {
        return createTopics(List.of(name), partitionCount);
    }

    List<TopicPartition> createTopics(List<String> topicNames, int partitionCount) {
        var created = new ArrayList<TopicPartition>();
        for (TopicCreation creation : Wait.onAll(topicNames.stream()
                .map(name -> operator.createTopic(name, partitionCount, retention, Access.OPEN))
                .toList())) {
            for (int index = 0; index < partitionCount; index++) {
                var partition = new TopicPartition(creation.topic().name(), index);
                partitionIds.put(partition, creation.topic().partitionId(index));
                created.add(partition);
            }
        }
        partitions.addAll(created);
        subscribers.forEach(subscriber -> subscriber.fromStart(created));
        return created;
    }

    int idOf(TopicPartition partition) {
        return Objects.requireNonNull(partitionIds.get(partition));
    }

    RecordedPublisher publisherAt(int member) {
        return publisher(newApp(member), ClientOptions.DEFAULT, PublisherOptions.DEFAULT);
    }

    RecordedPublisher publisher(Identity app, ClientOptions options, PublisherOptions publisherOptions) {
        var publisher = new RecordedPublisher(this, app, options.withListener(memberChanges::add), publisherOptions);
        publishers.add(publisher);
        return publisher;
    }

    /** Reads every partition, also of later topics, from the start. It is owed every acknowledged message. */
    RecordedSubscriber subscriberAt(int member) {
        var subscriber = subscriber(member, ClientOptions.DEFAULT).fromStart(partitions);
        subscribers.add(subscriber);
        return subscriber;
    }

    /** A subscriber that the test steers, and must close. */
    RecordedSubscriber subscriber(int member, ClientOptions options) {
        return RecordedSubscriber.numbered(names.incrementAndGet(), this, newApp(member), options);
    }

    Episode begin(Fault fault, Integer... affected) {
        return begin(fault, Duration.ZERO, affected);
    }

    Episode begin(Fault fault, Duration delay, Integer... affected) {
        if (fault.isLie()) {
            Collections.addAll(liars, affected);
        }
        return new Episode(fault, Set.of(affected), delay.toMillis());
    }

    /** Runs part of a story with a fault in force, and demands that the fault really took effect. */
    void during(Episode episode, Runnable story) {
        try (episode) {
            story.run();
        }
    }

    List<MemberChange> memberChanges() {
        return List.copyOf(memberChanges);
    }

    /** What each member that answers says about itself. */
    Map<Integer, NodeStatus> statuses() {
        var answers = new TreeMap<Integer, NodeStatus>();
        for (MemberStatus member : Wait.on(operator.status(true))) {
            if (member.status() != null) {
                answers.put(member.member(), member.status());
            }
        }
        return answers;
    }

    void awaitCurrent(int member) {
        Wait.until(() -> "member " + member + " was current: " + statuses(), () -> {
            NodeStatus status = statuses().get(member);
            return status != null && status.standing() == Standing.CURRENT;
        });
    }

    /** For each partition, the offset after the last acknowledged message. */
    Map<TopicPartition, Long> acknowledgedEnds() {
        return new HashMap<>(acknowledgedEnds);
    }

    void awaitAnswers() {
        publishers.forEach(RecordedPublisher::awaitAnswers);
    }

    /** Waits until the subscribers have all that is acknowledged by now. */
    void awaitDeliveries() {
        var ends = acknowledgedEnds();
        subscribers.forEach(subscriber -> subscriber.awaitOffsets(ends));
    }

    /** Waits for all that is owed, reads each honest member back alone, and has the checker judge the record. */
    HistoryVerdict judge() throws IOException {
        var honest = IntStream.range(0, members)
                .boxed()
                .filter(member -> !liars.contains(member))
                .collect(Collectors.toSet());
        awaitAnswers();
        recorder.ended(System.currentTimeMillis());
        var ends = acknowledgedEnds();
        for (RecordedSubscriber subscriber : subscribers) {
            subscriber.awaitOffsets(ends);
            subscriber.close();
            subscriber.nextOffsets().forEach((partition, end) -> ends.merge(partition, end, Math::max));
        }
        for (int member : honest) {
            awaitCurrent(member);
            try (var readBack = RecordedSubscriber.readBack(member, this).fromStart(partitions)) {
                readBack.awaitOffsets(ends);
            }
        }
        assertThat(unexpectedExits()).isEmpty();

        HistoryVerdict historyVerdict = verdict(honest);
        System.out.println(historyVerdict.summary());
        assertThat(historyVerdict.violations()).as(historyVerdict.summary()).isEmpty();
        assertThat(historyVerdict.acknowledged()).isPositive();
        assertThat(historyVerdict.receiptsVerified() + receiptsElsewhere.get())
                .isEqualTo(historyVerdict.acknowledged() + historyVerdict.resendsAcknowledged());
        passed = true;
        return historyVerdict;
    }

    private List<String> unexpectedExits() {
        return exchange.unexpectedExits().stream()
                .filter(isExpectedExit.negate())
                .toList();
    }

    private HistoryVerdict verdict(Set<Integer> honest) throws IOException {
        recorder.close();
        Path roster = folder.resolve("roster.json");
        RosterFile.write(roster, exchange.roster());
        return HistoryChecker.judge(
                folder.resolve("history"),
                CheckRules.forMembers(members)
                        .withReadBackFrom(honest)
                        .withPatience(Duration.ZERO)
                        .withRetention(Duration.ofMillis(retention.millis()))
                        .withRoster(roster));
    }

    @Override
    public void close() {
        try (exchange;
                runtime;
                recorder) {
            if (!passed) {
                describeFailure();
            }
            assertThat(unexpectedExits()).as("nodes that stopped by themselves").isEmpty();
        }
    }

    private void describeFailure() {
        System.out.println("The trial failed. Its history and the nodes' logs stay in " + folder);
        for (MemberStatus member : Wait.on(operator.status(false))) {
            System.out.println(member);
        }
        memberChanges.forEach(System.out::println);
    }
}
