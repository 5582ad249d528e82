package org.tallystick.simulator.invariant;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Content;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.Gap;
import org.tallystick.client.model.MemberChange;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.Position;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.RecordOrigin;
import org.tallystick.client.model.Start;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.simulator.world.MessageRecord;
import org.tallystick.simulator.world.Milestone;
import org.tallystick.simulator.world.SimulatedMembers;
import org.tallystick.simulator.world.World;

/** Checks what applications are told, against the log. Every message that an honest app sends has its own text. */
public final class AppAudit {
    private record Sent(long number, long atMicros, long dateMillis) {}

    /** By app, so that the order is checked across the IDs that its publisher goes through. */
    private record Lane(AppId app, long process, int partition) {}

    /** One offset of the log. */
    private record Logged(byte[] record, PublisherId publisher, long sequence, Batch batch) {
        long timeMillis() {
            return batch.header().timeMillis();
        }
    }

    private final World world;
    private final SecretsAudit secrets;
    private final IntFunction<Optional<Topic>> topics;
    private final HonestMembers honestMembers;
    private final MessageRecord messageRecord;
    private final long[] lastVoteMicros;
    private final Map<String, Sent> sent = new HashMap<>();
    private final Set<AppId> honestApps = new HashSet<>();
    private final Map<AppId, ToLongFunction<SliceHeader>> processesOf = new HashMap<>();
    private final Set<String> logged = new HashSet<>();
    private final Set<String> disowned = new HashSet<>();
    /** By partition. A recovery may take one out of the catalog. */
    private final Map<Integer, Topic> encryptedTopics = new HashMap<>();

    private final Map<Lane, Long> lastNumber = new HashMap<>();
    private final Map<Integer, List<Logged>> logs = new HashMap<>();

    /** Since when every honest reporter has known all recoveries, if none has lost its disk since. */
    private long recoveryKnownSinceMicros = Long.MAX_VALUE;

    private int generation;

    AppAudit(
            World world,
            HonestMembers honestMembers,
            MessageRecord messageRecord,
            IntFunction<Optional<Topic>> topics) {
        this.secrets = new SecretsAudit(world);
        this.topics = topics;
        this.messageRecord = messageRecord;
        this.world = world;
        this.honestMembers = honestMembers;
        lastVoteMicros = new long[SimulatedMembers.MOST];
    }

    public SecretsAudit secrets() {
        return secrets;
    }

    private Optional<Topic> encryptedTopicOf(int partition) {
        return Optional.ofNullable(encryptedTopics.computeIfAbsent(
                partition,
                _ -> topics.apply(partition).filter(Topic::isEncrypted).orElse(null)));
    }

    private byte[] plainOf(RecordOrigin origin, byte[] record) {
        return encryptedTopicOf(origin.partitionId())
                .map(topic -> secrets.open(topic, origin, record))
                .orElse(record);
    }

    private byte[] plainOf(Logged entry) {
        return plainOf(new RecordOrigin(entry.batch.partition(), entry.publisher, entry.sequence), entry.record);
    }

    public void onSent(PublisherId publisher, String text) {
        honestApps.add(publisher.app());
        sent.putIfAbsent(text, new Sent(sent.size(), world.nowMicros(), world.trueDateMillis()));
    }

    /** The app's publishers run side by side. Each keeps its instance through its renewals, and has an order of its own. */
    public void expectManyProcessesOf(AppId app) {
        processesOf.put(app, slice -> slice.publisher().instance());
    }

    /** The app's processes share one ID at the same time, so only each session has an order. */
    public void expectRivalProcessesOf(AppId app) {
        processesOf.put(app, SliceHeader::session);
    }

    public boolean isAllHonestWork(Batch batch) {
        return batch.slices().stream()
                .allMatch(
                        slice -> honestApps.contains(slice.header().publisher().app()));
    }

    void onVote(int member) {
        lastVoteMicros[member] = world.nowMicros();
    }

