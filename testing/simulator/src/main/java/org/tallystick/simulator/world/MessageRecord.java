package org.tallystick.simulator.world;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.log.Authenticator;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.Bundle;
import org.tallystick.ledger.proof.BundleId;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.Leaf;

/** Everything that anyone has ever sent. The checks use it to read votes, and the liars to know what to lie about. */
public final class MessageRecord {
    private static final int LARGE_BYTES = 64 * Limits.KIB;

    private final World world;
    private final Map<Digest, Records> largeRecords = new HashMap<>();
    private final Map<Digest, Long> firstSeenMillis = new HashMap<>();
    private final Map<Digest, Batch> batches = new HashMap<>();
    private final Map<BundleId, Bundle> bundles = new HashMap<>();
    private final Map<Digest, Authenticator> authenticators = new HashMap<>();
    private final Map<Integer, List<Slice>> sent = new HashMap<>();
    private final Set<Digest> unsigned = new HashSet<>();
    private final Map<Integer, List<CertifiedRange>> certified = new TreeMap<>();
    private final Map<Integer, List<Batch>> logs = new HashMap<>();

    /** Of every branch, in the order in which they were certified. */
    private final List<CertifiedRange> everCertified = new ArrayList<>();

    private final Set<Digest> lost = new HashSet<>();

    public MessageRecord(World world) {
        this.world = world;
    }

    public void add(Proposal proposal) {
        add(proposal.bundle());
        for (Proposal.Entry entry : proposal.entries()) {
            add(entry.batch());
        }
    }

    public void add(Bundle bundle) {
        bundles.putIfAbsent(bundle.id(), bundle);
    }

    public void add(Batch batch) {
        batches.computeIfAbsent(batch.hash(), _ -> batch.sizeBytes() < LARGE_BYTES ? batch : sharingRecords(batch));
        firstSeenMillis.putIfAbsent(batch.hash(), world.trueDateMillis());
    }

    /** The same records may be proposed hundreds of times, and each decoding copies them. */
    private Batch sharingRecords(Batch batch) {
        return new Batch(
                batch.header(),
                batch.slices().stream()
                        .map(slice -> new Slice(
                                slice.header(),
                                slice.authorship(),
                                largeRecords.computeIfAbsent(slice.records().root(), _ -> slice.records())))
                        .toList());
    }

    /** Notes a slice as its publisher sent it. Returns false if it had been sent before. */
    public boolean add(Submission submission) {
        boolean isNew = authenticators.putIfAbsent(submission.slice().digest(), submission.authenticator()) == null;
        if (isNew) {
            sent.computeIfAbsent(submission.header().partition(), _ -> new ArrayList<>())
                    .add(submission.slice());
        }
        return isNew;
    }

    /** Every slice that a publisher has sent for the partition, oldest first. */
    public List<Slice> sentTo(int partition) {
        return Collections.unmodifiableList(sent.getOrDefault(partition, List.of()));
    }

    /** Notes a slice that its publisher sent with a bad signature. */
    public void addUnsigned(Submission submission) {
        add(submission);
        unsigned.add(submission.slice().digest());
    }

    public boolean isUnsigned(Digest slice) {
        return unsigned.contains(slice);
    }

    /** Adds the range's batches that are above the log's end. */
    public void certify(CertifiedRange range) {
        List<Batch> log = logs.computeIfAbsent(range.partition(), _ -> new ArrayList<>());
        if (range.last().height() > log.size()) {
            range.batches().stream()
                    .filter(batch -> batch.height() > log.size())
                    .forEachOrdered(log::add);
            certified.computeIfAbsent(range.partition(), _ -> new ArrayList<>()).add(range);
            everCertified.add(range);
        }
    }

    /** Notes a range that ends in a batch which a recovery has given up. */
    public void addLost(CertifiedRange range) {
        range.batches().forEach(this::add);
        range.batches().stream()
                .filter(batch -> !isCertified(batch.partition(), batch.height(), batch.hash()))
                .forEach(batch -> lost.add(batch.hash()));
        everCertified.add(range);
    }

    /** True for a batch that was certified, and is not in the log now. */
    public boolean isLost(Digest hash) {
        return lost.contains(hash)
                && batch(hash)
                        .filter(batch -> !isCertified(batch.partition(), batch.height(), hash))
                        .isPresent();
    }

    /** A later recovery may have taken it back. */
    public boolean wasEverLost(Digest hash) {
        return lost.contains(hash);
    }

    public List<Batch> lostBatches(int partition) {
        return lost.stream()
                .filter(this::isLost)
                .flatMap(hash -> batch(hash).stream())
                .filter(batch -> batch.partition() == partition)
                .toList();
    }

