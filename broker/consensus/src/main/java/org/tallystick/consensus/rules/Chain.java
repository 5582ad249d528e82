package org.tallystick.consensus.rules;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.LogSummary;
import org.tallystick.consensus.durable.ResumePoint;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.RowRemoval;
import org.tallystick.ledger.log.SequenceEntry;
import org.tallystick.ledger.log.Snapshot;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.LogStart;

/** One partition's batches at one replica: the certified head, and those above it that it holds, backed or not. */
public final class Chain {
    private record Link(Batch batch, int chargedTo) {}

    private final Holdings holdings;
    private Retention retention;

    // The certified head, as numbers. With thousands of partitions each further object is a cache miss.
    private final int partition;
    private long certifiedHeight;
    private long rewinds;
    private long backedBytes;
    private long certifiedOffset;
    private long certifiedMillis;
    private long certifiedUnder;
    private long hashA;
    private long hashB;
    private long hashC;
    private long hashD;

    /**
     * The one line of held batches that this replica backs in its present view, from the certified head up. Null if there are none. A
     * new list lies in the cache, beside those of the bundle's other partitions.
     */
    private @Nullable ArrayList<Link> backed;

    private int backedCount;
    private LogSummary summary;

    /** The same log's summary from a lower trim point, while its own lacks marks. It is not stored. */
    private @Nullable LogSummary fuller;

    private final Sequences sequences;
    private @Nullable UnbackedBatches unbacked;

    // Copies of what the retention and the summary say.
    private long checkpointIntervalBytes;
    private long checkpointDueAtMillis;
    private long dueButForTrimsAtMillis;

    public Chain(Holdings holdings, Retention retention, ChainHead certified, LogSummary summary, Sequences sequences) {
        this.holdings = holdings;
        this.retention = retention;
        this.summary = summary.copy();
        holdings.charge(summary);
        this.sequences = sequences;
        partition = certified.partition();
        setCertified(certified);
        updateCheckpointDue();
    }

    /** The topic's latest, which tells when to expect a checkpoint. Each checkpoint is made under that of its own height. */
    public void setRetention(Retention latest) {
        retention = latest;
        updateCheckpointDue();
    }

    private void updateCheckpointDue() {
        checkpointIntervalBytes = retention.checkpointIntervalBytes();
        dueButForTrimsAtMillis = Math.min(
                fullest().markDueAtMillis(retention), summary.lastRemoval().dueAtMillis(sequences.firstExpiryMillis()));
        checkpointDueAtMillis = Math.min(dueButForTrimsAtMillis, fullest().checkpointDueAtMillis(retention));
    }

    public long bytesFreedBy(Snapshot trimPoint) {
        return summary.bytesFreedBy(trimPoint);
    }

    LogSummary summary() {
        return summary;
    }

    private LogSummary fullest() {
        return fuller != null ? fuller : summary;
    }

    /** True if a replica that holds more of this log may expect another checkpoint. */
    public boolean lacksMarks() {
        return fullest().lacksMarks();
    }

    /** The height above which it knows every mark. */
    public long marksKnownFrom() {
        return fullest().start().height();
    }

    /** Takes a summary that was made from certified batches, if they are this very log's and begin lower. */
    public void learnMarks(LogSummary other) {
        if (lacksMarks()
                && other.start().height() < marksKnownFrom()
                && other.history().root().equals(summary.history().root())) {
            fuller = other.copy();
            updateCheckpointDue();
        }
    }

    /** Only brings this object into the processor's cache. The result means nothing. */
    public long prefetch() {
        return certifiedHeight + hashB + checkpointIntervalBytes + (unbacked == null ? 0 : 1);
    }

    /** The same, for the batches at both ends of what it backs. */
    public long prefetchBacked() {
        if (backed == null) {
            return 0;
        }
        Batch last = backed.getLast().batch();
        return backed.getFirst().chargedTo() + last.height() + last.hashWord(3);
    }

    /** The same, for what a checkpoint is computed from. */
    public long prefetchForCheckpoint() {
        return sequences.tableAtTip().prefetchForRoot() + summary.prefetchMarks();
    }

    /** The same, for what a certificate changes. Call it with each depth in turn. */
    public long prefetchSummary(int depth) {
        return summary.prefetch(depth);
    }

    public Retention retention() {
        return retention;
    }

    public ChainHead certified() {
        var hash = new Digest(hashA, hashB, hashC, hashD);
        return new ChainHead(partition, certifiedHeight, certifiedOffset, certifiedMillis, certifiedUnder, hash);
    }