    void onCertified(Batch batch) {
        secrets.onCertified(batch);
        List<Logged> log = logs.computeIfAbsent(batch.partition(), _ -> new ArrayList<>());
        for (Slice slice : batch.slices()) {
            PublisherId publisher = slice.header().publisher();
            long sequence = slice.header().firstSequence();
            for (byte[] record : slice.records().toList()) {
                log.add(new Logged(record, publisher, sequence++, batch));
                if (honestApps.contains(publisher.app()) && batch.partition() != Catalog.GOVERNANCE_PARTITION) {
                    long process =
                            processesOf.getOrDefault(publisher.app(), _ -> 0).applyAsLong(slice.header());
                    String text = textOf(plainOf(log.getLast()));
                    checkLogged(new Lane(publisher.app(), process, batch.partition()), text);
                    if (encryptedTopicOf(batch.partition()).isPresent()) {
                        secrets.onLogged(record, text, Objects.requireNonNull(sent.get(text)).atMicros);
                    }
                }
            }
        }
    }

    /** A recovery has changed the partition's log. What it gave up may be logged again. */
    void onRewound(int partition) {
        recoveryKnownSinceMicros = Long.MAX_VALUE;
        logs.getOrDefault(partition, List.of()).stream()
                .filter(entry ->
                        honestApps.contains(entry.publisher.app()) && partition != Catalog.GOVERNANCE_PARTITION)
                .forEach(entry -> logged.remove(textOf(plainOf(entry))));
        logs.remove(partition);
        lastNumber.keySet().removeIf(lane -> lane.partition == partition);
        messageRecord.log(partition).forEach(this::onCertified);
    }

    void onDecisionsLost() {
        generation++;
    }

    /** How often a recovery has lost decisions. All clients are stopped each time, as the guide asks. */
    public int generation() {
        return generation;
    }

    public void onRecoveryEnacted() {
        recoveryKnownSinceMicros = Math.min(recoveryKnownSinceMicros, world.nowMicros());
    }

    /** A member that has forgotten a recovery counts towards f. */
    void onDiskLost() {
        recoveryKnownSinceMicros = Long.MAX_VALUE;
    }

    /** Sequence numbers are the client library's. This looks at the messages themselves, as the application knows them. */
    private void checkLogged(Lane lane, String text) {
        Sent original = sent.get(text);
        if (original == null) {
            throw new InvariantViolation(Invariant.P6_NO_FORGERY, "nobody sent '" + text + "'", null);
        }
        Invariant.P4_EXACTLY_ONCE.require(logged.add(text), () -> "'" + text + "' is in the log twice");
        Invariant.P6_NO_FALSE_FAILURE.require(!disowned.contains(text), () -> "'" + text + "' failed, yet is logged");
        Long before = lastNumber.put(lane, original.number);
        Invariant.P2_PUBLISHER_ORDER.require(
                before == null || before < original.number, () -> "'" + text + "' is logged after a later message");
    }

    /** True if the log holds what the receipt says, or did before a recovery. */
    public boolean isTrue(int partition, Receipt receipt) {
        Logged entry = at(partition, receipt.offset(), receipt.chainHash());
        return entry != null
                && receipt.partitionId() == partition
                && Arrays.equals(entry.record, receipt.record())
                && entry.sequence == receipt.sequence()
                && entry.batch.hash().equals(receipt.chainHash());
    }

    /** Returns false if a recovery has given the batch up, which its publisher cannot tell. */
    public boolean onAcknowledged(String text, int partition, Receipt receipt) {
        Invariant.P1_RECEIPT_IS_TRUE.require(
                isTrue(partition, receipt)
                        && textOf(plainOf(receipt.origin(), receipt.record())).equals(text),
                () -> "'" + text + "' got a false " + receipt);
        Sent original = Objects.requireNonNull(sent.get(text));
        Invariant.P5_NO_ACKNOWLEDGEMENT_WITHOUT_QUORUM.require(
                honestMembers.isQuorumWithLiarsAfter(
                        original.dateMillis, member -> lastVoteMicros[member] > original.atMicros),
                () -> "too few members have voted since '" + text + "' was sent");
        world.coverage().count(Milestone.MESSAGE_ACKNOWLEDGED);
        return !messageRecord.isLost(receipt.chainHash());
    }

