package org.tallystick.consensus;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.LogSummary;
import org.tallystick.consensus.durable.SequenceState;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.SequenceEntry;
import org.tallystick.ledger.log.SequenceTree;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.LogStart;

/** One partition's batches at one replica: the certified head, and those above it that are not settled yet. */
final class Chain {
    private final Retention retention;
    private ChainHead certified;
    private LogSummary summary;
    private final Map<PublisherId, SequenceState> certifiedSequences;

    private final Quotas certifiedQuotas;
    private final HeldBatches held;

    /** The one line of held batches that this replica backs in its present view, and the sequences after them. */
    private final ArrayDeque<Batch> backed = new ArrayDeque<>(2);

    private final Map<PublisherId, SequenceState> backedSequences = new HashMap<>();
    private long backedBytes;
    private Quotas quotasAtTip;

    Chain(
            Context context,
            Retention retention,
            ChainHead certified,
            LogSummary summary,
            Map<PublisherId, SequenceState> sequences,
            List<Batch> held) {
        this.retention = retention;
        this.summary = summary.copy();
        this.certified = certified;
        this.certifiedSequences = new HashMap<>(sequences);
        certifiedQuotas = new Quotas(certified.partition(), context.seat.size());
        certifiedQuotas.recount(sequences);
        quotasAtTip = certifiedQuotas.copy();
        this.held = new HeldBatches(context.custody);
        held.forEach(batch -> hold(batch, Custody.NOBODY));
    }

    Retention retention() {
        return retention;
    }

    ChainHead certified() {
        return certified;
    }

    /** What the next batch must follow. */
    ChainHead tip() {
        return backed.isEmpty() ? certified : backed.getLast().head();
    }

    @Nullable
    Batch lastBacked() {
        return backed.peekLast();
    }

    boolean backsLessThan(int batches, long bytes) {
        return backed.size() < batches && backedBytes < bytes;
    }

    SequenceState certifiedSequence(PublisherId publisher) {
        return certifiedSequences.getOrDefault(publisher, SequenceState.NEW);
    }

    SequenceState sequenceAtTip(PublisherId publisher) {
        SequenceState state = backedSequences.get(publisher);
        return state != null ? state : certifiedSequence(publisher);
    }

    /** A copy, for trying out a batch that would follow the tip. */
    Quotas quotasAtTip() {
        return quotasAtTip.copy();
    }

    boolean isFullFor(SliceHeader slice) {
        return !certifiedQuotas.hasRoomFor(slice);
    }

    /** True if each slice is its publisher's next, were the batch added at the tip. */
    boolean isInSequence(Batch batch) {
        var inBatch = new HashMap<PublisherId, SequenceState>();
        Quotas quotas = quotasAtTip();
        for (Slice slice : batch.slices()) {
            SliceHeader header = slice.header();
            SequenceState before = inBatch.put(header.publisher(), SequenceState.after(header));
            if (!(before != null ? before : sequenceAtTip(header.publisher())).isFollowedBy(header)
                    || !quotas.admit(header)) {
                return false;
            }
        }
        return true;
    }

    long checkpointDueAtMillis() {
        return summary.checkpointDueAtMillis(retention);
    }

    boolean backsCheckpoint() {
        return backed.stream().anyMatch(batch -> batch.checkpoint() != null);
    }

    LogSummary summaryAtTip() {
        LogSummary atTip = summary.copy();
        backed.forEach(batch -> atTip.add(batch, retention, _ -> {}));
        return atTip;
    }

    /** The one checkpoint that may follow the tip with this time. */
    Checkpoint checkpointAt(long timeMillis) {
        var states = new HashMap<>(certifiedSequences);
        states.putAll(backedSequences);
        var entries = new ArrayList<SequenceEntry>(states.size());
        states.forEach(
                (publisher, state) -> entries.add(new SequenceEntry(publisher, state.session(), state.nextSequence())));
        return summaryAtTip().checkpointAt(timeMillis, tip(), new SequenceTree(entries), retention);
    }

    /** Returns false if it was held already. */
    boolean hold(Batch batch, int chargedTo) {
        return held.add(batch, chargedTo);
    }

    /**
     * The held batches from the certified head up to the leaf's. Empty if that height is certified already. Null if one
     * is missing, or if there are more than one certificate may cover.
     */
    @Nullable
    List<Batch> pathTo(Leaf leaf) {
        if (leaf.height() <= certified.height()) {
            return List.of();
        }
        Batch last = held.get(leaf.batchHash());
        return last == null ? null : pathThrough(List.of(last));
    }

    /** Like {@link #pathTo}, for a path that ends with these linked batches, which need not be held. */
    @Nullable
    List<Batch> pathThrough(List<Batch> end) {
        var reversed = new ArrayList<Batch>(end.size());
        long bytes = 0;
        int next = end.size() - 1;
        for (Batch batch = end.get(next);
                batch != null;
                batch = --next >= 0 ? end.get(next) : held.get(batch.header().parent())) {
            reversed.add(batch);
            bytes += batch.sizeBytes();
            if (reversed.size() > Limits.MAX_RANGE_BATCHES || bytes > Limits.MAX_RANGE_BYTES) {
                return null;
            }
            if (batch.height() <= certified.height() + 1) {
                return certified.isFollowedBy(batch.header()) ? List.copyOf(reversed.reversed()) : null;
            }
        }
        return null;
    }

    void back(Batch next) {
        backed.add(next);
        backedBytes += next.sizeBytes();
        for (Slice slice : next.slices()) {
            backedSequences.put(slice.header().publisher(), SequenceState.after(slice.header()));
            quotasAtTip.admit(slice.header());
        }
    }

    void backOnly(List<Batch> path) {
        backed.clear();
        backedSequences.clear();
        backedBytes = 0;
        quotasAtTip = certifiedQuotas.copy();
        path.forEach(this::back);
    }

    /** Jumps to a trim point above the certified head, as the batches in between are gone everywhere. */
    void skipTo(LogStart start) {
        certified = start.snapshot().head();
        summary = LogSummary.at(start);
        certifiedSequences.clear();
        start.sequences().forEach(entry -> certifiedSequences.put(entry.publisher(), SequenceState.of(entry)));
        certifiedQuotas.recount(certifiedSequences);
        backOnly(List.of());
        held.keepDescendantsOf(certified);
    }

    /** Moves the certified head along a path. Backed batches that the path contradicts are given up. */
    void certify(List<Batch> path) {
        for (Batch batch : path) {
            Batch mine = backed.pollFirst();
            boolean wasBacked = mine != null && mine.hash().equals(batch.hash());
            if (wasBacked) {
                backedBytes -= batch.sizeBytes();
            } else {
                backOnly(List.of());
            }
            for (Slice slice : batch.slices()) {
                SequenceState state = SequenceState.after(slice.header());
                certifiedSequences.put(slice.header().publisher(), state);
                backedSequences.remove(slice.header().publisher(), state);
                certifiedQuotas.admit(slice.header());
                if (!wasBacked) {
                    quotasAtTip.admit(slice.header());
                }
            }
            summary.add(batch, retention, _ -> {});
            held.remove(batch.hash());
            certified = batch.head();
        }
        if (held.size() > backed.size()) {
            held.keepDescendantsOf(certified);
        }
    }
}