    public long certifiedHeight() {
        return certifiedHeight;
    }

    public Sequences sequences() {
        return sequences;
    }

    private List<Link> backed() {
        return backed == null ? List.of() : backed;
    }

    /** What the next batch must follow. */
    public ChainHead tip() {
        return backed == null ? certified() : backed.getLast().batch().head();
    }

    public long tipMillis() {
        return backed == null ? certifiedMillis : backed.getLast().batch().timeMillis();
    }

    public long certifiedMillis() {
        return certifiedMillis;
    }

    public boolean endsIn(Digest hash) {
        return backed == null
                ? hash.hasWords(hashA, hashB, hashC, hashD)
                : backed.getLast().batch().hasHash(hash);
    }

    /** Rises whenever the tip moves in any other way than by {@link #back}. */
    public long rewinds() {
        return rewinds;
    }

    public long tipHeight() {
        return certifiedHeight + backedCount;
    }

    public @Nullable Batch lastBacked() {
        return backed == null ? null : backed.getLast().batch();
    }

    public boolean backsLessThan(int batches, long bytes) {
        return backedCount < batches && backedBytes < bytes;
    }

    /** If so, it holds the batch and all its ancestors. */
    public boolean backs(long height, Digest hash) {
        return backedAt(height, hash) != null;
    }

    private boolean isFirstBacked(Batch batch) {
        return backed != null && backed.getFirst().batch().isSameAs(batch);
    }

    private @Nullable Batch backedAt(long height, Digest hash) {
        if (backed == null || height <= certifiedHeight || height > tipHeight()) {
            return null;
        }
        Batch batch = backed.get((int) (height - certifiedHeight - 1)).batch();
        return batch.hasHash(hash) ? batch : null;
    }

    private @Nullable Batch heldAt(long height, Digest hash) {
        Batch batch = backedAt(height, hash);
        return batch != null || unbacked == null ? batch : unbacked.get(hash);
    }

    private @Nullable Batch heldParentOf(Batch batch) {
        return heldAt(batch.height() - 1, batch.parent());
    }

    public long checkpointDueAtMillis() {
        return checkpointDueAtMillis;
    }

    public long dueButForTrimsAtMillis() {
        return dueButForTrimsAtMillis;
    }

    public boolean hasExpiredMarkAt(long timeMillis) {
        return fullest().hasExpiredMarkAt(timeMillis, retention);
    }

    public boolean dropsRecords(Checkpoint checkpoint) {
        return checkpoint.start().head().nextOffset() > summary.startOffset();
    }

    /**
     * The governance log takes one batch at a time. So the catalog is at a new batch's parent when that is judged, and whether it
     * fits its members' shares, or follows a change of the roster, is the same at every replica.
     */
    public boolean awaitsGovernanceCertificate() {
        return partition == Catalog.GOVERNANCE_PARTITION && backed != null;
    }

    public long lastCheckpointMillis() {
        return summary.lastCheckpointMillis();
    }

    public long checkpointedUnder() {
        return summary.checkpointedUnder();
    }

    public int checkpointedIn() {
        return summary.checkpointedIn();
    }

    public int certifiedEpoch() {
        return summary.epoch();
    }

    public boolean backsCheckpoint() {
        return backed != null && backed.stream().anyMatch(link -> link.batch.isCheckpoint());
    }

    /**
     * Null if none is due by that time. One is due at once if it removes rows, or if the last was judged under a governance height below {@code dueSince}.
     *
     * @param atTip one of {@link #summariesAtTip}
     * @param mayBeWanted whether to allow one a minute in any case. A voter cannot know whether a publisher has asked the leader for it
     */
    @Nullable
    public Checkpoint checkpointAt(
            LogSummary atTip,
            long timeMillis,
            long governanceHeight,
            Retention inForce,
            long dueSince,
            boolean mayBeWanted) {
        RowRemoval removal = sequences.removalAt(atTip.lastRemoval(), timeMillis, governanceHeight);
        boolean isDue = atTip.checkpointedUnder() < dueSince
                || timeMillis >= atTip.checkpointDueAtMillis(inForce)
                || (mayBeWanted && timeMillis >= atTip.lastCheckpointMillis() + RowRemoval.GRACE_MILLIS)
                || !removal.rows().isEmpty()
                || sequences.isCheckpointDue(atTip.lastRemoval(), timeMillis);
        return isDue ? atTip.checkpointAt(timeMillis, tip(), sequences.tableAtTip(), inForce, removal) : null;
    }

