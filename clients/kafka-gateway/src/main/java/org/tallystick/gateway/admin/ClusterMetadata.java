package org.tallystick.gateway.admin;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.DescribeClusterResponseData;
import org.apache.kafka.common.message.DescribeClusterResponseData.DescribeClusterBroker;
import org.apache.kafka.common.message.DescribeClusterResponseData.DescribeClusterBrokerCollection;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBrokerCollection;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopicCollection;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.MetadataRequest;
import org.tallystick.client.Register;
import org.tallystick.gateway.app.GatewayApp;
import org.tallystick.gateway.fetch.ReceiptTopics;
import org.tallystick.gateway.habits.ClientSoftware;
import org.tallystick.gateway.wire.Futures;
import org.tallystick.gateway.wire.KafkaErrors;
import org.tallystick.ledger.governance.Right;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.roster.Address;

/**
 * Describes the exchange as a Kafka cluster whose brokers are gateways. The one that serves the app leads every partition and coordinates
 * every group. Leaders change behind it without any client having to hear of it.
 *
 * <p>P8: a client must be shown the same cluster on all of its connections, though it may give its name on only some. So a broker's ID
 * follows from its address alone, unless the request could be kafkajs's. Java's client, which always gives its name, is shown further brokers.
 *
 * @param brokers all that clients may turn to, the leader included
 * @param partsGroups whether each gateway is one broker for each group of nodes. P2: the client then has a connection for each, so a batch
 *     can wait for its group without holding up the answers about others. If it were refused instead, its retry could come out of order
 */
public record ClusterMetadata(Node leader, List<Node> brokers, boolean partsGroups) {
    private static final long ORDER_WAIT_MILLIS = 1500;

    /** The highest that it knows. aiokafka asks in a lower one, and kafka-python in 1 or a higher one. */
    private static final int METADATA_VERSION_OF_KAFKAJS = 6;

    private static final int COORDINATOR_VERSION_OF_KAFKAJS = 2;

    /** That of Kafka 2.3. Later releases ask for a coordinator in another version than kafkajs, and give their names. */
    private static final int LAST_METADATA_VERSION_BEFORE_NAMES = 8;

    /** IDs are small, because the Java client numbers coordinators down from the largest integer. */
    private static final int BROKER_IDS = (1 << 29) - 3;

    /** Neighbouring hosts and ports have IDs that differ by small multiples of 1, 31 and 65,537. This is far from all of those. */
    private static final long IDS_BETWEEN_GROUPS = 331_804_471;

    /**
     * P4: to kafkajs all gateways are one broker. It lends a request its sequence numbers under a lock for each broker, so with two
     * a retry could get other numbers while a request to the dead gateway holds its own. It finds the next gateway by its bootstrap servers.
     */
    public static ClusterMetadata shownTo(
            ClientSoftware software, AbstractRequest request, Address leader, List<Address> standbys) {
        boolean isLeaderZero = software.mayKnowOneBrokerOnly() && mayShareKafkajssCoordinator(request);
        boolean isAlone =
                isLeaderZero && request instanceof MetadataRequest && request.version() == METADATA_VERSION_OF_KAFKAJS;
        Node first = isLeaderZero ? new Node(0, leader.host(), leader.port()) : brokerAt(leader);
        Stream<Node> others = standbys.stream()
                .filter(one -> !isAlone && !one.equals(leader))
                .distinct()
                .map(ClusterMetadata::brokerAt);
        return new ClusterMetadata(
                first, Stream.concat(Stream.of(first), others).toList(), software.needsABrokerForEachGroup());
    }

    /** kafka-python and sarama ask for a coordinator just as kafkajs does. They are told of broker 0 there, so their lists must have it too. */
    private static boolean mayShareKafkajssCoordinator(AbstractRequest request) {
        return switch (request) {
            case FindCoordinatorRequest _ -> request.version() == COORDINATOR_VERSION_OF_KAFKAJS;
            case MetadataRequest _ ->
                request.version() >= METADATA_VERSION_OF_KAFKAJS
                        && request.version() <= LAST_METADATA_VERSION_BEFORE_NAMES;
            default -> false;
        };
    }

    /** Gateways at different addresses are different brokers. librdkafka would otherwise overwrite the one's address with the other's, and never come back to it. */
    private static Node brokerAt(Address gateway) {
        int id = Math.floorMod((long) gateway.host().hashCode() + (long) gateway.port() * 65_537, BROKER_IDS);
        return new Node(id, gateway.host(), gateway.port());
    }

    public ClusterMetadata withOneBrokerEach() {
        return new ClusterMetadata(leader, brokers, false);
    }

    private int leaderOf(GatewayApp app, Topic topic, int kafkasIndex) {
        return partsGroups
                ? idFor(leader, app.partitions().groupShownFor(topic, kafkasIndex) * IDS_BETWEEN_GROUPS)
                : leader.id();
    }

