package org.tallystick.client;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.audit.Auditor;
import org.tallystick.client.audit.PeriodProver;
import org.tallystick.client.audit.PeriodRequest;
import org.tallystick.client.engine.LogQueries;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.ControlState;
import org.tallystick.client.model.ExtensionProof;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.GroupLag;
import org.tallystick.client.model.Identity;
import org.tallystick.client.model.LogSpan;
import org.tallystick.client.model.MemberStatus;
import org.tallystick.client.model.MessageHandler;
import org.tallystick.client.model.PartitionOrder;
import org.tallystick.client.model.PartitionSize;
import org.tallystick.client.model.Position;
import org.tallystick.client.model.PositionWarning;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.QueryResult;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.Start;
import org.tallystick.client.model.TopicCreation;
import org.tallystick.client.model.TopicGrowth;
import org.tallystick.client.model.TopicList;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.client.offline.PeriodProof;
import org.tallystick.client.offline.ProofFiles;
import org.tallystick.client.offline.ProvenMessage;
import org.tallystick.client.positions.GroupMembership;
import org.tallystick.client.positions.LagSurvey;
import org.tallystick.client.positions.PositionsClient;
import org.tallystick.config.ClientProfile;
import org.tallystick.config.KeyWrapping;
import org.tallystick.config.RosterMemory;
import org.tallystick.ledger.audit.AuditReport;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.evidence.ProvenOffence;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.GrowTopic;
import org.tallystick.ledger.governance.PlacementProof;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.governance.TopicLayout;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.proof.Anchor;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Charter;
import org.tallystick.ledger.roster.GroupTree;
import org.tallystick.ledger.roster.Roster;

/** One app's access to an exchange. Thread-safe. Futures complete on the client's thread, so do not block in them. */
public final class TallyClient implements AutoCloseable {
    private final ClientRuntime runtime;
    private final boolean ownsRuntime;
    private final Identity identity;
    private final EngineDriver driver;

    /** Its publishers and subscribers, to be told when it closes. */
    private final Set<Runnable> closers = ConcurrentHashMap.newKeySet(2);

    final PositionsClient forPositions = new ClientForPositions(this);

    private final CompletableFuture<Void> closed = new CompletableFuture<>();
    private volatile boolean isClosing;

    TallyClient(ClientRuntime runtime, boolean ownsRuntime, Identity identity, EngineDriver driver) {
        this.runtime = runtime;
        this.ownsRuntime = ownsRuntime;
        this.identity = identity;
        this.driver = driver;
    }

    /** A client with threads of its own. To run many, share a {@link ClientRuntime}. */
    public static TallyClient connect(Identity identity, ClientOptions options) {
        return connect(identity, RosterMemory.NONE, options);
    }

    private static TallyClient connect(Identity identity, RosterMemory memory, ClientOptions options) {
        var runtime = ClientRuntime.forOneClient();
        try {
            return runtime.connect(identity, memory, options, true);
        } catch (RuntimeException e) {
            runtime.close();
            throw e;
        }
    }

    public static TallyClient connect(ClientProfile profile, ClientOptions options) {
        return connect(
                ClientRuntime.identityOf(profile), profile.rosterMemory(), ClientRuntime.homedBy(profile, options));
    }

    /** @throws ConfigException if the profile or its roster is missing or wrong */
    public static TallyClient connect(Path profile, ClientOptions options) {
        return connect(ClientProfile.read(profile), options);
    }

    /** With the added groups that the client has come across so far. {@link #listTopics} finds them all. */
    public Roster roster() {
        return driver.network.latest(identity.roster());
    }

    public Publisher newPublisher(PublisherOptions options) {
        requireOpen();
        return new Publisher(this, driver, identity.credential().app(), options);
    }

    /** A subscriber to {@link Subscriber#poll}. */
    public Subscriber newSubscriber() {
        requireOpen();
        return new Subscriber(this, driver, null);
    }

    /** A subscriber that needs no thread. */
    public Subscriber newSubscriber(MessageHandler handler) {
        requireOpen();
        return new Subscriber(this, driver, handler);
    }

    /** A topic that keeps its messages for 30 days, and that only the apps of this app's member may read and publish to. */
    public CompletableFuture<TopicCreation> createTopic(String name, int partitionCount) {
        return createTopic(name, partitionCount, Retention.DEFAULT);
    }

    /** @throws IllegalArgumentException if the name or the count is not allowed */
    public CompletableFuture<TopicCreation> createTopic(String name, int partitionCount, Retention retention) {
        return createTopic(commandFor(name, partitionCount, retention));
    }