    /** The application was told that the message is not in the log and never will be. */
    public void onDisowned(String text) {
        Invariant.P6_NO_FALSE_FAILURE.require(!logged.contains(text), () -> "'" + text + "' is logged, yet failed");
        disowned.add(text);
    }

    public void onNextSequence(PublisherId publisher, int partition, long next) {
        long logged = logs.getOrDefault(partition, List.of()).stream()
                .filter(entry -> entry.publisher.equals(publisher))
                .count();
        Invariant.P6_NO_FORGERY.require(
                next <= logged, () -> "number " + next + " is said to follow " + logged + " messages");
    }

    public void onDelivered(int partition, long expectedOffset, Message message) {
        Logged entry = at(partition, expectedOffset, message.chainHash());
        Invariant.P3_SUBSCRIBER_SEES_THE_LOG.require(
                entry != null
                        && message.offset() == expectedOffset
                        && Arrays.equals(entry.record, message.record())
                        && entry.publisher.equals(message.publisher())
                        && entry.sequence == message.sequence()
                        && entry.batch.hash().equals(message.chainHash()),
                () -> message + " is not what the log holds at offset " + expectedOffset);
        if (entry != null
                && honestApps.contains(entry.publisher.app())
                && encryptedTopicOf(partition).isPresent()) {
            Invariant.SECRETS_ARE_SEALED.require(
                    Arrays.equals(plainOf(entry), message.plainRecord()),
                    () -> message + " does not open as what was sent");
        }
        world.coverage().count(Milestone.MESSAGE_DELIVERED);
    }

    /**
     * A subscriber is never led across a fork. And one that began after a recovery is shown no lost message without the mark.
     *
     * @param pinned the batch of the last message that it read, unless it has started from a bare offset since
     */
    public void requireOneBranch(@Nullable ChainHead pinned, Message message, long startedAtMicros) {
        ChainHead head = message.positionAfter().batch();
        Invariant.LOST_BATCHES_STAY_LOST.require(
                pinned == null || messageRecord.covers(leafOf(head), leafOf(pinned)),
                () -> message + " does not continue " + pinned);
        if (messageRecord.isLost(head.hash())) {
            world.coverage().count(Milestone.LOST_BATCH_SHOWN);
            Invariant.LOST_BATCHES_STAY_LOST.require(
                    message.possiblyStale() || mayNotKnowOfALoss(startedAtMicros),
                    () -> message + " was lost, and is delivered without the mark");
        }
    }

    /** False for a client that began once the honest members had enacted the recovery, unless one has lost its disk since. */
    public boolean mayNotKnowOfALoss(long startedAtMicros) {
        return startedAtMicros <= recoveryKnownSinceMicros;
    }

    public void onLostBatchAcknowledged(String text, long startedAtMicros) {
        world.coverage().count(Milestone.LOST_BATCH_SHOWN);
        Invariant.LOST_BATCHES_STAY_LOST.require(
                mayNotKnowOfALoss(startedAtMicros),
                () -> "'" + text + "' was sent after a recovery, and acknowledged by a batch that it lost");
    }

    private static Leaf leafOf(ChainHead head) {
        return new Leaf(head.partition(), 0, head.height(), head.hash());
    }

    /** Only a subscriber that has read up to a batch which was given up may have its position put in doubt. */
    public void onPositionInDoubt(int partition, ClientException error) {
        Position position = error.position().orElseThrow();
        Invariant.P6_NO_FALSE_FAILURE.require(
                messageRecord.wasEverLost(position.batch().hash()),
                () -> "a subscriber of partition " + partition + " is told " + error.failure() + " at " + position);
        if (error.failure() == Failure.DIVERGED) {
            world.coverage().count(Milestone.SUBSCRIBER_DIVERGED);
        }
    }

    /** True if a checkpoint has trimmed that offset, on any branch. */
    public boolean mayBeTrimmed(int partition, long offset) {
        return offset < messageRecord.trimmedOffsets(partition)
                || messageRecord.lostBatches(partition).stream()
                        .flatMap(batch -> Stream.ofNullable(batch.checkpoint()))
                        .anyMatch(
                                checkpoint -> offset < checkpoint.start().head().nextOffset());
    }

