package org.tallystick.cli;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.tallystick.client.offline.ExportParts;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.proof.CertifiedRange;

/**
 * Finds batches in one followed copy. Its periods and their files may arrive in any order, as they do by rsync, so a name says nothing
 * about what is there. A file that cannot be read yet, or any more, is a hole. Thread-safe.
 */
final class CopyIndex {
    /** {@code tally anchor} writes an export anew. */
    private record Version(Path export, FileTime modified, long bytes) {}

    private final Path folder;

    /** Those of which all exports are listed that their proofs name. */
    private final Set<Path> wholePeriods = new HashSet<>();

    /** By partition and first height. */
    private final Map<Integer, NavigableMap<Long, Path>> exports = new ConcurrentHashMap<>();

    private final Set<Path> warnedOf = ConcurrentHashMap.newKeySet();
    private final Cache<Version, List<ExportParts.Part>> parts;
    private long listedAtNanos;

    CopyIndex(Path folder, int rememberedParts) throws IOException {
        this.folder = folder;
        parts = Caffeine.newBuilder()
                .maximumWeight(rememberedParts)
                .<Version, List<ExportParts.Part>>weigher((_, all) -> 4 + all.size())
                .build();
        listPeriods();
    }

    static List<Path> periodsIn(Path copy) throws IOException {
        return PeriodFolder.filesIn(copy).stream()
                .filter(ExportFollower::isOfASeries)
                .toList();
    }

    /** Every subscriber comes to the end of a copy, and most of them at the same time. So it looks once a second at most. */
    synchronized void listWhatIsNew() throws IOException {
        if (System.nanoTime() - listedAtNanos >= 1_000_000_000) {
            listPeriods();
        }
    }

    private void listPeriods() throws IOException {
        for (Path period : periodsIn(folder)) {
            if (!wholePeriods.contains(period) && list(period)) {
                wholePeriods.add(period);
            }
        }
        listedAtNanos = System.nanoTime();
    }

    /** Returns whether nothing more of it can arrive. */
    private boolean list(Path period) throws IOException {
        try {
            int listed = 0;
            for (Path file : PeriodFolder.filesIn(period)) {
                listed += PeriodFolder.isPart(file) && listExport(file) ? 1 : 0;
            }
            return listed >= ExportParts.exportsNamedBy(period.resolve(PeriodFolder.PROOF_NAME));
        } catch (NoSuchFileException | FileNotFoundException | MalformedException notAllThere) {
            return false;
        }
    }

    private boolean listExport(Path export) throws IOException {
        try {
            List<ExportParts.Part> start = ExportParts.of(export, 1);
            start.forEach(first -> exports.computeIfAbsent(first.partition(), _ -> new ConcurrentSkipListMap<>())
                    .put(first.firstHeight(), export));
            return !start.isEmpty();
        } catch (MalformedException e) {
            warnOf(export, e);
            return false;
        }
    }

    /** The range that begins soonest after this height, unless it begins above the other. */
    Optional<CertifiedRange> firstAfter(int partition, long height, long latestStart) throws IOException {
        NavigableMap<Long, Path> all = exports.get(partition);
        if (all == null) {
            return Optional.empty();
        }
        long from = Objects.requireNonNullElse(all.floorKey(height + 1), height + 1);
        for (Path export : all.subMap(from, true, latestStart, true).values()) {
            try {
                for (ExportParts.Part part : partsOf(export)) {
                    if (height < part.lastHeight() && part.firstHeight() <= latestStart) {
                        CertifiedRange whole = ExportParts.read(export, part);
                        List<Batch> rest = whole.batches().stream()
                                .filter(batch -> batch.height() > height)
                                .toList();
                        return Optional.of(new CertifiedRange(rest, whole.certificate()));
                    }
                }
            } catch (MalformedException e) {
                warnOf(export, e);
            } catch (NoSuchFileException removed) {
                // Its owner may drop old periods.
            }
        }
        return Optional.empty();
    }

    private List<ExportParts.Part> partsOf(Path export) throws IOException {
        var file = Files.readAttributes(export, BasicFileAttributes.class);
        var version = new Version(export, file.lastModifiedTime(), file.size());
        List<ExportParts.Part> all = parts.getIfPresent(version);
        if (all == null) {
            all = ExportParts.of(export, Integer.MAX_VALUE);
            parts.put(version, all);
        }
        return all;
    }

    private void warnOf(Path export, MalformedException why) {
        if (warnedOf.add(export)) {
            System.err.println(
                    "Warning: " + export + " is damaged or has not all arrived, and is not served until it is whole: "
                            + why.getMessage() + ".");
        }
    }
}
