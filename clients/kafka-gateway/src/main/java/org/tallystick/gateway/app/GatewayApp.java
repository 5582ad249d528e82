package org.tallystick.gateway.app;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Predicate;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.client.ClientForPositions;
import org.tallystick.client.KafkaNumbers;
import org.tallystick.client.Register;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.client.positions.PositionsClient;
import org.tallystick.gateway.habits.ClientSoftware;
import org.tallystick.gateway.wire.Futures;
import org.tallystick.gateway.wire.KafkaErrors;
import org.tallystick.ledger.governance.AppSet;
import org.tallystick.ledger.governance.GuestRights;
import org.tallystick.ledger.governance.Right;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.governance.TopicCreationRules;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Names;

/** One credential's access to the exchange, shared by all connections that log in as it. Thread-safe. */
public final class GatewayApp {
    /** The members' clocks, and so the certified times, may be this far behind the gateway's. */
    public static final long CLOCKS_APART_MILLIS = 60_000;

    private static final Logger LOG = LoggerFactory.getLogger(GatewayApp.class);

    private final TallyClient client;
    private final String member;
    private final AppId id;
    private final TopicPolicy policy;
    private final boolean hasItsMembersSecret;

    /** The common names whose refusal is in the gateway's log. */
    private final Set<String> reported = ConcurrentHashMap.newKeySet();

    private final KnownTopics topics;
    private final KafkaNumbers numbers;
    private final KafkaPartitions partitions = new KafkaPartitions(this);
    private final LastRecoveries recoveries = new LastRecoveries(this);

    private final Map<Integer, QuorumContact> contactsByGroup = new ConcurrentHashMap<>();

    private final Map<Integer, QuorumCheck> quorumsByGroup = new ConcurrentHashMap<>();

    private CompletableFuture<?> askingIfRevoked = CompletableFuture.completedFuture(null);
    private final CompletableFuture<ClientException> revoked = new CompletableFuture<>();

    public GatewayApp(TallyClient client, String member, AppId id) {
        this(client, member, id, TopicPolicy.DEFAULT, false);
    }

    public GatewayApp(TallyClient client, String member, AppId id, TopicPolicy policy, boolean hasItsMembersSecret) {
        this.hasItsMembersSecret = hasItsMembersSecret;
        this.policy = policy;
        this.client = client;
        this.member = member;
        this.id = id;
        this.topics = new KnownTopics(client, id.isGuest(), this::noteIfRevoked);
        this.numbers = new KafkaNumbers(client);
    }

    public TallyClient client() {
        return client;
    }

    public PositionsClient forPositions() {
        return ClientForPositions.of(client);
    }

    public String name() {
        return member + "/" + id.name();
    }

    /** The client library creates those topics, on terms of its own. */
    public boolean keepsRegistersIn(String topic) {
        String holder = TopicCreationRules.registerHolderOf(member, id);
        return topic.equals(Register.topicOf(holder)) || topic.equals(Register.briefTopicOf(holder));
    }

    public TopicPolicy policy() {
        return policy;
    }

    public AppId id() {
        return id;
    }

    /** @param timers any of the gateway's threads */
    public QuorumCheck quorumOf(int group, ScheduledExecutorService timers) {
        return quorumsByGroup.computeIfAbsent(
                group,
                _ -> new QuorumCheck(() -> Futures.attempt(() -> client.hasQuorum(group)), timers, System::nanoTime));
    }

    public QuorumContact contactWith(int group) {
        return contactsByGroup.computeIfAbsent(group, _ -> new QuorumContact(System::nanoTime));
    }

    /** Completes if the governance log shows that the credential is revoked, or a quorum that it has expired. Either is for good. */
    public CompletableFuture<ClientException> revoked() {
        return revoked;
    }

    /** Call it with the library's errors. */
    public void onError(Throwable error) {
        noteIfRevoked(error);
        if (KafkaErrors.is(Failure.UNAVAILABLE, error)) {
            askIfRevoked();
        }
    }

    /** Members answer no question of a revoked app, which looks like an outage. Only the governance log tells the two apart. */
    public synchronized void askIfRevoked() {
        if (!revoked.isDone() && askingIfRevoked.isDone()) {
            askingIfRevoked = client.governance().read(_ -> true).whenComplete((_, error) -> noteIfRevoked(error));
        }
    }

    private void noteIfRevoked(@Nullable Throwable error) {
        if (error != null
                && KafkaErrors.causeOf(error) instanceof ClientException known
                && known.failure() == Failure.REVOKED) {
            revoked.complete(known);
        }
    }

    /** As it was a few seconds ago. Fails with Kafka's error if there is no such topic, or this gateway does not serve it. */
    public CompletableFuture<Topic> topic(@Nullable String topic) {
        if (topic == null || !Names.isValid(topic)) {
            return CompletableFuture.failedFuture(invalidName());
        }
        return topics.find(topic).thenApply(found -> {
            if (found.isDeleted()) {
                throw new UnknownTopicOrPartitionException("The members have deleted " + topic + ".");
            }
            if (!policy.serves(found, member)) {
                throw notListed(found);
            }
            return found;
        });
    }