    /**
     * For reading only. A leader goes by the first. A voter goes by its own trim point too, because all the other honest replicas may have
     * jumped there, and have nobody to learn the marks from (P8). A quorum once certified that all before it had expired.
     */
    public List<LogSummary> summariesAtTip() {
        return fuller == null ? List.of(atTip(summary)) : List.of(atTip(fuller), atTip(summary));
    }

    private LogSummary atTip(LogSummary atHead) {
        LogSummary atTip = backed == null ? atHead : atHead.copy();
        for (Link link : backed()) {
            atTip.add(link.batch());
        }
        return atTip;
    }

    /** Holds a batch without backing it. Returns false if it was held already. */
    public boolean hold(Batch batch, int onTheWordOf) {
        boolean isNew = !backs(batch.height(), batch.hash()) && unbacked().add(batch, onTheWordOf);
        if (isNew) {
            holdings.charge(onTheWordOf, batch);
        }
        return isNew;
    }

    public boolean holds(Leaf leaf) {
        return heldAt(leaf.height(), leaf.batchHash()) != null;
    }

    public boolean holdsUncertified() {
        return backed != null || unbacked != null;
    }

    /** Adds the hashes of that batch and of its ancestors, as far as they are held and not certified. */
    public void addHeldLine(long height, Digest hash, Set<Digest> line) {
        for (Batch batch = heldAt(height, hash); batch != null; batch = heldParentOf(batch)) {
            line.add(batch.hash());
        }
    }

    /** Stops backing the batches that are not in {@code line}. They stay held. Returns true if there were any. */
    public boolean backNoMoreThan(Set<Digest> line) {
        List<Batch> kept = backed().stream()
                .map(Link::batch)
                .takeWhile(batch -> line.contains(batch.hash()))
                .toList();
        boolean isShorter = kept.size() < backedCount;
        if (isShorter) {
            backOnly(kept);
        }
        return isShorter;
    }

    /** Charges {@code leader} for the backed batches that are not in {@code line}. */
    public void chargeBackedBeyond(Set<Digest> line, int leader) {
        for (int i = 0; backed != null && i < backedCount; i++) {
            Link link = backed.get(i);
            if (!line.contains(link.batch().hash())) {
                holdings.release(link.chargedTo(), link.batch());
                holdings.charge(leader, link.batch());
                backed.set(i, new Link(link.batch(), leader));
            }
        }
    }

    /** Lets go of every batch that is neither backed nor in {@code line}, and returns them. */
    public List<Batch> releaseUnbackedBeyond(Set<Digest> line) {
        if (unbacked == null) {
            return List.of();
        }
        List<Batch> released = unbacked.keepOnly(line);
        unbacked = unbacked.isEmpty() ? null : unbacked;
        return released;
    }

    private UnbackedBatches unbacked() {
        if (unbacked == null) {
            unbacked = new UnbackedBatches(holdings);
        }
        return unbacked;
    }

    /**
     * The held batches from the certified head up to the leaf's. Empty if that height is certified already. Null if one
     * is missing, or if there are more than one certificate may cover.
     */
    @Nullable
    public List<Batch> pathTo(Leaf leaf) {
        if (leaf.height() <= certifiedHeight) {
            return List.of();
        }
        Batch last = heldAt(leaf.height(), leaf.batchHash());
        return last == null ? null : pathThrough(List.of(last));
    }

    /** Like {@link #pathTo}, for a path that ends with these linked batches, which need not be held. */
    @Nullable
    public List<Batch> pathThrough(List<Batch> end) {
        if (end.size() == 1 && isFirstBacked(end.getFirst())) {
            return end;
        }
        var reversed = new ArrayList<Batch>(end.size());
        long bytes = 0;
        int next = end.size() - 1;
        for (Batch batch = end.get(next); batch != null; batch = --next >= 0 ? end.get(next) : heldParentOf(batch)) {
            reversed.add(batch);
            bytes += batch.sizeBytes();
            if (reversed.size() > Limits.MAX_RANGE_BATCHES || bytes > Limits.MAX_RANGE_BYTES) {
                return null;
            }
            if (batch.height() <= certifiedHeight + 1) {
                return batch.follows(certified()) ? List.copyOf(reversed.reversed()) : null;
            }
        }
        return null;
    }

    /** True if these linked batches hold, or start from, another batch at that height. */
    public static boolean contradict(List<Batch> batches, long height, Digest hash) {
        long next = batches.isEmpty() ? -1 : height + 1 - batches.getFirst().height();
        return next >= 0
                && next <= batches.size()
                && !hash.equals(
                        next == 0
                                ? batches.getFirst().header().parent()
                                : batches.get((int) next - 1).hash());
    }