    /**
     * Makes the log all that was ever certified on the way to a recovery's base, which may take back what an earlier one gave up.
     * Returns false if that changes nothing.
     */
    public boolean rewindTo(Leaf base) {
        int partition = base.partition();
        List<Batch> before = List.copyOf(log(partition));
        List<CertifiedRange> kept = everCertified.stream()
                .filter(range -> range.partition() == partition && covers(base, Leaf.of(0, range.last())))
                .toList();
        int height = (int)
                kept.stream().mapToLong(range -> range.last().height()).max().orElse(0);
        var log = new ArrayList<Batch>();
        for (Batch batch = batches.get(base.batchHash());
                batch != null;
                batch = batches.get(batch.header().parent())) {
            if (batch.height() <= height
                    || isCertified(partition, batch.height(), batch.hash())
                    || lost.contains(batch.hash())) {
                log.addFirst(batch);
            }
        }
        if (log.stream()
                .map(Batch::hash)
                .toList()
                .equals(before.stream().map(Batch::hash).toList())) {
            return false;
        }
        logs.put(partition, log);
        before.stream()
                .filter(batch -> !isCertified(partition, batch.height(), batch.hash()))
                .forEach(batch -> lost.add(batch.hash()));
        certified.put(partition, new ArrayList<>(kept));
        certified.remove(partition, List.of());
        return true;
    }

    public Optional<Batch> batch(Digest hash) {
        return Optional.ofNullable(batches.get(hash));
    }

    public Optional<Bundle> bundle(BundleId id) {
        return Optional.ofNullable(bundles.get(id));
    }

    /** Empty unless the slice's publisher really sent it. */
    public Optional<Authenticator> authenticatorOf(Slice slice) {
        return Optional.ofNullable(authenticators.get(slice.digest()));
    }

    /** The partition's certified batches. The one at height h has index h - 1. */
    public List<Batch> log(int partition) {
        return Collections.unmodifiableList(logs.getOrDefault(partition, List.of()));
    }

    /** The partition's log, in the pieces in which it was first certified. */
    public List<CertifiedRange> ranges(int partition) {
        return Collections.unmodifiableList(certified.getOrDefault(partition, List.of()));
    }

    /** In the order in which they were certified. */
    public Stream<CertifiedRange> rangesOfEveryBranch(int partition) {
        return everCertified.stream().filter(range -> range.partition() == partition);
    }

    /** The pieces, of any branch, in which this batch of the partition's log was certified. */
    public Stream<CertifiedRange> rangesWith(int partition, long height) {
        return everCertified.stream()
                .filter(range -> range.partition() == partition
                        && range.batches().stream()
                                .anyMatch(batch ->
                                        batch.height() == height && isCertified(partition, height, batch.hash())));
    }

    /** The true date at which the batch was first proposed. */
    public long firstSeenMillis(Batch batch) {
        return firstSeenMillis.getOrDefault(batch.hash(), world.trueDateMillis());
    }

    /** The end of what the partition's checkpoints up to this height have trimmed, if they have trimmed anything. */
    public Optional<ChainHead> trimPoint(int partition, long height) {
        return log(partition).reversed().stream()
                .filter(batch -> batch.height() <= height)
                .flatMap(batch -> Stream.ofNullable(batch.checkpoint()))
                .map(checkpoint -> checkpoint.start().head())
                .findFirst()
                .filter(head -> head.height() > 0);
    }

    public long trimmedOffsets(int partition) {
        return trimPoint(partition, Long.MAX_VALUE).map(ChainHead::nextOffset).orElse(0L);
    }

    public long trimmedHeights(int partition) {
        return trimPoint(partition, Long.MAX_VALUE).map(ChainHead::height).orElse(0L);
    }

    /** The most that any checkpoint which a recovery gave up has trimmed. */
    public long lostTrimmedHeights(int partition) {
        return lostBatches(partition).stream()
                .flatMap(batch -> Stream.ofNullable(batch.checkpoint()))
                .mapToLong(checkpoint -> checkpoint.start().height())
                .max()
                .orElse(0);
    }

    /** The partitions with a certified batch. */
    public List<Integer> partitions() {
        return List.copyOf(certified.keySet());
    }

    public boolean isCertified(int partition, long height, Digest hash) {
        List<Batch> log = log(partition);
        return height >= 1
                && height <= log.size()
                && log.get((int) height - 1).hash().equals(hash);
    }

    /** True if {@code later}'s batch is {@code earlier}'s, or descends from it. Views play no part. */
    public boolean covers(Leaf later, Leaf earlier) {
        if (earlier.height() == 0) {
            return true;
        }
        Digest hash = later.batchHash();
        for (long height = later.height(); height > earlier.height(); height--) {
            if (isCertified(later.partition(), height, hash)) {
                return isCertified(later.partition(), earlier.height(), earlier.batchHash());
            }
            Batch batch = batches.get(hash);
            if (batch == null) {
                return false;
            }
            hash = batch.header().parent();
        }
        return hash.equals(earlier.batchHash());
    }

    public boolean areOnOneChain(Leaf one, Leaf other) {
        return covers(one, other) || covers(other, one);
    }

    /** The leaves that a vote supports. Empty if its bundle was never sent. */
    public List<Leaf> leavesOf(Statement.Vote vote) {
        return bundle(vote.bundle()).stream()
                .flatMap(bundle -> IntStream.range(0, bundle.size())
                        .filter(vote.leaves()::contains)
                        .mapToObj(bundle::leaf))
                .toList();
    }
}
