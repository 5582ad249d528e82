package org.tallystick.cold;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallystick.cold.segment.SegmentDirectory;
import org.tallystick.cold.segment.SegmentName;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.storage.history.Remains;

/** What an object store holds of the batches that a recovery does not keep. It needs no data folder, and no topic's creation. */
public final class GivenUpSegments {
    private final NodeBucket bucket;
    private final Set<RescuedHeights> handedOut = new LinkedHashSet<>();
    private @Nullable Map<Integer, List<RescuedHeights>> rescuedByPartition;

    GivenUpSegments(NodeBucket bucket) {
        this.bucket = bucket;
    }

    public SortedSet<Integer> partitions() throws IOException {
        return bucket.partitions();
    }

    /** Those that reach beyond that height, by the last recovery before they were written. Each recovery's are of one branch. */
    private SortedMap<Integer, List<SegmentName>> above(int partition, long height) throws IOException {
        return bucket.namesFrom(partition, height + 1, BackupUpdate.MAX_SEGMENTS).stream()
                .collect(Collectors.groupingBy(SegmentName::recovery, TreeMap::new, Collectors.toList()));
    }

    /**
     * What that plan does not keep of each branch, but for what was rescued after an earlier plan, since that has been sent again (P4).
     *
     * @param keptHeight of the branch that was logged after that recovery
     */
    public List<Remains> lostIn(int plan, int partition, IntToLongFunction keptHeight) throws IOException {
        if (rescuedByPartition == null) {
            rescuedByPartition = bucket.rescued().stream().collect(Collectors.groupingBy(RescuedHeights::partition));
        }
        List<RescuedHeights> rescued = rescuedByPartition.getOrDefault(partition, List.of());
        var branches = new ArrayList<Remains>();
        long least = IntStream.range(0, plan).mapToLong(keptHeight).min().orElseThrow();
        above(partition, least).headMap(plan).forEach((branch, names) -> {
            long kept = keptHeight.applyAsLong(branch);
            long last = names.getLast().lastHeight();
            if (last > kept) {
                List<RescuedHeights> earlier = rescued.stream()
                        .filter(done -> done.branch() == branch && done.plan() < plan)
                        .toList();
                branches.add(new Segments(bucket, names, kept, earlier));
                handedOut.add(new RescuedHeights(plan, partition, branch, kept, last));
            }
        });
        return branches;
    }

    /** Call it once all that {@link #lostIn} has returned is stored elsewhere. A {@linkplain LostTopics lost topic's} segments may then expire. */
    public void noteRescue() throws IOException {
        var all = new LinkedHashSet<>(bucket.rescued());
        if (all.addAll(handedOut)) {
            bucket.putRescued(List.copyOf(all));
        }
    }

    /** The last recovery that the node had enacted when it wrote to the store. */
    public RecoveryBases enacted() throws IOException {
        return bucket.decisions().map(StoredDecisions::enacted).orElse(RecoveryBases.NONE);
    }

    private record Segments(NodeBucket bucket, List<SegmentName> names, long keptHeight, List<RescuedHeights> rescued)
            implements Remains {
        @Override
        public long nextAfter(long height) {
            long next = nextStoredAfter(Math.max(height, keptHeight));
            return rescued.stream()
                    .filter(done -> done.has(next))
                    .findFirst()
                    .map(done -> nextAfter(done.lastHeight()))
                    .orElse(next);
        }

        private long nextStoredAfter(long height) {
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
