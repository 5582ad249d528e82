package org.tallystick.cold;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.tallystick.cold.objects.ObjectStore;
import org.tallystick.cold.segment.SegmentDirectory;
import org.tallystick.cold.segment.SegmentName;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.wire.SlimFrame;
import org.tallystick.ledger.wire.ToNode;

/**
 * Reads a member's object store for a mirror, which has no seal and no log of its own. So nothing is checked, and hardly anything is
 * unpacked: subscribers verify it all. It only gets and lists. Thread-safe.
 */
public final class BucketReader {
    private static final int NAMES_AHEAD = 64;
    /** After a recovery, the names that it knows may be of the lost branch. */
    private static final Duration LISTING_LIFE = Duration.ofMinutes(1);

    private static final int NAME_BYTES = 64;
    /** Those of a quiet partition are so small that the subscriber's patience could run out before its request is full. */
    private static final int MOST_SEGMENTS = 64;

    private record Place(int group, SegmentName name) {}

    private final ObjectStore objects;
    private final Digest exchange;
    private final int member;
    private final Cache<Integer, List<SegmentName>> listings;
    private final Cache<Place, SegmentDirectory> directories;

    public BucketReader(ObjectStore objects, Digest exchange, int member, long cacheBytes, LongSupplier nanos) {
        this.objects = objects;
        this.exchange = exchange;
        this.member = member;
        listings = Caffeine.newBuilder()
                .maximumWeight(cacheBytes / 4)
                .<Integer, List<SegmentName>>weigher((_, names) -> NAME_BYTES * (1 + names.size()))
                .expireAfterWrite(LISTING_LIFE)
                .ticker(nanos::getAsLong)
                .executor(Runnable::run)
                .build();
        directories = Caffeine.newBuilder()
                .maximumWeight(cacheBytes - cacheBytes / 4)
                .<Place, SegmentDirectory>weigher((place, _) -> 2 * place.name.directoryBytes())
                .executor(Runnable::run)
                .build();
    }

    /** False if none of the member's nodes has ever written there. */
    public boolean holdsAnything(int groups) throws IOException {
        for (int group = 0; group < groups; group++) {
            String stamps = NodeBucket.prefixOf(exchange, member, group) + "seals/";
            if (!objects.list(stamps, stamps, 1).isEmpty()) {
                return true;
            }
        }
        return false;
    }

    /**
     * The frames that answer the request, but for the one that ends it. The first may begin below the height that was asked for.
     *
     * @param governanceHeight that by which the reader has been judged. No batch that names a later one is shown
     * @param keptSinceMillis no block is shown that has an older batch
     */
    public List<byte[]> answer(ToNode.Fetch fetch, int group, long governanceHeight, long keptSinceMillis)
            throws IOException {
        var frames = new ArrayList<byte[]>();
        long reached = fetch.afterHeight();
        int bytesLeft = Math.min(fetch.softLimitBytes(), ToNode.MAX_MIRRORED_BYTES);
        for (int segments = 0; segments < MOST_SEGMENTS && bytesLeft > 0; segments++) {
            SegmentName name = holding(group, fetch.partition(), reached + 1);
            if (name == null) {
                break;
            }
            var place = new Place(group, name);
            try {
                SegmentDirectory directory = directoryOf(place);
                var blocks = new ArrayList<SegmentDirectory.Entry>();
                for (SegmentDirectory.Entry block : directory.blocks()) {
                    boolean overlaps = block.parent().height() < reached;
                    if (block.last().height() <= reached || bytesLeft <= 0) {
                        continue;
                    } else if (overlaps && !frames.isEmpty()) {
                        // A segment that was written anew may be cut elsewhere. The subscriber takes an overlap only at
                        // the start.
                        return frames;
                    }
                    blocks.add(block);
                    bytesLeft -= overlaps ? 0 : block.batchBytes();
                }
                MalformedException.require(!blocks.isEmpty(), "it has no block where its name says");
                int from = blocks.getFirst().bodyPosition();
                SegmentDirectory.Entry last = blocks.getLast();
                byte[] bytes = part(place, name.directoryBytes() + from, last.bodyPosition() + last.bodyBytes() - from);
                if (beginsBefore(keptSinceMillis, directory, blocks.getFirst(), bytes)) {
                    break;
                }
                for (SegmentDirectory.Entry block : blocks) {
                    var body = new ByteReader(bytes);
                    body.skip(block.bodyPosition() - from);
                    SlimFrame.Copied frame = SlimFrame.fetched(
                            fetch.id(), block.parent(), directory.authors(), body.part(block.bodyBytes()));
                    if (frame.governanceHeight() > governanceHeight) {
                        return frames;
                    }
                    frames.add(frame.bytes());
                }
                reached = last.last().height();
            } catch (MalformedException damaged) {
                // It may have expired, or been written anew. The members serve the rest.
                listings.invalidate(fetch.partition());
                directories.invalidate(place);
                break;
            }
        }
        return frames;
    }

    /** Times never fall, so the block is unpacked only if the batch before it is that old. Its body begins the bytes. */
    private static boolean beginsBefore(
            long millis, SegmentDirectory directory, SegmentDirectory.Entry block, byte[] bytes) {
        return block.parent().timeMillis() < millis
                && directory.uncheckedBatchesOf(block, ByteBuffer.wrap(bytes)).stream()
                        .limit(1)
                        .anyMatch(first -> first.timeMillis() < millis);
    }

    /** That of the latest recovery, if several hold the height. */
    private @Nullable SegmentName holding(int group, int partition, long height) throws IOException {
        List<SegmentName> known = Objects.requireNonNullElse(listings.getIfPresent(partition), List.of());
        List<SegmentName> found = ColdLog.holding(known, height);
        if (found.isEmpty()) {
            String folder = folderOf(group, partition);
            List<SegmentName> listed =
                    objects.list(folder, folder + SegmentName.justBefore(height), NAMES_AHEAD).stream()
                            .filter(key -> key.startsWith(folder))
                            .flatMap(key -> SegmentName.parse(partition, key.substring(folder.length())).stream())
                            .toList();
            listings.put(partition, listed);
            found = ColdLog.holding(listed, height);
        }
        return found.isEmpty() ? null : found.getFirst();
    }

    private SegmentDirectory directoryOf(Place place) throws IOException {
        SegmentDirectory directory = directories.getIfPresent(place);
        if (directory == null) {
            directory = SegmentDirectory.read(new ByteReader(part(place, 0, place.name.directoryBytes())));
            directories.put(place, directory);
        }
        return directory;
    }

    private byte[] part(Place place, int from, int length) throws IOException {
        MalformedException.require(
                from >= 0 && length > 0 && length <= 2 * Limits.MAX_FRAME_BYTES, "its directory is damaged");
        byte[] bytes = objects.get(folderOf(place.group, place.name.partition()) + place.name.text(), from, length)
                .orElseThrow(() -> new MalformedException("it is missing"));
        MalformedException.require(bytes.length == length, "it is cut short");
        return bytes;
    }

    private String folderOf(int group, int partition) {
        return NodeBucket.prefixOf(exchange, member, group) + HexFormat.of().toHexDigits(partition) + "/";
    }
}
