package org.tallystick.node.recovery;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.cold.ColdStore;
import org.tallystick.cold.GivenUpSegments;
import org.tallystick.config.ConfigException;
import org.tallystick.config.Folders;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.consensus.durable.RecoveredPartition;
import org.tallystick.consensus.durable.RecoveredState;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Placements;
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
    private final List<RecoveryBases> earlier = new ArrayList<>();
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
        earlier.addAll(bases.earlier());
        int member = config.seat().member();
        files.statedReportOf(member)
                .filter(own -> signed.approved()
                        .plan()
                        .reporter(member)
                        .filter(listed -> listed.report().equals(own.digest()))
                        .isPresent())
                .ifPresent(own -> earlier.add(own.enacted()));
    }

    /**
     * It changes nothing in any data folder. Returns the folders that could not be read, which hold up no other.
     *
     * @param backups data folders to read beside the node's own and its {@link OldFolder}s
     */
    public List<Path> writeTo(Sink sink, List<Path> backups) throws IOException {
        var unread = new ArrayList<Path>();
        List<OldFolder> folders = OldFolder.allOf(config, backups, notes);
        folders.sort(Comparator.comparingInt(OldFolder::number).reversed());
        if (folders.isEmpty() || Files.exists(config.dataFolder())) {
            folders.addFirst(new OldFolder(config.dataFolder(), Integer.MAX_VALUE));
        }
        Path scratch = Files.createTempDirectory("tally-rescue");
        var opened = new ArrayList<ReadOnlyStore>();
        try (ColdStore cold = config.cold() == null ? null : config.cold().open()) {
            var disks = new ArrayList<Disk>();
            for (OldFolder old : folders) {
                if (Stream.concat(
                                earlier.stream(),
                                disks.stream().map(disk -> disk.state.recovery().enacted()))
                        .map(RecoveryBases::number)
                        .noneMatch(enacted -> enacted < bases.number() && old.isDoneWith(enacted))) {
                    try {
                        opened.add(
                                new ReadOnlyStore(old.path(), roster, Files.createTempDirectory(scratch, ""), notes));
                        disks.add(diskOf(opened.getLast(), old.path()));
                    } catch (StorageException | DamagedHistoryException e) {
                        notes.accept(old.path() + " cannot be read. " + StoppedNode.firstLineOf(e));
                        unread.add(old.path());
                    }
                } else {
                    notes.accept(old.whyItIsLeftOut());
                }
            }
            if (disks.isEmpty() && cold == null && !unread.isEmpty()) {
                throw new ConfigException("Nothing was written, because no data folder can be read.");
            }
            write(disks, cold == null ? null : cold.givenUpBy(config.seat()), sink);
            return unread;
        } catch (StorageException | DamagedHistoryException e) {
            throw new ConfigException(String.valueOf(e.getMessage()), e);
        } finally {
            for (ReadOnlyStore store : opened) {
                store.close();
            }
            Folders.delete(scratch);
        }
    }

    private Disk diskOf(ReadOnlyStore store, Path folder) throws IOException {
        if (store.seat().groupId() != config.seat().groupId()) {
            // The plan keeps nothing of another group's partitions, so all of them would pass for lost.
            throw new ConfigException("Nothing was done, because " + folder + " is of another group than this node.");
        }
        return new Disk(store.history());
    }

    /** By the governance log that reaches furthest before the loss, which may still have a lost topic. For the sink, once {@link #writeTo} has begun. */
    public Catalog catalog() {
        if (catalog == null) {
            catalog = new Catalog(roster);
            governance.forEach(catalog::apply);
        }
        return catalog;
    }

    private final class Disk {
        final Store store;
        final RecoveredState state;
        final Map<Integer, RecoveredPartition> partitions = new HashMap<>();
        final Map<Integer, SetAside> setAside;

        Disk(Store store) throws IOException {
            this.store = store;
            state = store.recovered();
            state.partitions().forEach(stored -> partitions.put(stored.partition(), stored));
            setAside = SetAsideHistory.keptBy(RecoveryBases.NONE, store, config.seat(), files);
        }

        /** Only those can have the key of a lost message. A folder that has run on may have a longer log, without them. */
        long decisionsFromBeforeTheLoss() {
            boolean hasRunOn = config.seat().ordersGovernance()
                    && state.recovery().enacted().number() >= bases.number();
            long kept = hasRunOn ? bases.of(Catalog.GOVERNANCE_PARTITION).height() : Long.MAX_VALUE;
            return Math.min(state.governance().size(), kept);
        }

        void addTo(LostMessages lost, int partition, KeptHeights kept) throws IOException {
            RecoveredPartition stored = partitions.get(partition);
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
        }
    }

    private void write(List<Disk> disks, @Nullable GivenUpSegments cold, Sink sink) throws IOException {
        var known = new ArrayList<RecoveryBases>();
        var partitions = new TreeSet<Integer>();
        governance = disks.stream()
                .max(Comparator.comparingLong(Disk::decisionsFromBeforeTheLoss))
                .map(disk -> disk.state.governance())
                .orElse(List.of());
        for (Disk disk : disks) {
            known.add(disk.state.recovery().enacted());
            partitions.addAll(disk.partitions.keySet());
            partitions.addAll(disk.setAside.keySet());
        }
        known.add(cold == null ? RecoveryBases.NONE : cold.enacted());
        var keptHeights = new KeptHeights(bases, known);
        Set<Integer> uncreated = losingTheirCreation(disks);
        partitions.addAll(cold == null ? List.of() : cold.partitions());
        partitions.remove(Catalog.GOVERNANCE_PARTITION);
        for (int partition : partitions) {
            var lost = new LostMessages(roster);
            KeptHeights kept = uncreated.contains(partition)
                    ? new KeptHeights(new RecoveryBases(bases.number(), List.of()), known)
                    : keptHeights;
            for (Disk disk : disks) {
                disk.addTo(lost, partition, kept);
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

    /** This group's plan may keep the batches of a topic whose creation group 0's plan loses. Nobody could read them. */
    private Set<Integer> losingTheirCreation(List<Disk> disks) throws IOException {
        RecoveryBases ofRoot = config.seat().ordersGovernance()
                ? null
                : OtherGroups.keptByGroupZeroBeside(files.path(), roster).orElse(null);
        var partitions = new HashSet<Integer>();
        if (ofRoot != null) {
            long kept = ofRoot.of(Catalog.GOVERNANCE_PARTITION).height();
            disks.forEach(disk -> partitions.addAll(Placements.partitionsPlaced(
                    roster, disk.state.governance(), (height, since) -> height > kept && since < ofRoot.number())));
        }
        return partitions;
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
