package org.tallystick.simulator.invariant;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.Content;
import org.tallystick.client.model.Gap;
import org.tallystick.client.model.MemberChange;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.Start;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.simulator.world.MessageRecord;
import org.tallystick.simulator.world.Milestone;
import org.tallystick.simulator.world.World;

/** Checks what applications are told, against the log. Every message that an honest app sends has its own text. */
public final class AppAudit {
    private record Sent(long number, long atMicros) {}

    /** By app, so that the order is checked across the IDs that its publisher goes through. */
    private record Lane(AppId app, int partition) {}

    /** One offset of the log. */
    private record Logged(byte[] record, PublisherId publisher, long sequence, Batch batch) {
        long timeMillis() {
            return batch.header().timeMillis();
        }
    }

    private final World world;
    private final HonestMembers honestMembers;
    private final MessageRecord messageRecord;
    private final long[] lastVoteMicros;
    private final Map<String, Sent> sent = new HashMap<>();
    private final Set<AppId> honestApps = new HashSet<>();
    private final Set<String> logged = new HashSet<>();
    private final Set<String> disowned = new HashSet<>();
    private final Map<Lane, Long> lastNumber = new HashMap<>();
    private final Map<Integer, List<Logged>> logs = new HashMap<>();

    AppAudit(World world, HonestMembers honestMembers, MessageRecord messageRecord) {
        this.messageRecord = messageRecord;
        this.world = world;
        this.honestMembers = honestMembers;
        lastVoteMicros = new long[honestMembers.size()];
    }

    public void onSent(PublisherId publisher, String text) {
        honestApps.add(publisher.app());
        sent.putIfAbsent(text, new Sent(sent.size(), world.nowMicros()));
    }

    void onVote(int member) {
        lastVoteMicros[member] = world.nowMicros();
    }

    void onCertified(Batch batch) {
        List<Logged> log = logs.computeIfAbsent(batch.partition(), _ -> new ArrayList<>());
        for (Slice slice : batch.slices()) {
            PublisherId publisher = slice.header().publisher();
            long sequence = slice.header().firstSequence();
            for (byte[] record : slice.records().toList()) {
                log.add(new Logged(record, publisher, sequence++, batch));
                if (honestApps.contains(publisher.app()) && batch.partition() != Catalog.GOVERNANCE_PARTITION) {
                    checkLogged(new Lane(publisher.app(), batch.partition()), textOf(record));
                }
            }
        }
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

    public void onAcknowledged(String text, int partition, Receipt receipt) {
        Logged entry = at(partition, receipt.offset());
        Invariant.P1_RECEIPT_IS_TRUE.require(
                entry != null
                        && receipt.partitionId() == partition
                        && textOf(entry.record).equals(text)
                        && Arrays.equals(entry.record, receipt.record())
                        && entry.sequence == receipt.sequence()
                        && entry.batch.hash().equals(receipt.chainHash()),
                () -> "'" + text + "' got a false " + receipt);
        long sentAt = Objects.requireNonNull(sent.get(text)).atMicros;
        Invariant.P5_NO_ACKNOWLEDGEMENT_WITHOUT_QUORUM.require(
                honestMembers.isQuorumWithLiars(honestMembers.honest().stream()
                        .filter(member -> lastVoteMicros[member] > sentAt)
                        .count()),
                () -> "too few members have voted since '" + text + "' was sent");
        world.coverage().count(Milestone.MESSAGE_ACKNOWLEDGED);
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
        Logged entry = at(partition, expectedOffset);
        Invariant.P3_SUBSCRIBER_SEES_THE_LOG.require(
                entry != null
                        && message.offset() == expectedOffset
                        && Arrays.equals(entry.record, message.record())
                        && entry.publisher.equals(message.publisher())
                        && entry.sequence == message.sequence()
                        && entry.batch.hash().equals(message.chainHash()),
                () -> message + " is not what the log holds at offset " + expectedOffset);
        world.coverage().count(Milestone.MESSAGE_DELIVERED);
    }

    /** Whatever a member says, a start by time or at the earliest message skips none that is kept. */
    public void onStarted(int partition, Start start, long offset) {
        Logged first = at(partition, offset);
        Logged skipped = offset > messageRecord.trimmedOffsets(partition) ? at(partition, offset - 1) : null;
        Invariant.P3_SUBSCRIBER_SEES_THE_LOG.require(
                start instanceof Start.Time(long millis)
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
                to <= messageRecord.trimmedOffsets(partition),
                () -> "a subscriber skipped to offset " + to + " of partition " + partition);
        world.coverage().count(Milestone.GAP_REPORTED);
    }

    /** The application was told that the message was logged, and has been trimmed since. */
    public void onExpired(String text, int partition) {
        Invariant.P1_RECEIPT_IS_TRUE.require(
                logs.getOrDefault(partition, List.of()).stream()
                        .limit(messageRecord.trimmedOffsets(partition))
                        .anyMatch(entry -> honestApps.contains(entry.publisher.app())
                                && textOf(entry.record).equals(text)),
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