    private static int idFor(Node gateway, long distance) {
        return Math.floorMod(gateway.id() + distance, BROKER_IDS);
    }

    /**
     * P8: a client that looks for a way round a frozen leader may wait out its timeout at each of that one's names. So it is told only those
     * that lead these topics, and as many of each standby. An admin client looks for leaders in a list for which it has named no topic.
     */
    private Stream<Node> brokersFor(GatewayApp app, List<MetadataResponseTopic> topics) {
        if (!partsGroups) {
            return brokers.stream();
        }
        List<Long> ofLeaders = topics.stream()
                .flatMap(topic -> topic.partitions().stream())
                .map(partition -> (long) partition.leaderId() - leader.id())
                .distinct()
                .toList();
        List<Long> distances = ofLeaders.isEmpty()
                ? LongStream.range(0, app.client().roster().groups().size())
                        .mapToObj(group -> group * IDS_BETWEEN_GROUPS)
                        .toList()
                : ofLeaders;
        return brokers.stream()
                .flatMap(gateway -> distances.stream()
                        .map(distance -> new Node(idFor(gateway, distance), gateway.host(), gateway.port())));
    }

    /** kafka-python shows any failure to make the list as an empty one. */
    private static CompletableFuture<List<Topic>> allTopicsOf(GatewayApp app, boolean hasQuorum) {
        if (app.revoked().isDone()) {
            return CompletableFuture.completedFuture(List.of());
        }
        List<Topic> lastSeen = hasQuorum ? List.of() : app.topics().lastSeen(app::lists);
        return lastSeen.isEmpty()
                ? app.client()
                        .listTopics()
                        .thenApply(
                                all -> all.topics().stream().filter(app::lists).toList())
                : CompletableFuture.completedFuture(lastSeen);
    }

    public CompletableFuture<MetadataResponseData> metadata(
            GatewayApp app, MetadataRequest request, boolean hasQuorum) {
        CompletableFuture<List<MetadataResponseTopic>> topics = request.isAllTopics()
                ? allTopicsOf(app, hasQuorum)
                        .thenCompose(all -> Futures.forEach(
                                all,
                                topic -> latestCopyOf(app, topic, hasQuorum)
                                        .thenCompose(latest -> withLeaders(app, topic.name(), latest))))
                : Futures.forEach(
                        // Or a short request could ask for a large topic a million times.
                        request.data().topics().stream().distinct().toList(),
                        asked -> asked.name() == null
                                ? find(app, asked.topicId(), hasQuorum)
                                : find(app, asked.name(), hasQuorum));
        return topics.thenCompose(found -> AuthorizedOperations.addTo(answerWith(app, found), request, app));
    }

    /** Python's producers place their first keys by the list of all topics. */
    private static CompletableFuture<Topic> latestCopyOf(GatewayApp app, Topic listed, boolean hasQuorum) {
        return hasQuorum || !app.allows(listed, Right.PUBLISH)
                ? CompletableFuture.completedFuture(app.topics().atLeastAsKnown(listed))
                : app.topics().asItsHostsShow(listed);
    }

    public Address leadersAddress() {
        return new Address(leader.host(), leader.port());
    }

    /** It names the brokers. At this error every client asks again, and none drops a partition's sequence numbers. */
    public MetadataResponseData withoutPartitions(GatewayApp app, MetadataRequest request) {
        return answerWith(
                app,
                request.data().topics().stream()
                        .distinct()
                        .map(asked -> new MetadataResponseTopic()
                                .setName(asked.name())
                                .setTopicId(asked.topicId())
                                .setErrorCode(Errors.LEADER_NOT_AVAILABLE.code()))
                        .toList());
    }

    /** The client learns the topics and their partitions, and asks again before it uses one. */
    public static MetadataResponseData withoutLeaders(MetadataResponseData answer) {
        answer.topics().stream()
                .flatMap(topic -> topic.partitions().stream())
                .forEach(partition ->
                        partition.setLeaderId(Node.noNode().id()).setErrorCode(Errors.LEADER_NOT_AVAILABLE.code()));
        return answer;
    }

    private MetadataResponseData answerWith(GatewayApp app, List<MetadataResponseTopic> topics) {
        return new MetadataResponseData()
                .setClusterId(idOf(app))
                .setControllerId(leader.id())
                .setBrokers(new MetadataResponseBrokerCollection(brokersFor(app, topics)
                        .map(one -> new MetadataResponseBroker()
                                .setNodeId(one.id())
                                .setHost(one.host())
                                .setPort(one.port()))
                        .toList()))
                .setTopics(new MetadataResponseTopicCollection(topics));
    }

