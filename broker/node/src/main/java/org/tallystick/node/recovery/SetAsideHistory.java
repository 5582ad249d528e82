package org.tallystick.node.recovery;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import org.tallystick.consensus.durable.Journal;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.recovery.StoppedReplica;
import org.tallystick.consensus.recovery.SuppliedRange;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.ProofCache;
import org.tallystick.ledger.proof.Verifier;
import org.tallystick.ledger.roster.Credential;
import org.tallystick.ledger.roster.GroupTree;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.storage.Store;
import org.tallystick.storage.history.SetAside;
import org.tallystick.storage.journal.AppNumbers;

/** Brings what a store has {@linkplain SetAside set aside} into a recovery. The node's votes stay forgotten, and only proofs come back. */
final class SetAsideHistory implements StoppedReplica.Spares {
    private static final int REMEMBERED_SIGNATURES = 1 << 18;

    private final Store store;
    private final Seat seat;
    private final RecoveryFolder folder;
    private final SortedMap<Integer, SetAside> partitions;

    SetAsideHistory(Store store, Seat seat, RecoveryFolder folder) throws IOException {
        this.store = store;
        this.seat = seat;
        this.folder = folder;
        partitions = keptBy(store.localLog().enactedRecovery(), store, seat, folder);
    }

    static SortedMap<Integer, SetAside> keptBy(RecoveryBases recovery, Store store, Seat seat, RecoveryFolder folder)
            throws IOException {
        var verifier = new Verifier(seat.roster(), new ProofCache(REMEMBERED_SIGNATURES));
        return store.setAside(() -> appsIn(folder, seat.roster()), proof -> {
            try {
                verifier.verifyQuorum(
                        proof.leaf().partition() == Catalog.GOVERNANCE_PARTITION ? GroupTree.ROOT : seat.groupId(),
                        proof);
                return !recovery.givesUp(proof);
            } catch (InvalidProofException e) {
                return false;
            }
        });
    }

    /** A liar could list another's app under a false credential, which would hide the true one. */
    private static List<AppNumbers.App> appsIn(RecoveryFolder folder, Roster roster) throws IOException {
        var apps = new LinkedHashMap<Credential, AppNumbers.App>();
        for (int member : folder.membersWith(RecoveryFolder.Kind.BATCHES)) {
            new SupplyFile(folder, member, RecoveryFolder.Kind.BATCHES)
                    .apps(roster.members().size())
                    .forEach(app ->
                            apps.putIfAbsent(new Credential(app.publisher().app(), app.issuerSignature()), app));
        }
        apps.keySet().removeIf(credential -> credential.issuerIn(roster) == null);
        return List.copyOf(apps.values());
    }

    /** Leads each of the folder's logs on as far as there is no gap. A crash only leaves some of that to the next run. */
    void putBack(Journal journal) throws IOException {
        for (int partition : partitions.keySet()) {
            for (Optional<CertifiedRange> next = following(partition); next.isPresent(); next = following(partition)) {
                var records = new ArrayList<JournalRecord>();
                next.get().batches().forEach(batch -> records.add(new JournalRecord.Held(batch)));
                records.add(new JournalRecord.Adopted(next.get().certificate().bare()));
                journal.appendAndSync(records);
            }
        }
    }

    /** A folder with batches of a topic whose creation is lost could enact no plan. */
    private Optional<CertifiedRange> following(int partition) throws IOException {
        Optional<CertifiedRange> own = after(partition, store.height(partition));
        return (own.isPresent() ? own : acrossTheGap(partition))
                .filter(range -> range.first().follows(store.localLog().head(partition)))
                .filter(range -> range.first().height() > 1
                        || range.first().governanceHeight() <= store.height(Catalog.GOVERNANCE_PARTITION));
    }

    /** Its own hashes and certificate vouch for the others' batches, whose certificates may be by keys that have been retired since. */
    private Optional<CertifiedRange> acrossTheGap(int partition) throws IOException {
        SetAside found = Objects.requireNonNull(partitions.get(partition));
        long head = store.height(partition);
        long resumesAt = found.nextAfter(head);
        if (resumesAt - head > Limits.MAX_RANGE_BATCHES || resumesAt == head + 1) {
            return Optional.empty();
        }
        var offered = new HashMap<Digest, Batch>();
        RecoveryFolder.PartReader<SuppliedRange> collect = next -> next.range().batches().stream()
                .filter(batch -> batch.partition() == partition && batch.height() > head && batch.height() < resumesAt)
                .forEach(batch -> offered.put(batch.hash(), batch));
        for (int member : folder.membersWith(RecoveryFolder.Kind.BATCHES)) {
            var _ = new SupplyFile(folder, member, RecoveryFolder.Kind.BATCHES).read(collect, collect, _ -> {});
        }
        var bridge = new ArrayList<Batch>();
        for (Batch batch = offered.get(found.parentOf(resumesAt)); batch != null; batch = offered.get(batch.parent())) {
            bridge.addFirst(batch);
        }
        return found.rangeWith(resumesAt, bridge);
    }

    /** Lets the replica report and supply the rest. Returns the partitions in which that lies beyond a gap. */
    List<Integer> addTo(StoppedReplica replica) throws IOException {
        var cutOff = new ArrayList<Integer>();
        for (Map.Entry<Integer, SetAside> next : partitions.entrySet()) {
            boolean isOrderedHere = seat.ordersGovernance() || next.getKey() != Catalog.GOVERNANCE_PARTITION;
            if (isOrderedHere
                    && replica.addSetAside(
                            next.getValue().end(), next.getValue().lock().orElse(null))) {
                cutOff.add(next.getKey());
            }
        }
        return cutOff;
    }

    @Override
    public Optional<CertifiedRange> after(int partition, long height) {
        try {
            SetAside found = partitions.get(partition);
            return found == null ? Optional.empty() : found.rangeWith(height + 1);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
