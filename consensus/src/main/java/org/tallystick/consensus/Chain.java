package org.tallystick.consensus;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.SequenceState;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.proof.Leaf;

/** One partition's batches at one replica: the certified head, and those above it that are not settled yet. */
final class Chain {
    private ChainHead certified;
    private final Map<PublisherId, SequenceState> certifiedSequences;

    /** Every uncertified batch on the disk. Those of abandoned views stay, as a later view may inherit them. */
    private final Map<Digest, Batch> held = new HashMap<>();

    /** The one line of held batches that this replica backs in its present view, and the sequences after them. */
    private final ArrayDeque<Batch> backed = new ArrayDeque<>(2);

    private final Map<PublisherId, SequenceState> backedSequences = new HashMap<>();
    private long backedBytes;

    Chain(ChainHead certified, Map<PublisherId, SequenceState> sequences, List<Batch> held) {
        this.certified = certified;
        this.certifiedSequences = new HashMap<>(sequences);
        held.forEach(this::hold);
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

    /** True if each slice is its publisher's next, were the batch added at the tip. */
    boolean isInSequence(Batch batch) {
        var inBatch = new HashMap<PublisherId, SequenceState>();
        for (Slice slice : batch.slices()) {
            SliceHeader header = slice.header();
            SequenceState before = inBatch.put(header.publisher(), SequenceState.after(header));
            if (!(before != null ? before : sequenceAtTip(header.publisher())).isFollowedBy(header)) {
                return false;
            }
        }
        return true;
    }

    /** Returns false if it was held already. */
    boolean hold(Batch batch) {
        return held.putIfAbsent(batch.hash(), batch) == null;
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
        }
    }

    void backOnly(List<Batch> path) {
        backed.clear();
        backedSequences.clear();
        backedBytes = 0;
        path.forEach(this::back);
    }

    /** Moves the certified head along a path. Backed batches that the path contradicts are given up. */
    void certify(List<Batch> path) {
        for (Batch batch : path) {
            Batch mine = backed.pollFirst();
            if (mine != null && mine.hash().equals(batch.hash())) {
                backedBytes -= mine.sizeBytes();
            } else {
                backOnly(List.of());
            }
            for (Slice slice : batch.slices()) {
                SequenceState state = SequenceState.after(slice.header());
                certifiedSequences.put(slice.header().publisher(), state);
                backedSequences.remove(slice.header().publisher(), state);
            }
            held.remove(batch.hash());
            certified = batch.head();
        }
        if (held.size() > backed.size()) {
            held.values().removeIf(rival -> rival.height() <= certified.height());
        }
    }
}
