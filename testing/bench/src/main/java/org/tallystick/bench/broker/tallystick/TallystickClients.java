package org.tallystick.bench.broker.tallystick;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.tallystick.bench.broker.BenchClients;
import org.tallystick.bench.broker.BenchPublisher;
import org.tallystick.bench.broker.BenchSubscriber;
import org.tallystick.bench.broker.MemberUse;
import org.tallystick.bench.broker.TopicSpec;
import org.tallystick.client.ClientRuntime;
import org.tallystick.client.Governance;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Identity;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.TopicCreation;
import org.tallystick.config.ClientProfile;
import org.tallystick.config.MemberSecret;
import org.tallystick.config.MirrorAddress;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.governance.AppSet;
import org.tallystick.ledger.governance.Change;
import org.tallystick.ledger.governance.Courier;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.Decision;
import org.tallystick.ledger.governance.FoundingLimits;
import org.tallystick.ledger.governance.Limit;
import org.tallystick.ledger.governance.Motion;
import org.tallystick.ledger.governance.PublisherRules;
import org.tallystick.ledger.governance.SetLimit;
import org.tallystick.ledger.governance.SetPublisherBudget;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.proof.ProofCache;
import org.tallystick.node.local.ExchangeFolder;

/** Makes each client an app of its home member, with its own keys, credential and connections. They share only threads. */
final class TallystickClients implements BenchClients {
    private static final int SHARED_SIGNATURES = 1 << 18;
    private static final double BUSY_SHARE_OF_A_GROUP = 0.1;
    private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(2);

    private static final long ROOM_FOR_GRANTS_BYTES = 64L * Limits.MIB;

    private final ExchangeFolder exchange;
    private final Options options;
    private final ClientOptions clientOptions;
    private final ClientRuntime runtime;
    private final List<TallyClient> apart = new ArrayList<>();
    private final ReceiptOpener opener = new ReceiptOpener();
    private final MoveLog moves = new MoveLog();
    private final PartitionNumbers partitionNumbers;
    private final List<MirrorAddress> mirrors;

    TallystickClients(ExchangeFolder exchange, Options options) {
        this.exchange = exchange;
        this.options = options;
        mirrors = BenchMirrors.namesIn(exchange);
        ClientOptions separate = ClientOptions.DEFAULT.withRequestTimeout(REQUEST_TIMEOUT);
        clientOptions = options.shareVerification() ? separate.withProofs(new ProofCache(SHARED_SIGNATURES)) : separate;
        runtime = new ClientRuntime(options.threads());
        partitionNumbers = new PartitionNumbers(options.topics());
    }

    private TallyClient connect(Identity identity, ClientOptions chosen) {
        return connect(runtime::connect, identity, chosen);
    }

    private TallyClient connect(
            BiFunction<ClientProfile, ClientOptions, TallyClient> connector, Identity identity, ClientOptions chosen) {
        return connector.apply(
                exchange.issue(identity.home(), identity.name()).withMirrors(mirrors),
                chosen.withListener(moves.of(identity.name())));
    }

    @Override
    public List<MemberUse> memberUses() {
        return moves.uses();
    }

    @Override
    public void createTopics() throws IOException, InterruptedException {
        if (options.encrypted()) {
            announceKeys();
            enact(exchange.roster().memberNames().stream()
                    .<Change>map(name -> new SetLimit(Limit.GOVERNANCE_BYTES, name, ROOM_FOR_GRANTS_BYTES))
                    .toList());
        }
        // One member owns as many as its limits allow, and then the next.
        long maxPartitions = FoundingLimits.of(Limit.PARTITIONS, exchange.roster())
                * exchange.roster().groups().size();
        var share = new ArrayList<TopicSpec>();
        int member = 0;
        long sharePartitions = 0;
        for (TopicSpec topic : options.topics()) {
            if (share.size() == Limit.TOPICS.atFounding() || sharePartitions + topic.partitions() > maxPartitions) {
                createTopics(share, member++ % exchange.size());
                share.clear();
                sharePartitions = 0;
            }
            share.add(topic);
            sharePartitions += topic.partitions();
        }
        createTopics(share, member % exchange.size());
        raiseBudgets();
    }

    private void announceKeys() {
        try (TallyClient client = connect(new Identity("announcer", 0), clientOptions)) {
            for (int member = 0; member < exchange.size(); member++) {
                client.governance()
                        .announce(MemberSecret.announcement(
                                exchange.roster().exchange(),
                                exchange.roster().memberName(member),
                                List.of(exchange.authority(member))))
                        .join();
            }
        }
    }

    private CreateTopic commandFor(TopicSpec topic) {
        var command = new CreateTopic(topic.name(), topic.partitions(), retentionOf(topic), false, spreadOf(topic));
        return options.encrypted()
                ? command.with(new Access(
                                AppSet.EVERYONE, AppSet.of(exchange.roster().memberNames())))
                        .encrypted()
                : command.with(Access.OPEN);
    }