    private CompletableFuture<MetadataResponseTopic> find(GatewayApp app, String name, boolean hasQuorum) {
        return app.usableTopic(ReceiptTopics.topicBehind(name))
                .thenCompose(topic -> hasQuorum
                        ? CompletableFuture.completedFuture(topic)
                        : app.topics().asItsHostsShow(topic))
                .thenCompose(topic -> withLeaders(app, name, topic))
                .exceptionally(error -> {
                    short code = KafkaErrors.codeOf(error);
                    return new MetadataResponseTopic()
                            .setName(name)
                            .setErrorCode(
                                    code == Errors.REQUEST_TIMED_OUT.code()
                                            ? Errors.LEADER_NOT_AVAILABLE.code()
                                            : code);
                });
    }

    private CompletableFuture<MetadataResponseTopic> find(GatewayApp app, Uuid id, boolean hasQuorum) {
        return app.client()
                .listTopics()
                .thenCompose(all -> all.topics().stream()
                        .filter(topic ->
                                !topic.isDeleted() && idOf(topic, false).equals(id))
                        .findFirst()
                        .map(topic -> find(app, topic.name(), hasQuorum).thenApply(found -> found.setTopicId(id)))
                        .orElseGet(() -> CompletableFuture.completedFuture(new MetadataResponseTopic()
                                .setName(null)
                                .setTopicId(id)
                                .setErrorCode(Errors.UNKNOWN_TOPIC_ID.code()))));
    }

    /** A secret order says which group holds a partition. Without it the broker is wrong, which serves that partition all the same. */
    private CompletableFuture<MetadataResponseTopic> withLeaders(GatewayApp app, String name, Topic topic) {
        CompletableFuture<?> ordered = partsGroups && topic.groups().size() > 1
                ? app.partitions().learnOrderOf(topic).copy().orTimeout(ORDER_WAIT_MILLIS, TimeUnit.MILLISECONDS)
                : CompletableFuture.completedFuture(null);
        return ordered.handle((_, _) -> describe(app, name, topic));
    }

    private MetadataResponseTopic describe(GatewayApp app, String name, Topic topic) {
        boolean isTwin = !name.equals(topic.name());
        return new MetadataResponseTopic()
                .setName(name)
                .setTopicId(idOf(topic, isTwin))
                .setIsInternal(isTwin
                        || name.equals(Register.topicOf(topic.creator()))
                        || name.equals(Register.briefTopicOf(topic.creator())))
                .setPartitions(IntStream.range(0, topic.partitionCount())
                        .mapToObj(index -> new MetadataResponsePartition()
                                .setPartitionIndex(index)
                                .setLeaderId(leaderOf(app, topic, index))
                                .setLeaderEpoch(RecordBatch.NO_PARTITION_LEADER_EPOCH)
                                .setReplicaNodes(List.of(leaderOf(app, topic, index)))
                                .setIsrNodes(List.of(leaderOf(app, topic, index))))
                        .toList());
    }

    /** Partition IDs are never reused. Kafka reserves the IDs that begin with zeros. */
    static Uuid idOf(Topic topic, boolean isTwin) {
        return new Uuid(isTwin ? 2 : 1, topic.firstPartition());
    }

    private static String idOf(GatewayApp app) {
        return app.client().roster().exchange().toString();
    }

    public DescribeClusterResponseData describe(GatewayApp app) {
        return new DescribeClusterResponseData()
                .setClusterAuthorizedOperations(AuthorizedOperations.ON_THE_CLUSTER)
                .setClusterId(idOf(app))
                .setControllerId(leader.id())
                .setBrokers(new DescribeClusterBrokerCollection(brokersFor(app, List.of())
                        .map(one -> new DescribeClusterBroker()
                                .setBrokerId(one.id())
                                .setHost(one.host())
                                .setPort(one.port()))
                        .toList()));
    }

    public FindCoordinatorResponseData coordinator(FindCoordinatorRequest request) {
        boolean isGroup = request.data().keyType() == FindCoordinatorRequest.CoordinatorType.GROUP.id();
        short code = isGroup ? Errors.NONE.code() : KafkaErrors.codeOf(KafkaErrors.noTransactions());
        String message = isGroup ? null : KafkaErrors.noTransactions().getMessage();
        if (request.version() < FindCoordinatorRequest.MIN_BATCHED_VERSION) {
            return new FindCoordinatorResponseData()
                    .setErrorCode(code)
                    .setErrorMessage(message)
                    .setNodeId(leader.id())
                    .setHost(leader.host())
                    .setPort(leader.port());
        }
        return new FindCoordinatorResponseData()
                .setCoordinators(request.data().coordinatorKeys().stream()
                        .map(key -> new FindCoordinatorResponseData.Coordinator()
                                .setKey(key)
                                .setErrorCode(code)
                                .setErrorMessage(message)
                                .setNodeId(leader.id())
                                .setHost(leader.host())
                                .setPort(leader.port()))
                        .toList());
    }
}