    /** A topic for these publishers and readers. Widening either list later takes a quorum. */
    public CompletableFuture<TopicCreation> createTopic(String name, int partitionCount, Access access) {
        return createTopic(name, partitionCount, Retention.DEFAULT, access);
    }

    public CompletableFuture<TopicCreation> createTopic(
            String name, int partitionCount, Retention retention, Access access) {
        return createTopic(commandFor(name, partitionCount, retention).with(access));
    }

    private static CreateTopic commandFor(String name, int partitionCount, Retention retention) {
        try {
            return new CreateTopic(name, partitionCount, retention);
        } catch (MalformedException e) {
            throw new IllegalArgumentException("Cannot create topic '" + name + "': " + e.getMessage() + ".", e);
        }
    }

    /**
     * For a topic with any option, such as {@link CreateTopic#checksSignatures}. If the name is taken, the call succeeds only if the topic
     * is this member's, and has these terms or was created with them. Otherwise it fails with {@code TOPIC_DIFFERS}.
     */
    public CompletableFuture<TopicCreation> createTopic(CreateTopic command) {
        return call(() -> driver.engine.createTopic(command));
    }

    /**
     * Adds partitions to one of this member's topics, until it has so many. The future completes once they take messages, and it is safe to
     * repeat the call. Keys then pick their partitions by the new count, so a key's messages from before and after have no order.
     *
     * @throws IllegalArgumentException if the name or the count is not allowed
     */
    public CompletableFuture<TopicGrowth> growTopic(String name, int partitionCount) {
        try {
            return growTopic(new GrowTopic(name, partitionCount));
        } catch (MalformedException e) {
            throw new IllegalArgumentException("Cannot grow topic '" + name + "': " + e.getMessage() + ".", e);
        }
    }

    /** The same, for new partitions in other groups. */
    public CompletableFuture<TopicGrowth> growTopic(GrowTopic command) {
        return call(() -> driver.engine.growTopic(command));
    }

    /** A topic's partitions, as any one of the groups of nodes that host it shows them. It needs no group 0, and waits while none answers. */
    public CompletableFuture<TopicLayout> layoutAtItsHosts(String topic) {
        return call(() -> driver.engine.layoutAtItsHosts(topic));
    }

    CompletableFuture<TopicLayout> confirmLayout(TopicLayout topic) {
        return call(() -> driver.engine.confirmLayout(topic));
    }

    /**
     * Adds to a receipt of an encrypted topic the key of its one message, so that whoever gets it can read that message and no other.
     * A receipt of a plain topic comes back as it is.
     */
    public CompletableFuture<Receipt> open(Receipt receipt) {
        return call(() -> driver.engine.encryption().open(receipt));
    }

    /**
     * The same for a receipt's file. It keeps and counts a renewal by {@code tally anchor}, which a decoded receipt has lost.
     *
     * @throws InvalidProofException if it is no receipt, or is sealed and not conclusive
     */
    public CompletableFuture<byte[]> open(byte[] receiptFile) throws InvalidProofException {
        Receipt receipt = Receipt.logged(receiptFile, roster());
        if (!receipt.isSealed()) {
            InvalidProofException.check(
                    receipt.messageKey() != null
                            || !receipt.provenance().placement().isEncrypted(),
                    "its publisher did not encrypt it");
            return CompletableFuture.completedFuture(receiptFile);
        }
        // A forged receipt could pass another message off as its own.
        InvalidProofException.check(
                ProofFiles.check(receiptFile, roster()).isConclusive(),
                "it rests on retired keys, so renew it first with `tally anchor`");
        // The key comes last, and so a renewal in front still counts.
        return keyOf(ProvenMessage.of(receipt, receipt.latestRoster(roster())))
                .thenApply(key -> new ByteWriter().raw(receiptFile).raw(key).toArray());
    }

    /**
     * How Kafka's clients number the partitions of a topic that this client has found. For an encrypted one it fails with {@link
     * Failure#NO_KEY} if the app may not have its key.
     */
    public CompletableFuture<PartitionOrder> partitionOrderOf(TopicLayout topic) {
        return topic.isEncrypted()
                ? call(() -> driver.engine.encryption().partitionOrderOf(topic))
                : CompletableFuture.completedFuture(PartitionOrder.natural(topic));
    }

