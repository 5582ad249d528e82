package org.tallystick.client.offline;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.regex.Pattern;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.proof.InvalidProofException;

/**
 * The offsets of the first and the last message of each period in a hand-over. They are gathered from all files before any export is
 * read, so that an export of any size need remember only the batches that hold them. Thread-safe.
 */
public final class PeriodEdges {
    private static final Pattern PART_NAME = Pattern.compile("period-part-[0-9]{4}\\.export");
    private static final Pattern FOLDER_IN_A_COPY = Pattern.compile("until-[0-9]{8}T[0-9]{6}\\.[0-9]{3}Z");

    private final Map<Integer, NavigableSet<Long>> byPartition = new ConcurrentHashMap<>();

    public static boolean isNamedAsAPart(Path file) {
        return PART_NAME.matcher(String.valueOf(file.getFileName())).matches();
    }

    public static boolean isNamedAsInACopy(Path folder) {
        return FOLDER_IN_A_COPY.matcher(String.valueOf(folder.getFileName())).matches();
    }

    /** Tells a period by its first line, also behind a renewal. It reads no further in a file of another kind. */
    public static boolean isAPeriod(InputStream file) throws IOException {
        var in = new BufferedInputStream(file);
        try {
            Renewal.readFrom(in);
        } catch (InvalidProofException damaged) {
            return false;
        }
        return PeriodProof.beginsOne(ProofFiles.peekAtStart(in));
    }

    /** Hears of one file's batches while it is checked. All periods must have become exhibits before an export is begun. */
    public final class Watch implements ProofFiles.Listener {
        private final Map<Long, Exhibit.Holder> holders = new HashMap<>();

        @Override
        public void onBatch(Batch batch) {
            byPartition
                    .getOrDefault(batch.partition(), Collections.emptyNavigableSet())
                    .subSet(batch.firstOffset(), batch.nextOffset())
                    .forEach(offset -> holders.put(offset, new Exhibit.Holder(batch.hash(), batch.timeMillis())));
        }

        public Exhibit exhibitOf(Path name, FileVerdict verdict, boolean hasKeys) {
            if (verdict instanceof FileVerdict.OfExport of) {
                return new Exhibit.Export(
                        of.extent().first().partition(),
                        of.extent().first().firstOffset(),
                        of.extent().last().nextOffset(),
                        Map.copyOf(holders),
                        isNamedAsAPart(name),
                        hasKeys,
                        of.isConclusive());
            } else if (verdict instanceof FileVerdict.OfPeriod of) {
                Path folder = name.normalize().getParent();
                Exhibit.Period period = Exhibit.Period.of(of, folder != null && isNamedAsInACopy(folder));
                period.stretches().stream()
                        .filter(stretch -> stretch.count() > 0)
                        .forEach(PeriodEdges.this::add);
                return period;
            }
            return new Exhibit.Other(verdict.isValid(), verdict.isConclusive());
        }
    }

    public Watch watch() {
        return new Watch();
    }

    private void add(PeriodProof.Stretch stretch) {
        NavigableSet<Long> offsets =
                byPartition.computeIfAbsent(stretch.partitionId(), id -> new ConcurrentSkipListSet<>());
        offsets.add(stretch.firstOffset());
        offsets.add(stretch.nextOffset() - 1);
    }
}
