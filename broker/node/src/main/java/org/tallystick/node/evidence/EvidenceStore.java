package org.tallystick.node.evidence;

import static org.tallystick.ledger.proof.InvalidProofException.check;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.config.AtomicFile;
import org.tallystick.ledger.evidence.ProvenOffence;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.node.work.Meters;
import org.tallystick.node.work.Worker;

/** The evidence that this node holds: one file for each case, which {@code tally verify} checks anywhere. Thread-safe. */
public final class EvidenceStore {
    public static final String FOLDER = "evidence";

    private static final Logger LOG = LoggerFactory.getLogger(EvidenceStore.class);

    private final Path folder;
    private final Supplier<Roster> rosters;
    private final Worker writer;
    private final Map<String, ProvenOffence> byFileName = new ConcurrentSkipListMap<>();

    public EvidenceStore(Path dataFolder, Supplier<Roster> rosters, Worker writer, MeterRegistry meters) {
        this.folder = dataFolder.resolve(FOLDER);
        this.rosters = rosters;
        this.writer = writer;
        for (int member = 0; member < rosters.get().members().size(); member++) {
            int seat = member;
            Gauge.builder("evidence.cases", () -> casesAgainst(seat))
                    .tags(Meters.about(seat))
                    .register(meters);
        }
    }

    public List<ProvenOffence> all() {
        return List.copyOf(byFileName.values());
    }

    /** Those about the key that the seat has now, so that replacing the key or the member ends the alert. */
    private long casesAgainst(int member) {
        return byFileName.values().stream()
                .filter(found -> found.culprits().stream()
                        .anyMatch(culprit -> culprit.member() == member
                                && culprit.keyEpoch()
                                        == rosters.get()
                                                .keyEpoch(found.evidence().group(), member)))
                .count();
    }

    /** Reads what an earlier run has kept. A file that does not verify is reported, and left where it is. */
    public List<ProvenOffence> load(int group) {
        if (Files.isDirectory(folder)) {
            try (Stream<Path> files = Files.list(folder)) {
                files.filter(file -> file.toString().endsWith(ProvenOffence.FILE_SUFFIX))
                        .forEach(file -> load(file, group));
            } catch (IOException e) {
                LOG.warn(
                        "The evidence in {} cannot be listed: {}. The other members will supply theirs.",
                        folder,
                        e.toString());
            }
        }
        return all();
    }

    private void load(Path file, int group) {
        try (InputStream in = Files.newInputStream(file)) {
            ProvenOffence found = ProvenOffence.fromFile(in.readNBytes(Limits.MAX_FRAME_BYTES), rosters.get());
            check(found.evidence().group() == group, "it is about another group");
            byFileName.put(found.fileName(), found);
        } catch (IOException | InvalidProofException e) {
            LOG.warn("{} is ignored: {}. The other members will supply their evidence.", file, e.getMessage());
        }
    }

    /** Does not wait for the disk. */
    public void keep(ProvenOffence found) {
        if (byFileName.putIfAbsent(found.fileName(), found) == null) {
            writer.execute(() -> write(found));
        }
    }

    /** A crash may lose the file, and the peers then bring the evidence again. It never leaves half of one. */
    private void write(ProvenOffence found) {
        Path file = folder.resolve(found.fileName());

        try {
            AtomicFile.write(file, found.toFile(rosters.get()), AtomicFile.FOR_ALL);
            LOG.error(
                    "Evidence: {}. No honest node does that. Anybody with the roster can check it: tally verify {}",
                    found.charge(),
                    file);
        } catch (IOException e) {
            LOG.error(
                    "Evidence: {}. It could not be saved in {}: {}. The other members have it.",
                    found.charge(),
                    folder,
                    e.toString());
        }
    }
}
