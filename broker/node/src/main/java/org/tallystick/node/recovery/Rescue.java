package org.tallystick.node.recovery;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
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
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.SignatureCache;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.governance.SignedRecovery;
import org.tallystick.ledger.log.Authorship;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.ProofCache;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.proof.Verifier;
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
    private static final int REMEMBERED_SIGNATURES = 1024;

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
    private final RecoveryBases bases;
    private final Verifier verifier;
    private final Consumer<String> notes;
    private final SignatureCache credentials = new SignatureCache(REMEMBERED_SIGNATURES);

    /** @throws ConfigException unless a quorum has signed a recovery of this node's group in that folder */
    public Rescue(NodeConfig config, Path folder, Consumer<String> notes) throws IOException {
        this.config = config;
        this.notes = notes;
        roster = config.seat().roster();
        int signedIn = new RecoveryFolder(folder, roster)
                .approvedRecovery()
                .signedIn(roster)
                .orElse(roster.epoch());
        SignedRecovery signed = new RecoveryFolder(folder, roster.asOf(signedIn)).approved();
        if (signed.approved().plan().group() != config.seat().groupId()) {
            throw new ConfigException("Nothing was done, because the recovery is of another group than this node.");
        }
        bases = signed.bases();
        // This node took these proofs while their keys were in use.
        verifier = new Verifier(roster, new ProofCache(REMEMBERED_SIGNATURES)).trustingRetiredKeys();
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

    private void write(Store store, @Nullable GivenUpSegments cold, Sink sink) throws IOException {
        var onDisk = new HashMap<Integer, RecoveredPartition>();
        store.recovered().partitions().forEach(stored -> onDisk.put(stored.partition(), stored));
        var partitions = new TreeSet<>(onDisk.keySet());
        Map<Integer, SetAside> setAside = SetAsideHistory.keptBy(RecoveryBases.NONE, store, config.seat());
        partitions.addAll(setAside.keySet());
        partitions.addAll(cold == null ? List.of() : cold.partitions());
        partitions.remove(Catalog.GOVERNANCE_PARTITION);
        for (int partition : partitions) {
            RecoveredPartition stored = onDisk.get(partition);
            QuorumProof lock = stored == null ? null : stored.lock();
            long kept = lock == null
                    ? Long.MAX_VALUE
                    : keptHeight(partition, lock.leaf().view());
            var sources = new ArrayList<Source>();
            if (kept < store.height(partition)) {
                sources.add(new Source(store.localLog().remainsOf(partition), kept));
            }
            SetAside aside = setAside.get(partition);
            if (aside != null) {
                sources.add(new Source(
                        aside, keptHeight(partition, aside.end().leaf().view())));
            }
            if (cold != null) {
                sources.add(new Source(
                        cold.of(
                                partition,
                                number -> keptHeight(
                                        partition,
                                        LeaderSchedule.firstViewOf(
                                                number, roster.members().size()))),
                        0));
            }
            long reached = Math.max(kept, writeAll(sources, sink));
            for (Batch batch : stored == null ? List.<Batch>of() : stored.lockedBatches()) {
                if (batch.height() > reached) {
                    writeSigned(List.of(Remains.Fragment.of(batch)), sink);
                }
            }
        }
        sink.sync();
        for (int partition : partitions) {
            if (cold != null && bases.of(partition).height() == 0) {
                cold.release(partition);
            }
        }
    }

    /** It counts only above that height. */
    private record Source(Remains remains, long keptHeight) {}

    /** How much is kept of a log that ends in that view. */
    private long keptHeight(int partition, long view) {
        return bases.basesAfter(partition, view).stream()
                .mapToLong(RecoveryBases.Base::height)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** Returns the last height that any of them has. */
    private long writeAll(List<Source> sources, Sink sink) throws IOException {
        long reached = 0;
        for (long next = nextAfter(0, sources); next < Long.MAX_VALUE; next = nextAfter(reached, sources)) {
            reached = writeFrom(next, sources, sink);
        }
        return reached;
    }

    private static long nextAfter(long height, List<Source> sources) {
        return sources.stream()
                .mapToLong(source -> source.remains.nextAfter(Math.max(height, source.keptHeight)))
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** Returns the last height that it has dealt with. */
    private long writeFrom(long height, List<Source> sources, Sink sink) throws IOException {
        var fragments = new ArrayList<Remains.Fragment>();
        for (Source source : sources) {
            if (height <= source.keptHeight) {
                continue;
            }
            Optional<CertifiedRange> range = source.remains.rangeWith(height).filter(this::isProven);
            if (range.isPresent()) {
                writeCertified(range.get(), height, sink);
                return range.get().last().height();
            }
            fragments.addAll(source.remains.fragmentsAt(height));
        }
        writeSigned(fragments, sink);
        return height;
    }

    private static void writeCertified(CertifiedRange range, long fromHeight, Sink sink) throws IOException {
        for (Batch batch : range.batches()) {
            long offset = batch.header().firstOffset();
            for (Slice slice : batch.height() < fromHeight ? List.<Slice>of() : batch.slices()) {
                sink.add(new Found(batch.header(), offset, slice, true));
                offset += slice.count();
            }
        }
    }

    /** @param copies of one batch */
    private void writeSigned(List<Remains.Fragment> copies, Sink sink) throws IOException {
        var found = new HashMap<Digest, Found>();
        for (Remains.Fragment copy : copies) {
            long offset = copy.header().firstOffset();
            for (Slice slice : copy.slices()) {
                if (slice.partition() == copy.header().partition()
                        && isSigned(slice, copy.header().epoch())) {
                    found.putIfAbsent(slice.digest(), new Found(copy.header(), offset, slice, false));
                }
                offset += slice.count();
            }
        }
        for (Found next : found.values().stream()
                .sorted(Comparator.comparingLong(Found::firstOffset))
                .toList()) {
            sink.add(next);
        }
    }

    private boolean isSigned(Slice slice, int epoch) {
        Authorship authorship = slice.authorship();
        return authorship.isSignedByPublisher(roster.exchange(), slice.header())
                && authorship.credential(slice.header()).wasValidIn(epoch, roster, credentials);
    }

    private boolean isProven(CertifiedRange range) {
        try {
            verifier.verify(range);
            return true;
        } catch (InvalidProofException e) {
            return false;
        }
    }
}
