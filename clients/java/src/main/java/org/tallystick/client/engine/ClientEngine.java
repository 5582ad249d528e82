package org.tallystick.client.engine;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.keys.KeyHolder;
import org.tallystick.client.engine.metadata.TopicDirectory;
import org.tallystick.client.engine.publish.PendingMessage;
import org.tallystick.client.engine.publish.PublisherEngine;
import org.tallystick.client.engine.publish.SliceSigner;
import org.tallystick.client.engine.route.MemberQuestion;
import org.tallystick.client.engine.route.Network;
import org.tallystick.client.engine.route.QuorumQuery;
import org.tallystick.client.engine.route.Routes;
import org.tallystick.client.engine.subscribe.ForkReporter;
import org.tallystick.client.engine.subscribe.SubscriberEngine;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.engine.verify.MemberSet;
import org.tallystick.client.engine.verify.ProvenCheckpoint;
import org.tallystick.client.engine.verify.TrustedRoster;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.ControlState;
import org.tallystick.client.model.ExtensionProof;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.Identity;
import org.tallystick.client.model.MemberStatus;
import org.tallystick.client.model.MessageHandler;
import org.tallystick.client.model.Position;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.TopicCreation;
import org.tallystick.client.model.TopicGrowth;
import org.tallystick.client.model.TopicList;
import org.tallystick.ledger.evidence.ProvenOffence;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.GrowTopic;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.governance.TopicLayout;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Charter;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/**
 * One client. One thread drives it: {@link #setTime}, any number of inputs, {@link #finishTurn}, and again. An input is a
 * call to this class, to a publisher or subscriber that it made, or to a {@link Network.Receiver}. Futures complete and
 * listeners are called within {@link #finishTurn}, and may give further inputs.
 */
public final class ClientEngine {
    /** What {@link #finishTurn} returns when only an input can give the client work. */
    public static final long NEVER = Scheduler.NEVER;

    private final Scheduler scheduler;
    private final TrustedRoster trusted;
    private final Routes routes;
    private final @Nullable Integer onlyMember;
    private final TopicDirectory topics;
    private final SliceSigner signer;
    private final ForkReporter forks;
    private final AdminEngine admin;
    private final RowAssigner rows;
    private final LogQueries queries;
    private final Map<Integer, StatusQueries> statusByGroup = new TreeMap<>();

    /** Closes each publisher and subscriber that is still open. */
    private final Map<Object, Runnable> closers = new LinkedHashMap<>(2);

    private boolean isClosed;

    public ClientEngine(Identity identity, ClientOptions options, Network network, RandomGenerator random) {
        AppId app = identity.credential().app();
        PublisherOptions forCommands = PublisherOptions.DEFAULT.withDeliveryTimeout(options.requestTimeout());
        this.scheduler = new Scheduler(random);
        MemberSet members = MemberSet.of(identity, options);
        this.onlyMember = members.isHomeOnly() ? members.home() : null;
        this.trusted = new TrustedRoster(
                identity.roster(), members, options.proofsOrNew(), network::latest, network::rosterGrew);
        trusted.refresh();
        this.routes = new Routes(scheduler, trusted, network, options, identity);
        this.topics = new TopicDirectory(scheduler, trusted, app, routes, new KeyHolder(identity));
        this.signer = new SliceSigner(identity, trusted);
        this.forks = new ForkReporter(scheduler, trusted, options.listener());
        this.admin = new AdminEngine(scheduler, trusted, app, routes, topics, () -> newPublisher(forCommands));
        this.rows = new RowAssigner(scheduler, app, admin, members::maxFaulty, group -> statusOf(group, false));
        this.queries = new LogQueries(scheduler, trusted, app, routes, topics);
    }

    /** The monotonic time drives timers. The wall clock dates a publisher's IDs and sessions. */
    public void setTime(long monotonicMicros, long wallMillis) {
        scheduler.advanceTo(monotonicMicros, wallMillis);
    }

    /** Runs the timers and sends what the inputs led to. Returns the monotonic time by which to take another turn. */
    public long finishTurn() {
        return scheduler.run();
    }

    public PublisherEngine newPublisher(PublisherOptions options) {
        return newPublisher(options, bytes -> {});
    }

    /** @param onReleased gets each message's {@link PendingMessage#costBytes} once the engine has let go of it */
    public PublisherEngine newPublisher(PublisherOptions options, IntConsumer onReleased) {
        // Deriving the keys takes as long as dozens of publishes, so the first message should not pay for it.
        if (trusted.roster().groups().size() == 1) {
            signer.tagKeys(0);
        }
        var publisher = new PublisherEngine(
                scheduler, trusted, signer, routes, topics, rows::mayGetRoomIn, options, onReleased, closers::remove);
        open(publisher, publisher::close);
        return publisher;
    }

    public SubscriberEngine newSubscriber(MessageHandler handler) {
        var subscriber = new SubscriberEngine(
                scheduler,
                trusted,
                routes,
                topics,
                forks,
                queries::withLastMessages,
                queries::keptPlaceOf,
                handler,
                closers::remove);
        open(subscriber, subscriber::close);
        return subscriber;
    }

    private void open(Object part, Runnable close) {
        if (isClosed) {
            close.run();
        } else {
            closers.put(part, close);
        }
    }

    /** @throws MalformedException if the name or the count is not allowed */
    public CompletableFuture<TopicCreation> createTopic(String name, int partitionCount) {
        return createTopic(name, partitionCount, Retention.DEFAULT);
    }

    public CompletableFuture<TopicCreation> createTopic(String name, int partitionCount, Retention retention) {
        return createTopic(new CreateTopic(name, partitionCount, retention));
    }

    public CompletableFuture<TopicCreation> createTopic(CreateTopic command) {
        return command.isEncrypted() ? encryption().create(command) : admin.create(command);
    }