    /** True if a held batch and these linked ones are known to be on different branches. */
    public boolean areRivals(long height, Digest hash, List<Batch> end) {
        Batch last = end.getLast();
        if (height < end.getFirst().height() - 1) {
            return contradict(Objects.requireNonNullElse(pathThrough(end), end), height, hash);
        } else if (height <= last.height()) {
            return contradict(end, height, hash);
        }
        Batch ancestor = heldAt(height, hash);
        while (ancestor != null && ancestor.height() > last.height()) {
            ancestor = heldParentOf(ancestor);
        }
        return ancestor != null && !ancestor.isSameAs(last);
    }

    /** Holds and backs the batch that follows the tip. Returns false if it was held already. */
    public boolean back(Batch next, int onTheWordOf) {
        UnbackedBatches.Entry entry = unbacked == null ? null : unbacked.take(next.hash());
        if (entry == null) {
            holdings.charge(onTheWordOf, next);
        }
        if (backed == null) {
            backed = new ArrayList<>(2);
        }
        backedCount++;
        backed.add(new Link(next, entry == null ? onTheWordOf : entry.chargedTo()));
        sequences.back(next);
        backedBytes += next.sizeBytes();
        return entry == null;
    }

    /** The path's batches are all held. Those that were backed stay held. */
    public void backOnly(List<Batch> path) {
        for (Link link : backed()) {
            unbacked().add(link.batch(), link.chargedTo());
        }
        if (backed != null) {
            sequences.giveUpBacked();
            updateCheckpointDue();
        }
        rewinds++;
        backed = null;
        backedCount = 0;
        backedBytes = 0;
        path.forEach(batch -> back(batch, Holdings.NOBODY));
    }

    /** Jumps to a trim point above the certified head, as the batches in between are gone everywhere. */
    public void skipTo(LogStart start) {
        jumpTo(start.snapshot().head(), LogSummary.at(start), start.sequences());
    }

    /** Jumps to a point above the certified head, as the batches in between lie in cold history. */
    public void resumeAt(ResumePoint point) {
        jumpTo(point.head(), point.summary().copy(), point.sequences());
    }

    /** Leaves it as if it had jumped to this trim point. Returns false unless that lies between its own and the certified head. */
    public boolean trimTo(Snapshot start) {
        if (start.height() <= summary.start().height() || start.height() >= certifiedHeight) {
            return false;
        }
        holdings.release(summary);
        summary.trimTo(start, true);
        holdings.charge(summary);
        updateCheckpointDue();
        return true;
    }

    private void jumpTo(ChainHead head, LogSummary there, List<SequenceEntry> rows) {
        backOnly(List.of());
        setCertified(head);
        holdings.release(summary);
        summary = there;
        holdings.charge(summary);
        fuller = null;
        sequences.reset(rows);
        updateCheckpointDue();
        dropUnbackedRivals();
    }

    /** Moves the certified head along a path. Backed batches that the path contradicts are given up. */
    public void certify(List<Batch> path) {
        boolean movesCheckpoint = false;
        for (int i = 0; i < path.size(); i++) {
            Batch batch = path.get(i);
            if (!isFirstBacked(batch)) {
                backOnly(List.of(batch));
            }
            Link link = Objects.requireNonNull(backed).removeFirst();
            if (--backedCount == 0) {
                backed = null;
            }
            backedBytes -= batch.sizeBytes();
            holdings.release(link.chargedTo(), batch);
            movesCheckpoint |= sequences.certify(batch) || summary.movesMarkDue(batch, checkpointIntervalBytes);
            holdings.add(summary, batch);
            if (fuller != null) {
                fuller.add(batch);
                fuller = summary.lacksMarks() ? fuller : null;
            }
            setCertified(batch.head());
        }
        if (movesCheckpoint) {
            updateCheckpointDue();
        }
        dropUnbackedRivals();
    }

    private void setCertified(ChainHead head) {
        certifiedHeight = head.height();
        certifiedOffset = head.nextOffset();
        certifiedMillis = head.timeMillis();
        certifiedUnder = head.governanceHeight();
        hashA = head.hash().a();
        hashB = head.hash().b();
        hashC = head.hash().c();
        hashD = head.hash().d();
    }

    private void dropUnbackedRivals() {
        if (unbacked != null) {
            unbacked.keepDescendantsOf(certified(), batch -> heldParentOf(batch) != null);
            unbacked = unbacked.isEmpty() ? null : unbacked;
        }
    }
}
