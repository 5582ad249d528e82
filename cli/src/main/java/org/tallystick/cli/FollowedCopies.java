package org.tallystick.cli;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.offline.ExportParts;
import org.tallystick.client.offline.FileVerdict;
import org.tallystick.client.offline.ProofFiles;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.wire.SlimFrame;
import org.tallystick.ledger.wire.ToNode;
import org.tallystick.node.mirror.MirrorSource;

/** The copies that {@link ExportFollower}s keep, as a mirror's source. They may grow meanwhile. */
final class FollowedCopies implements MirrorSource {
    private static final int REMEMBERED_PARTS = 1 << 20;

    /** So that an answer comes in time, however small the periods are. */
    private static final int MOST_RANGES = 2048;

    /** {@code tally anchor} writes an export anew. */
    private record Version(Path export, FileTime modified) {}

    private final List<Path> copies;

    /** By copy, the last of the periods that are listed. Their names sort by time. */
    private final Map<Path, Path> listedUpTo = new HashMap<>();

    /** By partition and first height. */
    private final Map<Integer, NavigableMap<Long, Path>> exports = new ConcurrentHashMap<>();

    private final Cache<Version, List<ExportParts.Part>> parts = Caffeine.newBuilder()
            .maximumWeight(REMEMBERED_PARTS)
            .<Version, List<ExportParts.Part>>weigher((_, all) -> 4 + all.size())
            .build();

    private long listedAtNanos;

    FollowedCopies(List<Path> copies, Roster roster) throws IOException {
        this.copies = copies;
        for (Path copy : copies) {
            List<Path> periods = Files.isDirectory(copy) ? periodsIn(copy) : List.of();
            if (periods.isEmpty()) {
                throw new CommandException(
                        copy + " holds no period. Name a folder that `tally export --follow` has written to.");
            }
            Path proof = periods.getLast().resolve(PeriodFolder.PROOF_NAME);
            if (!(ProofFiles.check(Files.readAllBytes(proof), roster) instanceof FileVerdict.OfPeriod)) {
                throw new CommandException(proof + " is damaged, or is not of the exchange of the mirror's profile.");
            }
        }
        listNewPeriods();
    }

    private static List<Path> periodsIn(Path copy) throws IOException {
        return PeriodFolder.filesIn(copy).stream()
                .filter(ExportFollower::isOfASeries)
                .toList();
    }

    private synchronized void listNewPeriods() throws IOException {
        // Every subscriber comes to the end of a copy, and most of them at the same time.
        if (!listedUpTo.isEmpty() && System.nanoTime() - listedAtNanos < 1_000_000_000) {
            return;
        }
        for (Path copy : copies) {
            for (Path period : periodsIn(copy)) {
                Path listed = listedUpTo.get(copy);
                if (listed == null || period.compareTo(listed) > 0) {
                    list(period);
                    listedUpTo.put(copy, period);
                }
            }
        }
        listedAtNanos = System.nanoTime();
    }

    private void list(Path period) throws IOException {
        for (Path export : PeriodFolder.filesIn(period).stream()
                .filter(PeriodFolder::isPart)
                .toList()) {
            try {
                ExportParts.of(export, 1)
                        .forEach(first -> exports.computeIfAbsent(first.partition(), _ -> new ConcurrentSkipListMap<>())
                                .put(first.firstHeight(), export));
            } catch (MalformedException e) {
                System.err.println("Warning: " + export + " is damaged, and is not served: " + e.getMessage() + ".");
            }
        }
    }

    @Override
    public List<byte[]> answer(ToNode.Fetch fetch, int group, long governanceHeight) throws IOException {
        var frames = new ArrayList<byte[]>();
        long reached = fetch.afterHeight();
        int bytesLeft = Math.min(fetch.softLimitBytes(), ToNode.MAX_MIRRORED_BYTES);
        while (bytesLeft > 0 && frames.size() < MOST_RANGES) {
            CertifiedRange range = rangeAfter(fetch.partition(), reached);
            if (range == null) {
                listNewPeriods();
                range = rangeAfter(fetch.partition(), reached);
            }
            if (range == null || range.last().header().governanceHeight() > governanceHeight) {
                break;
            }
            frames.add(SlimFrame.fetched(
                    fetch.id(),
                    range.batches().stream()
                            .map(batch -> ByteBuffer.wrap(batch.encode()))
                            .toList(),
                    ByteBuffer.wrap(range.certificate().encode())));
            bytesLeft -= range.sizeBytes();
            reached = range.last().height();
        }
        return frames;
    }

    /** Null if no copy has the next batch. */
    private @Nullable CertifiedRange rangeAfter(int partition, long height) throws IOException {
        NavigableMap<Long, Path> ofPartition = exports.get(partition);
        Map.Entry<Long, Path> nearest = ofPartition == null ? null : ofPartition.floorEntry(height + 1);
        if (nearest == null) {
            return null;
        }
        Path export = nearest.getValue();
        try {
            for (ExportParts.Part part : partsOf(export)) {
                if (part.firstHeight() <= height + 1 && height < part.lastHeight()) {
                    CertifiedRange whole = ExportParts.read(export, part);
                    List<Batch> rest = whole.batches().stream()
                            .filter(batch -> batch.height() > height)
                            .toList();
                    return new CertifiedRange(rest, whole.certificate());
                }
            }
            return null;
        } catch (MalformedException e) {
            throw new IOException(export + " is damaged: " + e.getMessage() + ".", e);
        }
    }

    private List<ExportParts.Part> partsOf(Path export) throws IOException {
        var version = new Version(export, Files.getLastModifiedTime(export));
        List<ExportParts.Part> all = parts.getIfPresent(version);
        if (all == null) {
            all = ExportParts.of(export, Integer.MAX_VALUE);
            parts.put(version, all);
        }
        return all;
    }
}