    public CompletableFuture<TopicGrowth> growTopic(GrowTopic command) {
        return admin.grow(command);
    }

    /** The topic with the partitions that members of any of its groups show. It outlasts any outage once the topic is found. */
    public CompletableFuture<TopicLayout> layoutAtItsHosts(String name) {
        var result = new CompletableFuture<TopicLayout>();
        topics.find(
                name,
                routes.requestDeadline(),
                topic -> topics.growth.catchUp(
                        topic, () -> result.complete(topics.grown(topic)), result::completeExceptionally),
                result::completeExceptionally);
        return result;
    }

    /** The topic with any partitions that a member has hidden. Call it just after a quorum has answered. */
    public CompletableFuture<TopicLayout> confirmLayout(TopicLayout topic) {
        var result = new CompletableFuture<TopicLayout>();
        topics.growth.confirm(topic, whole -> scheduler.complete(result, whole));
        return result;
    }

    /** Gets a logarithmic proof that the partition's latest checkpoint extends a saved position. */
    public CompletableFuture<ExtensionProof> proveExtension(Position saved) {
        var result = new CompletableFuture<ExtensionProof>();
        topics.locate(
                saved.topicPartition(),
                place -> {
                    var newest = new ProvenCheckpoint(trusted, place.partition(), saved);
                    QuorumQuery.run(
                            routes.main(place.group()),
                            newest,
                            answers -> newest.conclude(saved, answers, queries::withLastMessages, result));
                },
                result::completeExceptionally);
        return result;
    }

    /** The state of each route's hedging. */
    public List<ControlState> controls() {
        return routes.states();
    }

    public LogQueries queries() {
        return queries;
    }

    public CompletableFuture<Topic> topic(String name) {
        var result = new CompletableFuture<Topic>();
        topics.describeAfresh(
                name, routes.requestDeadline(), topic -> onFound(topic, result), result::completeExceptionally);
        return result;
    }

    /** Like {@link #topic}, but it asks nobody about a topic that it has found before, so the terms may be old. */
    public CompletableFuture<Topic> knownTopic(String name) {
        var result = new CompletableFuture<Topic>();
        topics.describe(name, routes.requestDeadline(), topic -> onFound(topic, result), result::completeExceptionally);
        return result;
    }

    /** Finds the topic, and asks what its first message would otherwise wait for. */
    public CompletableFuture<Void> prepareToPublish(String name) {
        var result = new CompletableFuture<TopicLayout>();
        topics.find(
                name,
                routes.requestDeadline(),
                topic -> topics.publishing.prepare(topic, () -> {
                    topic.groups().forEach(group -> routes.main(group).keepReady());
                    onFound(topic, result);
                }),
                result::completeExceptionally);
        return result.thenRun(() -> {});
    }

    private <T extends TopicLayout> void onFound(T topic, CompletableFuture<T> result) {
        // Seven key agreements, which would otherwise fall to the first message.
        topic.groups().forEach(signer::tagKeys);
        result.complete(topic);
    }

    /** Completes with the roster once the group is in it. */
    public CompletableFuture<Roster> addGroup(Charter charter) {
        return admin.addGroup(charter);
    }

    /** One member's answer to one question, unverified. It fails if the member gives none that can be decoded. */
    public CompletableFuture<ToClient> ask(int group, int member, LongFunction<ToNode> question) {
        var result = new CompletableFuture<ToClient>();
        MemberQuestion.ask(routes.main(group), member, question, (link, answer) -> {
            if (answer == null) {
                scheduler.fail(result, new ClientException(Failure.TIMED_OUT, link.failure()));
            } else {
                scheduler.complete(result, answer);
            }
        });
        return result;
    }

    /** Hands evidence to every member of its group, and says how many have taken it. */
    public CompletableFuture<Integer> report(ProvenOffence found) {
        var result = new CompletableFuture<Integer>();
        forks.report(routes.main(found.evidence().group()), found, result::complete);
        return result;
    }

    /** Null unless the client is confined to one member. Any thread may ask. */
    public @Nullable Integer onlyMember() {
        return onlyMember;
    }

    public EncryptionEngine encryption() {
        return new EncryptionEngine(scheduler, trusted, admin, topics, routes);
    }

    public AdminEngine admin() {
        return admin;
    }

    public CompletableFuture<TopicList> listTopics() {
        return admin.list();
    }

    /** Every node's word about itself, by group and then by member. */
    public CompletableFuture<List<MemberStatus>> status(boolean withViews) {
        var result = CompletableFuture.completedFuture(List.<MemberStatus>of());
        for (int group = 0; group < trusted.roster().groups().size(); group++) {
            result = result.thenCombine(
                    statusOf(group, withViews),
                    (earlier, more) ->
                            Stream.concat(earlier.stream(), more.stream()).toList());
        }
        return result;
    }

    public CompletableFuture<List<MemberStatus>> statusOf(int group, boolean withViews) {
        return statusByGroup
                .computeIfAbsent(
                        group,
                        ignored -> new StatusQueries(scheduler, trusted, routes.main(group), statusByGroup.values()))
                .ask(withViews);
    }

    public CompletableFuture<Boolean> hasQuorum(int group) {
        return StatusQueries.hasQuorum(routes.main(group));
    }

    /** Closes every connection, and keeps all positions and unacknowledged messages. */
    public void disconnect() {
        routes.disconnect();
    }

    public void reconnect() {
        if (!isClosed) {
            routes.reconnect();
        }
    }

    /** Fails whatever is unfinished. Take one more turn, so that the futures hear of it. */
    public void close() {
        isClosed = true;
        List.copyOf(closers.values()).forEach(Runnable::run);
        topics.close();
        routes.disconnect();
    }
}
