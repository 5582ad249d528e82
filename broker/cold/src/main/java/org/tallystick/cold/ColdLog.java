package org.tallystick.cold;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Weigher;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.cold.segment.SegmentDirectory;
import org.tallystick.cold.segment.SegmentName;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.storage.Store;
import org.tallystick.storage.archive.BatchLocation;
import org.tallystick.storage.archive.Block;
import org.tallystick.storage.archive.BlockStart;
import org.tallystick.storage.archive.RawRange;
import org.tallystick.storage.history.BlockUse;
import org.tallystick.storage.history.ColdTier;
import org.tallystick.storage.history.HeightSet;
import org.tallystick.storage.state.LogBranch;

/** Reads blocks from the segments. Nothing is returned unless this node has sealed it, and it is of its log's branch. Thread-safe. */
final class ColdLog implements ColdTier {
    /** A reader that goes on needs one listing for so many segments. */
    private static final int NAMES_AHEAD = 16;

    private static final int NAME_BYTES = 64;

    /** How much larger a directory is on the heap. */
    private static final int DIRECTORY_GROWTH = 2;

    private record Place(SegmentName name, SegmentDirectory.Entry entry) {}

    private final NodeBucket bucket;
    private final Store store;
    private final ColdSettings settings;
    private final Semaphore unpackers;
    private final Cache<Integer, List<SegmentName>> listings;
    private final Cache<SegmentName, SegmentDirectory> directories;
    private final Cache<Place, RawRange> bodies;

    ColdLog(NodeBucket bucket, Store store, ColdSettings settings) {
        this.bucket = bucket;
        this.store = store;
        this.settings = settings;
        unpackers = new Semaphore(settings.unpackers());
        long share = settings.cacheBytes() / 8;
        listings = cache(share, (_, names) -> NAME_BYTES * (1 + names.size()));
        directories = cache(3 * share, (name, _) -> DIRECTORY_GROWTH * name.directoryBytes());
        bodies = cache(
                4 * share,
                (_, body) -> body.batchBytes() + NAME_BYTES * body.batches().size() + 2 * Limits.KIB);
    }

    private static <K, V> Cache<K, V> cache(long bytes, Weigher<K, V> weigher) {
        return Caffeine.newBuilder()
                .maximumWeight(bytes)
                .weigher(weigher)
                .executor(Runnable::run)
                .build();
    }

    @Override
    public <T> Optional<T> use(int partition, long height, BlockUse<T> use) throws IOException {
        List<SegmentName> known = Objects.requireNonNullElse(listings.getIfPresent(partition), List.of());
        Optional<T> result = useAny(known, height, use);
        for (int limit : new int[] {NAMES_AHEAD, NodeBucket.MAX_CANDIDATES}) {
            if (result.isEmpty()) {
                List<SegmentName> listed = bucket.namesFrom(partition, height, limit);
                remember(partition, listed, known);
                result = useAny(listed, height, use);
                if (listed.size() < limit) {
                    break;
                }
            }
        }
        return result;
    }

    /** A partition may have readers in several places. */
    private void remember(int partition, List<SegmentName> listed, List<SegmentName> known) {
        listings.put(
                partition,
                Stream.concat(listed.stream(), known.stream())
                        .distinct()
                        .limit(NodeBucket.MAX_CANDIDATES)
                        .toList());
    }

    private <T> Optional<T> useAny(List<SegmentName> names, long height, BlockUse<T> use) throws IOException {
        for (SegmentName name : holding(names, height)) {
            try {
                SegmentDirectory directory = directories.getIfPresent(name);
                if (directory == null) {
                    directory = bucket.directoryOf(name);
                    directories.put(name, directory);
                }
                var place = new Place(name, directory.holding(height));
                if (isOfOwnLog(place)) {
                    return Optional.of(use.apply(new ColdBlock(directory, place)));
                }
            } catch (MalformedException damaged) {
                // It may have been written anew since. If no copy is good, the store has the batches fetched from
                // peers.
                directories.invalidate(name);
            } catch (UncheckedIOException e) {
                throw Objects.requireNonNull(e.getCause());
            }
        }
        return Optional.empty();
    }

    @Override
    public boolean lacksOnlyACertificate(int partition, long height) throws IOException {
        LogBranch branch = store.localLog().branch(partition);
        if (!branch.isKept() || height > branch.enacted().of(partition).height()) {
            return false;
        }
        List<SegmentName> names = holding(bucket.namesFrom(partition, height, NodeBucket.MAX_CANDIDATES), height);
        try {
            for (SegmentName name : names) {
                Leaf last = bucket.directoryOf(name).holding(height).last();
                boolean isKept = branch.enacted().basesAfter(partition, last.view()).stream()
                        .allMatch(base -> height <= base.height());
                if (!isKept || !branch.enacted().givesUp(last)) {
                    return false;
                }
            }
            return !names.isEmpty();
        } catch (MalformedException damaged) {
            return false;
        }
    }

    /** Those of the latest recovery come first. */
    static List<SegmentName> holding(List<SegmentName> names, long height) {
        return names.stream()
                .filter(name -> name.holds(height))
                .sorted(Comparator.comparingInt(SegmentName::recovery).reversed())
                .toList();
    }