    /** Gets a logarithmic proof that the partition's latest checkpoint extends a saved position, reading nothing between. */
    public CompletableFuture<ExtensionProof> proveExtension(Position saved) {
        return call(() -> driver.engine.proveExtension(saved));
    }

    /** Which offsets a partition holds, as positions that can be saved. */
    public CompletableFuture<LogSpan> span(TopicPartition partition) {
        return call(() -> driver.engine.queries().span(partition));
    }

    /** Cheaper than {@link #span} in an idle partition. Do not save its end, which the loss of a mere checkpoint would make void. */
    public CompletableFuture<LogSpan> spanOfOffsets(TopicPartition partition) {
        return call(() -> driver.engine.queries().spanOfOffsets(partition));
    }

    /** Like {@link #spanOfOffsets}, with the bytes that the partition keeps. */
    public CompletableFuture<PartitionSize> sizeOf(TopicPartition partition) {
        return call(() -> driver.engine.queries().sizeOf(partition));
    }

    /** The receipt of any message that the app may read. Empty if the log has not reached the offset, or has trimmed it. */
    public CompletableFuture<Optional<Receipt>> receiptAt(TopicPartition partition, long offset) {
        return call(() -> driver.engine.queries().receiptAt(partition, offset));
    }

    /** The same for this offset and those after it, far faster than one by one. Beyond the first, they take about so many bytes at most. */
    public CompletableFuture<List<Receipt>> receiptsFrom(TopicPartition partition, long offset, int aboutBytes) {
        return call(() -> driver.engine.queries().receiptsFrom(partition, offset, aboutBytes));
    }

    /** The offset of the first kept message whose certified time is not before this, or else the end of the log. */
    public CompletableFuture<Long> offsetAt(TopicPartition partition, long timeMillis) {
        return call(() -> driver.engine.queries().offsetAt(partition, timeMillis));
    }

    /** The number of the last recovery of the group of nodes that hosts the partition, or 0 if it has had none. */
    public CompletableFuture<QueryResult<Integer>> lastRecoveryOf(TopicPartition partition) {
        return call(() -> driver.engine.queries().lastRecoveryOf(partition));
    }

    /**
     * Where to go on from a bare offset that was reached while {@code recovery} was the last. That is the same offset, unless the members
     * that answer show that a later recovery may have given up messages below it.
     */
    public CompletableFuture<Long> keptUpTo(TopicPartition partition, long offset, long recovery) {
        return call(() -> driver.engine.queries().keptUpTo(partition, offset, recovery));
    }

    <T> CompletableFuture<T> ask(Function<LogQueries, CompletableFuture<T>> question) {
        return call(() -> question.apply(driver.engine.queries()));
    }

    CompletableFuture<LogQueries.LastWrite> lastWriteOf(TopicPartition partition, PublisherId publisher) {
        return call(() -> driver.engine.queries().lastWriteOf(partition, publisher));
    }

    CompletableFuture<Long> nextSequenceOf(TopicPartition partition, PublisherId publisher) {
        return call(() -> driver.engine.queries().nextSequenceOf(partition, publisher));
    }

    CompletableFuture<Optional<Receipt>> receiptOfLogged(TopicPartition partition, long offset) {
        return call(() -> driver.engine.queries().receiptOfLogged(partition, offset));
    }

    /** 32 bytes that only this credential's keys give, such as a key for what the app keeps in a register. Every member can read that. */
    public byte[] secretFor(String purpose) {
        return KeyWrapping.derive(
                identity.keys().signing().seed(),
                "app-secret",
                out -> out.put(identity.roster().exchange()).string(purpose));
    }

    /** A value that is kept in the exchange, and that only this credential's keys can write. */
    public Register register(String name) {
        return new Register(this, name, Register.Kind.OF_THE_KEYS);
    }

    /** One that expires half an hour after its last write, so that frequent writes take little room on the disks. */
    public Register briefRegister(String name) {
        return new Register(this, name, Register.Kind.BRIEF);
    }

    /** One that belongs to the member's and the app's names, and so outlives a change of the app's keys. */
    public Register appWideRegister(String name) {
        return new Register(this, name, Register.Kind.APP_WIDE);
    }

    /** Where a reader, or the Kafka consumer group, of this name goes on. It does not resume from what a revoked key may have moved. Other warnings are logged. */
    public SavedPositions savedPositions(String group) {
        return new SavedPositions(this, group, null);
    }

    /** @param onWarning hears, before {@link SavedPositions#resume} starts to read, which positions are in doubt. It must not block. If it throws, nothing is read */
    public SavedPositions savedPositions(String group, Consumer<PositionWarning> onWarning) {
        return new SavedPositions(this, group, onWarning);
    }