    /** As the members would: they vote for more publisher IDs in the topics whose publishers may not fit the usual budget. */
    private void raiseBudgets() throws IOException, InterruptedException {
        // Homes are drawn at random, so in a small topic one member may have all the publishers. In a large one it has
        // about its share.
        List<Change> changes = options.topics().stream()
                .filter(topic -> topic.publishers() > PublisherRules.LEAST_USUAL_BUDGET)
                .<Change>map(topic ->
                        new SetPublisherBudget(topic.name(), Math.min(topic.publishers(), Limits.MAX_ROWS_PER_MEMBER)))
                .toList();
        for (int from = 0; from < changes.size(); from += Motion.MAX_CHANGES) {
            enact(changes.subList(from, Math.min(changes.size(), from + Motion.MAX_CHANGES)));
        }
    }

    private void enact(List<Change> changes) throws IOException, InterruptedException {
        try (TallyClient client = connect(new Identity(Courier.NAME, 0), clientOptions)) {
            Decision decision = client.governance()
                    .propose(exchange.authority(0), "Room for the workload", Governance.USUAL_VALIDITY, changes)
                    .get();
            for (int member = 1; decision.state() == Decision.State.OPEN; member++) {
                decision = client.governance()
                        .vote(exchange.authority(member), decision.motion().digest(), true)
                        .get();
            }
            if (decision.state() != Decision.State.ENACTED) {
                throw new IOException("The limits could not be raised: " + decision);
            }
        } catch (ExecutionException e) {
            throw new IOException("The limits could not be raised: " + e.getCause(), e);
        }
    }

    private void createTopics(List<TopicSpec> topics, int owner) throws IOException, InterruptedException {
        try (TallyClient client = connect(new Identity("topic-creator", owner), clientOptions)) {
            List<CompletableFuture<TopicCreation>> creations = topics.stream()
                    .map(topic -> client.createTopic(commandFor(topic)))
                    .toList();
            for (int i = 0; i < creations.size(); i++) {
                TopicSpec wanted = topics.get(i);
                Topic created = creations.get(i).get().topic();
                if (created.firstPartition() != TallystickTarget.partitionId(wanted.firstPartition())) {
                    throw new IOException(
                            "Topic " + wanted.name() + " was created out of turn, so the report could not "
                                    + "tell who leads its partitions. Run the workload on a fresh exchange.");
                }
            }
        } catch (ExecutionException e) {
            throw new IOException("The topics could not be created: " + e.getCause(), e);
        }
    }

    /** As its owner would: a topic that is busy enough to unbalance the groups goes to all of them. */
    private int spreadOf(TopicSpec topic) {
        int groups = exchange.roster().groups().size();
        double perGroup = options.topics().stream()
                        .mapToDouble(TopicSpec::expectedMessages)
                        .sum()
                / groups;
        return topic.expectedMessages() > BUSY_SHARE_OF_A_GROUP * perGroup ? groups : 1;
    }

    private static Retention retentionOf(TopicSpec topic) {
        Double seconds = topic.retentionSeconds();
        // Keeping messages longer than asked is allowed, and a topic keeps them for a second at least.
        return seconds == null
                ? Retention.FOREVER
                : new Retention((long) Math.ceil(Math.max(1, seconds) * 1000), Retention.UNLIMITED);
    }

    @Override
    public CompletableFuture<BenchPublisher> publisher(
            Identity identity, TopicSpec topic, double partitionBytesPerSecond) {
        TallyClient client = connect(identity, clientOptions);
        // A named ID, because workloads send messages again under their sequence numbers.
        var publisher = new TallystickPublisher(
                opener,
                client.newPublisher(
                        PublisherOptions.DEFAULT.withInstance(0).withBufferBytes(options.publisherBufferBytes())),
                topic);
        return client.prepareToPublish(topic.name())
                .thenCompose(_ ->
                        options.encrypted() ? opener.load(client, exchange) : CompletableFuture.completedFuture(null))
                .thenApply(_ -> publisher);
    }

    @Override
    public CompletableFuture<BenchSubscriber> subscriber(
            Identity identity, int from, int to, BenchSubscriber.Listener listener) {
        return read(connect(identity, clientOptions), from, to, listener);
    }

    @Override
    public CompletableFuture<BenchSubscriber> subscriberApart(
            Identity identity, int from, int to, BenchSubscriber.Listener listener) {
        apart.add(connect(TallyClient::connect, identity, clientOptions));
        return read(apart.getLast(), from, to, listener);
    }

    private CompletableFuture<BenchSubscriber> read(
            TallyClient client, int from, int to, BenchSubscriber.Listener listener) {
        var subscriber = new TallystickSubscriber(client, partitionNumbers, listener);
        return subscriber.read(IntStream.range(from, to)).thenApply(_ -> subscriber);
    }

    @Override
    public boolean readBack(int member, long[] ends, BenchSubscriber.Listener listener) throws InterruptedException {
        var reading = new ReadingToEnds(ends, listener);
        var clients = new ArrayList<TallyClient>();
        try {
            for (int reader = 0; reader < options.threads(); reader++) {
                int share = reader;
                clients.add(connect(new Identity("read-back-" + reader, member), clientOptions.withOnlyMember(member)));
                new TallystickSubscriber(clients.getLast(), partitionNumbers, reading)
                        .read(IntStream.range(0, ends.length)
                                .filter(partition -> partition % options.threads() == share));
            }
            return reading.await();
        } finally {
            clients.forEach(TallyClient::close);
        }
    }

    @Override
    public void close() {
        apart.forEach(TallyClient::close);
        runtime.close();
    }
}
