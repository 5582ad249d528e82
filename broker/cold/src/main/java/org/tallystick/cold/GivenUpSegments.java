package org.tallystick.cold;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.tallystick.cold.segment.SegmentDirectory;
import org.tallystick.cold.segment.SegmentName;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.storage.history.Remains;

/** What an object store holds of the batches that a recovery does not keep. It needs no data folder, and no topic's creation. */
public final class GivenUpSegments {
    private final NodeBucket bucket;

    GivenUpSegments(NodeBucket bucket) {
        this.bucket = bucket;
    }

    public SortedSet<Integer> partitions() throws IOException {
        return bucket.partitions();
    }

    /** Those that reach beyond that height, by the last recovery before they were written. Each recovery's are of one branch. */
    public SortedMap<Integer, Remains> above(int partition, long height) throws IOException {
        var branches = new TreeMap<Integer, Remains>();
        bucket.namesFrom(partition, height + 1, BackupUpdate.MAX_SEGMENTS).stream()
                .collect(Collectors.groupingBy(SegmentName::recovery))
                .forEach((recovery, names) -> branches.put(recovery, new Segments(bucket, names)));
        return branches;
    }

    /** Their messages are now stored elsewhere, so a {@linkplain LostTopics lost topic's} segments may expire. */
    public void release(int partition) throws IOException {
        if (!bucket.namesAfter(partition, "", 1).isEmpty()) {
            bucket.putRelease(partition);
        }
    }

    private record Segments(NodeBucket bucket, List<SegmentName> names) implements Remains {
        @Override
        public long nextAfter(long height) {
            return names.stream()
                    .filter(name -> name.lastHeight() > height)
                    .mapToLong(name -> Math.max(name.afterHeight(), height) + 1)
                    .min()
                    .orElse(Long.MAX_VALUE);
        }

        @Override
        public Optional<CertifiedRange> rangeWith(long height) throws IOException {
            for (SegmentName name : ColdLog.holding(names, height)) {
                try {
                    SegmentDirectory directory = bucket.directoryOf(name);
                    return Optional.of(bucket.bodyOf(name, directory, directory.holding(height)));
                } catch (MalformedException damaged) {
                    // Another segment may hold the same heights.
                }
            }
            return Optional.empty();
        }

        @Override
        public List<Fragment> fragmentsAt(long height) throws IOException {
            var fragments = new ArrayList<Fragment>();
            for (SegmentName name : ColdLog.holding(names, height)) {
                try {
                    SegmentDirectory directory = bucket.directoryOf(name);
                    SegmentDirectory.Entry block = directory.holding(height);
                    byte[] body = bucket.blockBytes(name, block.bodyPosition(), block.bodyBytes());
                    directory.uncheckedBatchesOf(block, ByteBuffer.wrap(body)).stream()
                            .filter(batch -> batch.height() == height)
                            .forEach(batch -> fragments.add(Fragment.of(batch)));
                } catch (MalformedException damaged) {
                    // Only the directory names the publishers, so without it no signature can be checked.
                }
            }
            return fragments;
        }
    }
}
