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
import org.tallystick.client.model.Extension;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.MemberStatus;
import org.tallystick.client.model.MessageHandler;
import org.tallystick.client.model.Position;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.TopicCreation;
import org.tallystick.client.model.TopicList;
import org.tallystick.ledger.evidence.Case;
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

    private final Context context;
    private final Routes routes;
    private final Topics topics;

    public ClientEngine(Identity identity, ClientOptions options, Network network, RandomGenerator random) {
        this.context = new Context(identity, options, network, random);
        this.routes = new Routes(context);
        this.topics = new Topics(context, routes);
    }

    /** The monotonic time drives timers. The wall clock only numbers a publisher's session. */
    public void setTime(long monotonicMicros, long wallMillis) {
        context.agenda.advanceTo(monotonicMicros);
        context.wallMillis = wallMillis;
    }

    /** Runs the timers and sends what the inputs led to. Returns the monotonic time by which to take another turn. */
    public long finishTurn() {
        return context.agenda.run();
    }

    public PublisherEngine newPublisher(PublisherOptions options) {
        return newPublisher(options, bytes -> {});
    }

    /** @param onReleased gets each message's {@link Pending#costBytes} once the engine has let go of it */
    public PublisherEngine newPublisher(PublisherOptions options, IntConsumer onReleased) {
        // Deriving the keys takes as long as dozens of publishes, so the first message should not pay for it.
        if (context.roster.groups().size() == 1) {
            context.tagKeys(0);
        }
        return new PublisherEngine(context, routes, topics, options, onReleased);
    }

    public SubscriberEngine newSubscriber(MessageHandler handler) {
        return new SubscriberEngine(context, routes, topics, handler);
    }

    /** @throws MalformedException if the name or the count is not allowed */
    public CompletableFuture<TopicCreation> createTopic(String name, int partitionCount) {
        return createTopic(name, partitionCount, Retention.DEFAULT);
    }

    public CompletableFuture<TopicCreation> createTopic(String name, int partitionCount, Retention retention) {
        return createTopic(new CreateTopic(name, partitionCount, retention));
    }

    public CompletableFuture<TopicCreation> createTopic(CreateTopic command) {
        return topics.create(command);
    }

    /** Gets a logarithmic proof that the partition's latest checkpoint extends a saved position. */
    public CompletableFuture<Extension> proveExtension(Position saved) {
        var result = new CompletableFuture<Extension>();
        int index = saved.topicPartition().partition();
        topics.find(
                saved.topicPartition().topic(),
                context.requestDeadline(),
                topic -> {
                    if (index >= topic.partitionCount()) {
                        result.completeExceptionally(Topics.noSuchPartition(topic, index));
                        return;
                    }
                    var newest = new ProvenCheckpoint(context, topic.partitionId(index), saved);
                    Survey.run(
                            context,
                            routes.main(topic.groupOf(index)),
                            newest,
                            answers -> newest.conclude(saved, answers, result));
                },
                result::completeExceptionally);
        return result;
    }

    public LogQueries queries() {
        return new LogQueries(context, routes, topics);
    }

    public CompletableFuture<Topic> topic(String name) {
        var result = new CompletableFuture<Topic>();
        topics.find(
                name,
                context.requestDeadline(),
                topic -> {
                    // Seven key agreements, which would otherwise fall to the first message.
                    topic.groups().forEach(context::tagKeys);
                    result.complete(topic);
                },
                result::completeExceptionally);
        return result;
    }

    /** Completes with the roster once the group is in it. */
    public CompletableFuture<Roster> addGroup(Charter charter) {
        return topics.addGroup(charter);
    }

    /** One member's answer to one question, unverified. It fails if the member gives none that can be decoded. */
    public CompletableFuture<ToClient> ask(int group, int member, LongFunction<ToNode> question) {
        var result = new CompletableFuture<ToClient>();
        Link link = routes.main(group).linkTo(member);
        link.ask(question, answer -> {
            if (answer == null) {
                context.fail(result, new ClientException(Failure.TIMED_OUT, link.failure));
            } else {
                context.complete(result, answer);
            }
        });
        return result;
    }

    /** Hands evidence to every member of its group, and says how many have taken it. */
    public CompletableFuture<Integer> report(Case found) {
        var result = new CompletableFuture<Integer>();
        context.forks.report(routes.main(found.evidence().group()), found, result::complete);
        return result;
    }

    public Motions motions() {
        return new Motions(context, topics);
    }

    public CompletableFuture<TopicList> listTopics() {
        return topics.list();
    }

    /** Every node's word about itself, by group and then by member. */
    public CompletableFuture<List<MemberStatus>> status(boolean withViews) {
        var result = CompletableFuture.completedFuture(List.<MemberStatus>of());
        for (int group = 0; group < context.roster.groups().size(); group++) {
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
        Survey.run(
                context,
                routes.main(group),
                id -> new ToNode.StatusQuery(id, withViews),
                (member, answer) -> {
                    if (answer instanceof ToClient.Status status) {
                        answers.put(member, status.status());
                    }
                    return answers.containsKey(member);
                },
                context.members().size(),
                count -> result.complete(context.members().stream()
                        .map(member ->
                                new MemberStatus(group, member, context.roster.memberName(member), answers.get(member)))
                        .toList()));
        return result;
    }

    /** Closes every connection, and keeps all positions and unacknowledged messages. */
    public void disconnect() {
        routes.disconnect();
    }

    public void reconnect() {
        if (!context.isClosed) {
            routes.reconnect();
        }
    }

    /** Fails whatever is unfinished. Take one more turn, so that the futures hear of it. */
    public void close() {
        context.isClosed = true;
        List.copyOf(context.closers).forEach(Runnable::run);
        topics.close();
        routes.disconnect();
    }
}