    public boolean hasTrimmed(int partition) {
        return messageRecord.trimmedHeights(partition) > 0;
    }

    /** Whatever a member says, a start by time or at the earliest message skips none that is kept. */
    public void onStarted(int partition, Start start, long offset) {
        if (!messageRecord.lostBatches(partition).isEmpty()) {
            return;
        }
        Logged first = at(partition, offset);
        Logged skipped = offset > messageRecord.trimmedOffsets(partition) ? at(partition, offset - 1) : null;
        Invariant.P3_SUBSCRIBER_SEES_THE_LOG.require(
                start instanceof Start.Time(long millis, long _)
                        ? first != null
                                && first.timeMillis() >= millis
                                && (skipped == null || skipped.timeMillis() < millis)
                        : skipped == null || !start.equals(Start.earliest()),
                () -> "a start at " + start + " began with offset " + offset + " of partition " + partition);
    }

    public void onGap(int partition, long expectedOffset, Gap gap) {
        long from = gap.fromOffset();
        long to = gap.toOffset();
        Invariant.P3_SUBSCRIBER_SEES_THE_LOG.require(
                from == expectedOffset && to > from,
                () -> "a gap from " + from + " to " + to + " came at offset " + expectedOffset);
        Invariant.NOTHING_IS_DROPPED_EARLY.require(
                mayBeTrimmed(partition, to - 1),
                () -> "a subscriber skipped to offset " + to + " of partition " + partition);
        world.coverage().count(Milestone.GAP_REPORTED);
    }

    /** The application was told that the message was logged, and has been trimmed since. */
    public void onExpired(String text, int partition) {
        Invariant.P1_RECEIPT_IS_TRUE.require(
                logs.getOrDefault(partition, List.of()).stream()
                        .limit(messageRecord.trimmedOffsets(partition))
                        .anyMatch(entry -> honestApps.contains(entry.publisher.app())
                                && textOf(plainOf(entry)).equals(text)),
                () -> "'" + text + "' is said to have expired");
        world.coverage().count(Milestone.RECEIPT_EXPIRED);
    }

    public void requireTrimmedSliceOf(PublisherId publisher, int partition) {
        Invariant.P6_NO_FALSE_FAILURE.require(
                logs.getOrDefault(partition, List.of()).stream()
                        .limit(messageRecord.trimmedOffsets(partition))
                        .anyMatch(entry -> entry.publisher.equals(publisher)),
                () -> "an outcome is called unknown, though partition " + partition
                        + " has trimmed nothing of its publisher");
    }

    public void onMemberLeft(MemberChange change) {
        boolean isAccused = change.reason() == MemberChange.Reason.LYING;
        Invariant.HONEST_MEMBERS_ARE_BELIEVED.require(
                !isAccused || !honestMembers.isHonest(change.member()), change::toString);
        world.coverage().count(isAccused ? Milestone.CLIENT_CAUGHT_A_LIE : Milestone.CLIENT_CHANGED_MEMBER);
    }

    public long endOffset(int partition) {
        return logs.getOrDefault(partition, List.of()).size();
    }

    /** In that batch if it was lost, and otherwise in the log. */
    private @Nullable Logged at(int partition, long offset, Digest batchHash) {
        if (!messageRecord.isLost(batchHash)) {
            return at(partition, offset);
        }
        Batch batch = messageRecord.batch(batchHash).orElseThrow();
        long next = batch.header().firstOffset();
        for (Slice slice : batch.slices()) {
            long sequence = slice.header().firstSequence();
            for (byte[] record : slice.records().toList()) {
                if (next++ == offset) {
                    return new Logged(record, slice.header().publisher(), sequence, batch);
                }
                sequence++;
            }
        }
        return null;
    }

    private @Nullable Logged at(int partition, long offset) {
        return offset < endOffset(partition)
                ? logs.getOrDefault(partition, List.of()).get((int) offset)
                : null;
    }

    /** A message's text is its key. Its value is padding. */
    public static String textOf(byte[] record) {
        byte[] key = Content.decode(record).key();
        return key == null ? "" : new String(key, StandardCharsets.UTF_8);
    }
}
