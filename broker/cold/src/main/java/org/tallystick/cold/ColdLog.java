package org.tallystick.cold;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.Verifier;

/** The segments in a store. Names only say where to look, and nothing is returned unverified (P3). Thread-safe. */
public final class ColdLog {
    private static final int KEYS_PER_LISTING = 1000;

    /** Segments overlap after an upload was repeated. No more than so many names are tried for one height. */
    private static final int MAX_CANDIDATES = 16;

    /** What segments are judged by. Both change as the node learns of new keys and recoveries. */
    public interface Trust {
        Verifier verifier();

        RecoveryBases recovery();
    }

    /** The heights above {@code afterHeight}, up to {@code lastHeight}. */
    public record Gap(long afterHeight, long lastHeight) {}

    private record Cached(SegmentName name, int recovery) {}

    private final ObjectStore objects;
    private final Trust trust;
    private final Cache<Cached, ColdSegment> recent;

    /** @param cacheBytes bounds the size of the batches that are kept for the next read */
    public ColdLog(ObjectStore objects, Trust trust, long cacheBytes) {
        this.objects = objects;
        this.trust = trust;
        recent = Caffeine.newBuilder()
                .maximumWeight(cacheBytes)
                .<Cached, ColdSegment>weigher((_, segment) -> segment.ranges().stream()
                        .mapToInt(CertifiedRange::sizeBytes)
                        .sum())
                .executor(Runnable::run)
                .build();
    }

    /** Returns only once the store has given the segment back, and it has passed every check. */
    void add(ColdSegment segment) throws IOException {
        objects.put(segment.name().key(), segment.encode());
        var _ = fetch(segment.name());
    }

    /**
     * The batches above a height, up to the next certificate.
     *
     * @throws IOException if the store has no good copy. The reader must then ask another member
     */
    public CertifiedRange read(int partition, long afterHeight) throws IOException {
        for (CertifiedRange range : holding(partition, afterHeight + 1).ranges()) {
            if (range.last().height() > afterHeight) {
                List<Batch> batches = range.batches();
                int skipped = (int) (afterHeight + 1 - range.first().height());
                return new CertifiedRange(batches.subList(skipped, batches.size()), range.certificate());
            }
        }
        throw new AssertionError("a segment ends where its name says");
    }

    /** The height of the batch that holds an offset, which must lie in the batches between these heights. */
    public long heightOfOffset(int partition, long offset, long afterHeight, long lastHeight) throws IOException {
        long low = afterHeight + 1;
        for (long high = lastHeight; low < high; ) {
            long middle = (low + high) >>> 1;
            SegmentName name = candidatesFor(partition, middle).getFirst();
            if (name.nextOffset() <= offset) {
                low = name.lastHeight() + 1;
            } else {
                // Any other height of this segment would only find it again.
                high = Math.max(low, name.afterHeight() + 1);
            }
        }
        return holding(partition, low).ranges().stream()
                .flatMap(range -> range.batches().stream())
                .filter(batch -> batch.firstOffset() <= offset && offset < batch.nextOffset())
                .findFirst()
                .orElseThrow(
                        () -> new IOException("Cold history lacks offset " + offset + " of partition " + partition))
                .height();
    }

    /** What the store has no name for between these heights, and so must be refilled. It does not read the objects. */
    public List<Gap> gaps(int partition, long afterHeight, long lastHeight) throws IOException {
        List<SegmentName> names = new ArrayList<>(namesFrom(partition, afterHeight + 1, Integer.MAX_VALUE));
        names.sort(Comparator.comparingLong(SegmentName::afterHeight));
        var gaps = new ArrayList<Gap>();
        long reached = afterHeight;
        for (SegmentName name : names) {
            if (name.afterHeight() > reached && reached < lastHeight) {
                gaps.add(new Gap(reached, Math.min(lastHeight, name.afterHeight())));
            }
            reached = Math.max(reached, name.lastHeight());
        }
        if (reached < lastHeight) {
            gaps.add(new Gap(reached, lastHeight));
        }
        return gaps;
    }

    /** Deletes some of the segments that end at or below a certified trim point, and returns how many. */
    public int expire(int partition, long trimHeight) throws IOException {
        List<SegmentName> expired = namesFrom(partition, 0, KEYS_PER_LISTING).stream()
                .filter(name -> name.lastHeight() <= trimHeight)
                .toList();
        for (SegmentName name : expired) {
            objects.delete(name.key());
        }
        return expired.size();
    }

    private ColdSegment holding(int partition, long height) throws IOException {
        IOException failure = null;
        for (SegmentName name : candidatesFor(partition, height)) {
            var key = new Cached(name, trust.recovery().number());
            try {
                ColdSegment segment = recent.getIfPresent(key);
                if (segment == null) {
                    segment = fetch(name);
                    recent.put(key, segment);
                }
                return segment;
            } catch (IOException e) {
                failure = e;
            }
        }
        throw Objects.requireNonNull(failure);
    }

    /** There is at least one. */
    private List<SegmentName> candidatesFor(int partition, long height) throws IOException {
        List<SegmentName> names = namesFrom(partition, height, MAX_CANDIDATES).stream()
                .filter(name -> name.afterHeight() < height)
                .toList();
        if (names.isEmpty()) {
            throw new IOException("Cold history lacks height " + height + " of partition " + partition);
        }
        return names;
    }

    /** Of about so many segments that end at the height or later. */
    private List<SegmentName> namesFrom(int partition, long height, int limit) throws IOException {
        var names = new ArrayList<SegmentName>();
        String after = SegmentName.justBefore(partition, height);
        for (int left = limit; left > 0; ) {
            int asked = Math.min(left, KEYS_PER_LISTING);
            List<String> keys = objects.list(SegmentName.folderOf(partition), after, asked);
            keys.stream()
                    .flatMap(key -> SegmentName.parse(key).stream())
                    .filter(name -> name.partition() == partition && name.lastHeight() >= height)
                    .forEach(names::add);
            if (keys.size() < asked || keys.getLast().compareTo(after) <= 0) {
                break;
            }
            after = keys.getLast();
            left -= asked;
        }
        return names;
    }

    private ColdSegment fetch(SegmentName name) throws IOException {
        byte[] bytes = objects.get(name.key(), ColdSegment.MAX_BYTES)
                .orElseThrow(() -> new IOException("The object " + name.key() + " is missing"));
        try {
            ColdSegment segment = ColdSegment.decode(bytes);
            MalformedException.require(segment.name().equals(name), "it is not what its name says");
            segment.verify(trust.verifier(), trust.recovery());
            return segment;
        } catch (MalformedException | InvalidProofException e) {
            throw new IOException("The object " + name.key() + " is damaged or forged: " + e.getMessage(), e);
        }
    }
}