    /**
     * Reads a share of the topic's partitions, beside the app's other processes that join this group. Positions that are in doubt are treated as by {@link #savedPositions(String)}.
     *
     * @param otherwise where the group starts if it has no {@linkplain #savedPositions saved positions} in the topic
     */
    public GroupSubscriber joinGroup(String group, String topic, Start otherwise) {
        return join(group, topic, otherwise, null);
    }

    /** @param onWarning as for {@link #savedPositions(String, Consumer)} */
    public GroupSubscriber joinGroup(String group, String topic, Start otherwise, Consumer<PositionWarning> onWarning) {
        return join(group, topic, otherwise, onWarning);
    }

    private GroupSubscriber join(
            String group, String topic, Start otherwise, @Nullable Consumer<PositionWarning> onWarning) {
        if (otherwise instanceof Position) {
            throw new IllegalArgumentException("A position belongs to one partition, so a group cannot start there");
        }
        return new GroupSubscriber(this, GroupMembership.begin(forPositions, group, topic, otherwise, onWarning));
    }

    /**
     * How far behind the groups of all this member's apps are, Kafka's too. It waits, so do not call it on a client's thread.
     *
     * @param usedWithin it finds the groups by reading all that the apps have saved for so long. A group that is in use saves daily at least
     * @throws ClientException if too few members answer
     */
    public List<GroupLag> lags(Duration usedWithin) {
        if (!mayBlock()) {
            throw new IllegalStateException("A client's own thread must not wait for it");
        }
        var clock = governance().clock(GroupTree.ROOT).join();
        if (clock.possiblyStale()) {
            throw LagSurvey.unavailable();
        }
        return new LagSurvey(forPositions).since(clock.value().millis() - usedWithin.toMillis());
    }

    AppId app() {
        return identity.credential().app();
    }

    /** Ties a receipt to the latest checkpoint, and so to the present keys. Its batch must not have been trimmed. */
    public CompletableFuture<Receipt> anchor(Receipt receipt) {
        ChainHead certified = ChainHead.at(receipt.proof()
                .batch()
                .chain()
                .get(receipt.proof().batch().chain().size() - 1));
        return proveExtension(Position.after(
                        receipt.topicPartition(),
                        certified,
                        receipt.proof().batch().view()))
                .thenCombine(
                        placementOf(receipt.topicPartition()),
                        (proof, placement) -> receipt.anchoredBy(
                                new Anchor(Objects.requireNonNull(proof.path()), proof.checkpoint()),
                                placement,
                                roster()));
    }

    /** Proves to anybody with the roster which topic a partition is of, and which group hosts it. An export needs that. */
    public CompletableFuture<PlacementProof> placementOf(TopicPartition partition) {
        return call(() -> driver.engine.queries().placementOf(partition));
    }

    /** Spares the first message to this topic the wait for the connection and the governance log. It takes one connection, and holds standbys from then on. */
    public CompletableFuture<Void> prepareToPublish(String topic) {
        return call(() -> driver.engine.prepareToPublish(topic));
    }

    /** Finds a topic with its present terms, and asks all members whether a recovery has lost it. An app that only publishes needs no more than {@link #prepareToPublish}. */
    public CompletableFuture<Topic> topic(String name) {
        return call(() -> driver.engine.topic(name));
    }

    /** For its partitions. It asks nobody about a topic that the client has found before, so the terms may be old. */
    CompletableFuture<Topic> knownTopic(String name) {
        return call(() -> driver.engine.knownTopic(name));
    }

    /** Exports logs with their proofs, and compares the members' copies. */
    public Auditor auditor() {
        return new Auditor(
                this::roster,
                (group, member, question) -> call(() -> driver.engine.ask(group, member, question)),
                System::nanoTime,
                driver.engine.onlyMember());
    }

    /** The proof of which messages a topic has between two certified times, which exports can then show. It waits, so do not call it on a client's thread. */
    public PeriodProof provePeriod(Topic topic, PeriodRequest request, Duration patience, Auditor auditor)
            throws InterruptedException {
        List<PlacementProof> placements = topic.placements().stream()
                .map(placement -> placementOf(new TopicPartition(topic.name(), placement.firstIndex()))
                        .join())
                .toList();
        var times = new PeriodProver.Times() {
            @Override
            public long offsetAt(TopicPartition partition, long timeMillis) {
                return TallyClient.this.offsetAt(partition, timeMillis).join();
            }

            @Override
            public Optional<CertifiedHeader> batchOf(TopicPartition partition, long offset) {
                return receiptOfLogged(partition, offset)
                        .join()
                        .map(receipt -> receipt.proof().batch());
            }
        };
        return auditor.periodProver(placements, topic.createdAtHeight(), times, new AuditReport())
                .prove(request, patience);
    }