    public KafkaPartitions partitions() {
        return partitions;
    }

    public KafkaNumbers numbers() {
        return numbers;
    }

    public LastRecoveries recoveries() {
        return recoveries;
    }

    public KnownTopics topics() {
        return topics;
    }

    public static InvalidTopicException invalidName() {
        return new InvalidTopicException("A topic's name is 1 to 249 letters, digits, dots, dashes and underscores.");
    }

    /** Most of Kafka's answers have no room for a reason, so the operator is told too. */
    private TopicAuthorizationException notListed(Topic topic) {
        String reason = "The topic '" + topic.name() + "' belongs to " + topic.owner()
                + ", which its name does not show. If " + name()
                + " means to use that member's topic, start the gateway with --common-topics " + topic.name()
                + ". Otherwise give the app's own topic a name that begins with '" + member + ".'.";
        if (reported.add(topic.name())) {
            LOG.warn("{}", reason);
        }
        return new TopicAuthorizationException(reason);
    }

    /** Like {@link #topic}, but it also fails if the app may neither read it nor publish to it. */
    public CompletableFuture<Topic> usableTopic(@Nullable String topic) {
        if (revoked.isDone()) {
            // The copies still show the rights that it had.
            return CompletableFuture.failedFuture(KafkaErrors.asKafkas(revoked.resultNow()));
        }
        Predicate<Topic> isUsable = found -> allows(found, Right.READ) || allows(found, Right.PUBLISH);
        return lookAgainUnless(isUsable, topic).thenCompose(_ -> topic(topic)).thenApply(found -> {
            if (!isUsable.test(found)) {
                throw forbidden("use", Right.READ, found);
            }
            return found;
        });
    }

    /** Whether a list of all topics has it. A consumer's pattern is matched against that list, and one unreadable match stops the consumer. librdkafka matches internal topics too, so all registers are left out, also those of guests. */
    public boolean lists(Topic topic) {
        return policy.serves(topic, member) && allows(topic, Right.READ) && !TopicCreationRules.holdsRegisters(topic);
    }

    /** Without that it opens no encrypted record. */
    public boolean hasItsMembersSecret() {
        return hasItsMembersSecret;
    }

    /** Whether it can open records there that must not be copied into a plain topic. No framework copies its connectors' settings. */
    public boolean readsSecretsIn(Topic topic) {
        return hasItsMembersSecret && topic.isEncrypted() && lists(topic) && !keepsItsConnectorsIn(topic);
    }

    private boolean keepsItsConnectorsIn(Topic topic) {
        return topic.isCompacted()
                && TopicPolicy.isForConnectors(topic.name())
                && topic.access().readers().equals(AppSet.of(name()));
    }

    public String member() {
        return member;
    }

    /** Whether it will do for an app that has asked for an encrypted topic of that name. */
    public boolean keepsSecrets(Topic topic) {
        return topic.isEncrypted() && policy.expectsOwnerOf(topic, member);
    }

    /** Completes with false if the topic did not suffice, and no quorum has said how it is now. */
    private CompletableFuture<Boolean> lookAgainUnless(Predicate<Topic> suffices, @Nullable String topic) {
        return topic(topic)
                .thenCompose(found -> suffices.test(found) ? CompletableFuture.completedFuture(true) : topics.look());
    }

    private TopicAuthorizationException forbidden(String verb, Right right, Topic topic) {
        return new TopicAuthorizationException(name() + " may not " + verb + " the topic '" + topic.name() + "'. "
                + (id.isGuest() ? GuestRights.howToGet(member) : topic.howToGet(right, "A quorum of members")));
    }

    /**
     * Fails with Kafka's error unless the partition exists and the governance log lets this app use it so. The members enforce
     * that in any case: this only finds the right error for the client.
     */
    public CompletableFuture<TopicPartition> partition(@Nullable String topic, int index, Right right) {
        if (revoked.isDone()) {
            return CompletableFuture.failedFuture(KafkaErrors.asKafkas(revoked.resultNow()));
        }
        return lookAgainUnless(found -> allows(found, right) && index < found.partitionCount(), topic)
                .thenCompose(isCertain -> topic(topic).thenApply(found -> {
                    if (index >= found.partitionCount() && !isCertain) {
                        throw new NotLeaderOrFollowerException("Too few members answer to tell whether " + topic
                                + " has gained a partition " + index + ".");
                    }
                    if (index < 0 || index >= found.partitionCount()) {
                        throw new UnknownTopicOrPartitionException(topic + " has no partition " + index + ".");
                    }
                    if (!allows(found, right)) {
                        throw forbidden(right.verb(), right, found);
                    }
                    return new TopicPartition(found.name(), index);
                }));
    }

    public boolean allows(Topic topic, Right right) {
        return topic.access().of(right).includes(member, id.name());
    }

    /** Whether that client may know a broker here for each group of nodes. */
    public boolean isSeveralBrokersTo(ClientSoftware software) {
        return software.needsABrokerForEachGroup() && client().roster().groups().size() > 1;
    }
}
