package org.tallystick.node.recovery;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tallystick.cold.ColdStore;
import org.tallystick.cold.GivenUpSegments;
import org.tallystick.config.ConfigException;
import org.tallystick.config.Folders;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.consensus.durable.RecoveredPartition;
import org.tallystick.consensus.durable.RecoveredState;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.governance.SignedRecovery;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.node.NodeConfig;
import org.tallystick.storage.ReadOnlyStore;
import org.tallystick.storage.Store;
import org.tallystick.storage.device.StorageException;
import org.tallystick.storage.history.Remains;
import org.tallystick.storage.history.SetAside;

/**
 * Reads the intact messages that a signed recovery gives up out of a stopped node's data folder and cold history. No log can hold them,
 * since it has no gaps (P2) and needs its topic's creation (P10). But this node may have their only copy.
 */
public final class Rescue {
    /** @param isCertified false if only its publisher's signature vouches for it, and nothing for its place */
    public record Found(BatchHeader batch, long firstOffset, Slice slice, boolean isCertified) {}

    public interface Sink {
        /** By partition, and in the order of its log. */
        void add(Found found) throws IOException;

        /** After this, a power cut loses nothing that was added. */
        void sync() throws IOException;
    }

    private final NodeConfig config;
    private final Roster roster;
    private final RecoveryFolder files;
    private final RecoveryBases bases;
    private final Consumer<String> notes;
    private List<Batch> governance = List.of();
    private @Nullable Catalog catalog;

    /** @throws ConfigException unless a quorum has signed a recovery of this node's group in that folder */
    public Rescue(NodeConfig config, Path folder, Consumer<String> notes) throws IOException {
        this.config = config;
        this.notes = notes;
        roster = config.seat().roster();
        files = new RecoveryFolder(folder, roster);
        int signedIn = files.approvedRecovery().signedIn(roster).orElse(roster.epoch());
        SignedRecovery signed = new RecoveryFolder(folder, roster.asOf(signedIn)).approved();
        if (signed.approved().plan().group() != config.seat().groupId()) {
            throw new ConfigException("Nothing was done, because the recovery is of another group than this node.");
        }
        bases = signed.bases();
    }

    /** It changes nothing in the data folder. */
    public void writeTo(Sink sink) throws IOException {
        Path scratch = Files.createTempDirectory("tally-rescue");
        try (ColdStore cold = config.cold() == null ? null : config.cold().open();
                var disk = new ReadOnlyStore(config.dataFolder(), roster, scratch, notes)) {
            write(disk.history(), cold == null ? null : cold.givenUpBy(config.seat()), sink);
        } catch (StorageException | DamagedHistoryException e) {
            throw new ConfigException(String.valueOf(e.getMessage()), e);
        } finally {
            Folders.delete(scratch);
        }
    }

    /** By the data folder's own governance log, which may still have a lost topic. For the sink, once {@link #writeTo} has begun. */
    public Catalog catalog() {
        if (catalog == null) {
            catalog = new Catalog(roster);
            governance.forEach(catalog::apply);
        }
        return catalog;
    }

    private void write(Store store, @Nullable GivenUpSegments cold, Sink sink) throws IOException {
        RecoveredState state = store.recovered();
        governance = state.governance();
        var kept = new KeptHeights(
                bases, List.of(state.recovery().enacted(), cold == null ? RecoveryBases.NONE : cold.enacted()));
        var onDisk = new HashMap<Integer, RecoveredPartition>();
        state.partitions().forEach(stored -> onDisk.put(stored.partition(), stored));
        var partitions = new TreeSet<>(onDisk.keySet());
        Map<Integer, SetAside> setAside = SetAsideHistory.keptBy(RecoveryBases.NONE, store, config.seat(), files);
        partitions.addAll(setAside.keySet());
        partitions.addAll(cold == null ? List.of() : cold.partitions());
        partitions.remove(Catalog.GOVERNANCE_PARTITION);
        for (int partition : partitions) {
            var lost = new LostMessages(roster);
            RecoveredPartition stored = onDisk.get(partition);
            if (stored != null && stored.lock() != null) {
                long lockView = stored.lock().leaf().view();
                Remains certified = store.localLog().remainsOf(partition);
                long headView = certified
                        .rangeWith(Math.max(1, store.height(partition)))
                        .map(last -> last.certificate().leaf().view())
                        .orElse(lockView);
                lost.add(certified, kept.of(partition, Math.min(headView, lockView)));
                lost.add(new Locked(stored.lockedBatches()), kept.of(partition, lockView));
            }
            SetAside aside = setAside.get(partition);
            if (aside != null) {
                lost.add(aside, kept.of(partition, aside.end().leaf().view()));
            }
            if (cold != null) {
                cold.lostIn(
                                bases.number(),
                                partition,
                                recovery -> kept.of(
                                        partition,
                                        LeaderSchedule.firstViewOf(
                                                recovery, roster.members().size())))
                        .forEach(branch -> lost.add(branch, 0));
            }
            lost.writeTo(sink);
        }
        sink.sync();
        if (cold != null) {
            cold.noteRescue();
        }
    }

    /** Batches that have no certificate here, lowest first. Another node may have had one. */
    record Locked(List<Batch> batches) implements Remains {
        @Override
        public long nextAfter(long height) {
            return batches.stream()
                    .mapToLong(Batch::height)
                    .filter(next -> next > height)
                    .findFirst()
                    .orElse(Long.MAX_VALUE);
        }

        @Override
        public Optional<CertifiedRange> rangeWith(long height) {
            return Optional.empty();
        }

        @Override
        public List<Fragment> fragmentsAt(long height) {
            return batches.stream()
                    .filter(batch -> batch.height() == height)
                    .map(Fragment::of)
                    .toList();
        }
    }
}