    /**
     * The key of one sealed message, which opens no other. Ask only for one from a conclusive file, since a forged one could pass
     * another message off as itself. It fails with {@link Failure#UNREADABLE} if the message was sealed wrongly.
     */
    public CompletableFuture<byte[]> keyOf(ProvenMessage message) {
        return call(() -> driver.engine
                .encryption()
                .keyOf(message.place(), message.offset(), message.record(), message.origin()));
    }

    /** Hands evidence to every member of its group, and says how many have taken it. */
    public CompletableFuture<Integer> report(ProvenOffence evidence) {
        return call(() -> driver.engine.report(evidence));
    }

    /** The state of each route's hedging, for an application's own metrics. */
    public CompletableFuture<List<ControlState>> controls() {
        return call(() -> CompletableFuture.completedFuture(driver.engine.controls()));
    }

    public Governance governance() {
        return new Governance(this, driver);
    }

    public CompletableFuture<TopicList> listTopics() {
        return call(driver.engine::listTopics);
    }

    /** Adds a group to the exchange, unless this very charter has already. Its nodes should be running: it takes the next topics. */
    public CompletableFuture<Roster> addGroup(Charter charter) {
        return call(() -> driver.engine.addGroup(charter));
    }

    /** Asks every node in the {@link #roster} about itself. */
    public CompletableFuture<List<MemberStatus>> status(boolean withViews) {
        return call(() -> driver.engine.status(withViews));
    }

    /**
     * Whether a quorum of one group's nodes answers now, and says that it takes publishes. That is their unproven word. Ask it
     * before sending a message that must not be logged late, since one that has been sent cannot be withdrawn.
     */
    public CompletableFuture<Boolean> hasQuorum(int group) {
        Objects.checkIndex(group, roster().groups().size());
        return call(() -> driver.engine.hasQuorum(group));
    }

    /** Asks the nodes of one group. */
    public CompletableFuture<List<MemberStatus>> statusOf(int group, boolean withViews) {
        Objects.checkIndex(group, roster().groups().size());
        return call(() -> driver.engine.statusOf(group, withViews));
    }

    /** Closes every connection, and keeps all positions and unacknowledged messages until {@link #reconnect}. */
    public void disconnect() {
        driver.submit(driver.engine::disconnect);
    }

    public void reconnect() {
        driver.submit(driver.engine::reconnect);
    }

    /** A call that is still unanswered when the client closes fails, even if its thread has ended by then. */
    <T> CompletableFuture<T> call(Supplier<CompletableFuture<T>> input) {
        if (isClosing) {
            return CompletableFuture.failedFuture(ClientException.closed());
        }
        CompletableFuture<T> result = driver.call(input);
        Runnable closer = () -> result.completeExceptionally(ClientException.closed());
        whenClosed(closer);
        result.whenComplete((value, error) -> forget(closer));
        return result;
    }

    void whenClosed(Runnable closer) {
        closers.add(closer);
        if (closed.isDone()) {
            closer.run();
        }
    }

    void forget(Runnable closer) {
        closers.remove(closer);
    }

    boolean isClosing() {
        return isClosing;
    }

    /** Whether the calling thread may wait. A client's thread may not, as it does the work that would be waited for. */
    boolean mayBlock() {
        return !driver.isOwnThread() && !runtime.isOwnThread();
    }

    private void requireOpen() {
        if (isClosing) {
            throw ClientException.closed();
        }
    }

    CompletableFuture<Void> shutDown() {
        if (!isClosing) {
            isClosing = true;
            driver.submit(() -> {
                driver.engine.close();
                driver.execute(() -> {
                    runtime.forget(this);
                    closed.complete(null);
                    closers.forEach(Runnable::run);
                });
            });
        }
        return closed;
    }

    /** Does not wait for acknowledgements: close the publishers first. */
    @Override
    public void close() {
        CompletableFuture<Void> done = shutDown();
        if (ownsRuntime) {
            runtime.close();
        } else if (mayBlock()) {
            CloseWait.atMost(done, CloseWait.CLOSE_WAIT);
        }
    }
}
