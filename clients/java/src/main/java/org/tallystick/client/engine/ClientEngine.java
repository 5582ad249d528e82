package org.tallystick.client.engine;

import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.ExtensionProof;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.MemberStatus;
import org.tallystick.client.model.MessageHandler;
import org.tallystick.client.model.Position;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.TopicCreation;
import org.tallystick.client.model.TopicList;
import org.tallystick.ledger.evidence.ProvenOffence;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.roster.Charter;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.wire.NodeStatus;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/**
 * One client. One thread drives it: {@link #setTime}, any number of inputs, {@link #finishTurn}, and again. An input is a
 * call to this class, to a publisher or subscriber that it made, or to a {@link Network.Receiver}. Futures complete and
 * listeners are called within {@link #finishTurn}, and may give further inputs.
 */
public final class ClientEngine {
    /** What {@link #finishTurn} returns when only an input can give the client work. */
    public static final long NEVER = Long.MAX_VALUE;

    private final ClientContext clientContext;
    private final Routes routes;
    private final TopicDirectory topicDirectory;

    public ClientEngine(Identity identity, ClientOptions options, Network network, RandomGenerator random) {
        this.clientContext = new ClientContext(identity, options, network, random);
        this.routes = new Routes(clientContext);
        this.topicDirectory = new TopicDirectory(clientContext, routes);
    }

    /** The monotonic time drives timers. The wall clock only numbers a publisher's session. */
    public void setTime(long monotonicMicros, long wallMillis) {
        clientContext.scheduler.advanceTo(monotonicMicros);
        clientContext.wallMillis = wallMillis;
    }

    /** Runs the timers and sends what the inputs led to. Returns the monotonic time by which to take another turn. */
    public long finishTurn() {
        return clientContext.scheduler.run();
    }

    public PublisherEngine newPublisher(PublisherOptions options) {
        return newPublisher(options, bytes -> {});
    }

    /** @param onReleased gets each message's {@link PendingMessage#costBytes} once the engine has let go of it */
    public PublisherEngine newPublisher(PublisherOptions options, IntConsumer onReleased) {
        // Deriving the keys takes as long as dozens of publishes, so the first message should not pay for it.
        if (clientContext.roster.groups().size() == 1) {
            clientContext.tagKeys(0);
        }
        return new PublisherEngine(clientContext, routes, topicDirectory, options, onReleased);
    }

    public SubscriberEngine newSubscriber(MessageHandler handler) {
        return new SubscriberEngine(clientContext, routes, topicDirectory, handler);
    }

    /** @throws MalformedException if the name or the count is not allowed */
    public CompletableFuture<TopicCreation> createTopic(String name, int partitionCount) {
        return createTopic(name, partitionCount, Retention.DEFAULT);
    }

    public CompletableFuture<TopicCreation> createTopic(String name, int partitionCount, Retention retention) {
        return createTopic(new CreateTopic(name, partitionCount, retention));
    }

    public CompletableFuture<TopicCreation> createTopic(CreateTopic command) {
        return topicDirectory.create(command);
    }

    /** Gets a logarithmic proof that the partition's latest checkpoint extends a saved position. */
    public CompletableFuture<ExtensionProof> proveExtension(Position saved) {
        var result = new CompletableFuture<ExtensionProof>();
        int index = saved.topicPartition().partition();
        topicDirectory.find(
                saved.topicPartition().topic(),
                clientContext.requestDeadline(),
                topic -> {
                    if (index >= topic.partitionCount()) {
                        result.completeExceptionally(TopicDirectory.noSuchPartition(topic, index));
                        return;
                    }
                    var newest = new ProvenCheckpoint(clientContext, topic.partitionId(index), saved);
                    QuorumQuery.run(
                            clientContext,
                            routes.main(topic.groupOf(index)),
                            newest,
                            answers -> newest.conclude(saved, answers, result));
                },
                result::completeExceptionally);
        return result;
    }

    public LogQueries queries() {
        return new LogQueries(clientContext, routes, topicDirectory);
    }

    public CompletableFuture<Topic> topic(String name) {
        var result = new CompletableFuture<Topic>();
        topicDirectory.find(
                name,
                clientContext.requestDeadline(),
                topic -> {
                    // Seven key agreements, which would otherwise fall to the first message.
                    topic.groups().forEach(clientContext::tagKeys);
                    result.complete(topic);
                },
                result::completeExceptionally);
        return result;
    }

    /** Completes with the roster once the group is in it. */
    public CompletableFuture<Roster> addGroup(Charter charter) {
        return topicDirectory.addGroup(charter);
    }

    /** One member's answer to one question, unverified. It fails if the member gives none that can be decoded. */
    public CompletableFuture<ToClient> ask(int group, int member, LongFunction<ToNode> question) {
        var result = new CompletableFuture<ToClient>();
        Link link = routes.main(group).linkTo(member);
        link.ask(question, answer -> {
            if (answer == null) {
                clientContext.fail(result, new ClientException(Failure.TIMED_OUT, link.failure));
            } else {
                clientContext.complete(result, answer);
            }
        });
        return result;
    }

    /** Hands evidence to every member of its group, and says how many have taken it. */
    public CompletableFuture<Integer> report(ProvenOffence found) {
        var result = new CompletableFuture<Integer>();
        clientContext.forkReporter.report(routes.main(found.evidence().group()), found, result::complete);
        return result;
    }

    public AdminEngine admin() {
        return new AdminEngine(clientContext, topicDirectory);
    }

    public CompletableFuture<TopicList> listTopics() {
        return topicDirectory.list();
    }

    /** Every node's word about itself, by group and then by member. */
    public CompletableFuture<List<MemberStatus>> status(boolean withViews) {
        var result = CompletableFuture.completedFuture(List.<MemberStatus>of());
        for (int group = 0; group < clientContext.roster.groups().size(); group++) {
            result = result.thenCombine(
                    statusOf(group, withViews),
                    (earlier, more) ->
                            Stream.concat(earlier.stream(), more.stream()).toList());
        }
        return result;
    }

    public CompletableFuture<List<MemberStatus>> statusOf(int group, boolean withViews) {
        var result = new CompletableFuture<List<MemberStatus>>();
        var answers = new TreeMap<Integer, NodeStatus>();
        QuorumQuery.run(
                clientContext,
                routes.main(group),
                id -> new ToNode.StatusQuery(id, withViews),
                (member, answer) -> {
                    if (answer instanceof ToClient.Status status) {
                        answers.put(member, status.status());
                    }
                    return answers.containsKey(member);
                },
                clientContext.members().size(),
                count -> result.complete(clientContext.members().stream()
                        .map(member -> new MemberStatus(
                                group, member, clientContext.roster.memberName(member), answers.get(member)))
                        .toList()));
        return result;
    }

    /** Closes every connection, and keeps all positions and unacknowledged messages. */
    public void disconnect() {
        routes.disconnect();
    }

    public void reconnect() {
        if (!clientContext.isClosed) {
            routes.reconnect();
        }
    }

    /** Fails whatever is unfinished. Take one more turn, so that the futures hear of it. */
    public void close() {
        clientContext.isClosed = true;
        List.copyOf(clientContext.closers).forEach(Runnable::run);
        topicDirectory.close();
        routes.disconnect();
    }
}