    /** The store outlives the disk. So it can hold more than the log does yet, and a branch that a recovery gave up (P2). */
    private boolean isOfOwnLog(Place place) {
        Leaf last = place.entry.last();
        return last.height() <= store.height(last.partition())
                && store.localLog().branch(last.partition()).holds(last, place.name.recovery());
    }

    /**
     * Fetches all of a segment afresh, and unpacks and hashes it as for a reader. Returns its size.
     *
     * @throws MalformedException unless every block is whole, and of this node's log
     */
    int verify(SegmentName name) throws IOException {
        SegmentDirectory directory = bucket.directoryOf(name);
        byte[] bytes = bucket.blockBytes(name, 0, directory.blockBytes());
        for (SegmentDirectory.Entry entry : directory.blocks()) {
            MalformedException.require(isOfOwnLog(new Place(name, entry)), "it is of another branch of the log");
            var _ = directory.startOf(entry, ByteBuffer.wrap(bytes, entry.position(), entry.startBytes()));
            var _ = directory.bodyOf(entry, ByteBuffer.wrap(bytes, entry.bodyPosition(), entry.bodyBytes()));
        }
        return name.directoryBytes() + bytes.length;
    }

    /** True if the segment is of no use because a recovery has given up a certificate in it, which is no fault of the store. */
    boolean isGivenUp(SegmentName name) throws IOException {
        RecoveryBases enacted = store.localLog().enactedRecovery();
        try {
            return name.recovery() < enacted.number()
                    && bucket.directoryOf(name).blocks().stream().anyMatch(block -> enacted.givesUp(block.last()));
        } catch (MalformedException damaged) {
            return false;
        }
    }

    /** So that what was read earlier does not hide a loss. */
    void forget(int partition) {
        listings.invalidate(partition);
        directories.asMap().keySet().removeIf(name -> name.partition() == partition);
        bodies.asMap().keySet().removeIf(place -> place.name.partition() == partition);
    }

    /** Names can only be listed upwards, so it bisects. */
    @Override
    public long lastEndBetween(int partition, long above, long below) throws IOException {
        Optional<Long> beforeItsBlock = use(partition, below, block -> block.firstHeight() - 1);
        if (beforeItsBlock.isPresent()) {
            return Math.max(above, beforeItsBlock.get());
        }
        long low = above;
        for (long high = below; high - low > 1; ) {
            // A refill asks just behind what it has uploaded.
            long middle = high == below ? below - 1 : (low + high) >>> 1;
            List<SegmentName> next = bucket.namesFrom(partition, middle, 1);
            if (!next.isEmpty() && next.getFirst().lastHeight() < high) {
                low = next.getFirst().lastHeight();
            } else {
                high = middle;
            }
        }
        return low;
    }

    @Override
    public HeightSet heightsNamedFrom(int partition, long height) throws IOException {
        var named = new HeightSet();
        bucket.namesFrom(partition, height, BackupUpdate.MAX_SEGMENTS)
                .forEach(name -> named.add(name.afterHeight(), name.lastHeight()));
        return named;
    }

    @Override
    public boolean takes(Retention retention) {
        return settings.takes(retention);
    }

    @Override
    public long coolingMillis() {
        return store.isShortOfSpace() ? 0 : settings.keepMillis() + 3 * settings.uploadMillis();
    }

    /** Its start and its batches are fetched only when they are asked for, since searches need the one and readers the other. */
    private final class ColdBlock implements Block {
        private final SegmentDirectory directory;
        private final Place place;
        private final SegmentDirectory.Entry entry;

        ColdBlock(SegmentDirectory directory, Place place) {
            this.directory = directory;
            this.place = place;
            entry = place.entry;
        }

        @Override
        public BlockStart start() {
            try {
                return directory.startOf(entry, fetch(entry.position(), entry.startBytes()));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        @Override
        public int partition() {
            return place.name.partition();
        }

        @Override
        public long firstHeight() {
            return entry.parent().height() + 1;
        }

        @Override
        public long lastHeight() {
            return entry.last().height();
        }

        @Override
        public @Nullable RawRange read(long afterHeight, Room room) throws IOException {
            if (!room.needsSome() && !room.holds(entry.batchBytes(), lastHeight() - afterHeight)) {
                return null;
            }
            RawRange body = bodies.getIfPresent(place);
            if (body == null) {
                body = unpack(fetch(entry.bodyPosition(), entry.bodyBytes()));
                bodies.put(place, body);
            }
            int skipped = (int) (afterHeight + 1 - firstHeight());
            return new RawRange(body.batches().subList(skipped, body.batches().size()), body.certificate());
        }

        private RawRange unpack(ByteBuffer bytes) {
            unpackers.acquireUninterruptibly();
            try {
                return RawRange.of(directory.bodyOf(entry, bytes));
            } finally {
                unpackers.release();
            }
        }

        private ByteBuffer fetch(int position, int length) throws IOException {
            return ByteBuffer.wrap(bucket.blockBytes(place.name, position, length));
        }

        @Override
        public Optional<BatchLocation> locate(long height) {
            return Optional.empty();
        }
    }
}
