package org.tallystick.storage.index;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.Quorum;
import org.tallystick.consensus.message.Signed;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.storage.device.KeyValueStore;
import org.tallystick.storage.journal.Extent;
import org.tallystick.storage.journal.Frame;
import org.tallystick.storage.journal.FrameHeader;

/** The sum of the frames applied so far. Callers hold its monitor. */
final class JournalState {
    private static final int GOVERNANCE_PARTITION = 0;

    final PublisherNumbers publishers = new PublisherNumbers();
    final Map<Integer, PartitionState> partitions = new HashMap<>();
    private final Map<Integer, Signed<Statement.Progress>> witnessed = new TreeMap<>();
    private final List<PartitionState> changed = new ArrayList<>();
    private final List<Batch> newGovernance = new ArrayList<>();
    private FrameHeader lastFrame;
    private long counter;
    private boolean hasAmnesia;

    JournalState(Manifest manifest) {
        lastFrame = manifest.lastFrame();
        counter = manifest.counter();
        hasAmnesia = manifest.hasAmnesia();
        manifest.witnessed().forEach(progress -> witnessed.put(progress.signer(), progress));
    }

    void apply(Frame frame) {
        for (int i = 0; i < frame.records().size(); i++) {
            switch (frame.records().get(i)) {
                case JournalRecord.Held(Batch batch) ->
                    changing(batch.partition()).hold(batch, frame.extentOf(i));
                case JournalRecord.Prepared(Leaf leaf) -> changing(leaf.partition()).prepared = leaf;
                case JournalRecord.Committed(Leaf leaf) -> changing(leaf.partition()).committed = leaf;
                case JournalRecord.Proven(Quorum quorum, BitSet indexes) -> prove(quorum, indexes, frame.extentOf(i));
                case JournalRecord.Adopted(QuorumProof proof) ->
                    prove(proof.phase(), LockProof.of(proof), frame.extentOf(i));
                case JournalRecord.View view -> {
                    PartitionState partition = changing(view.partition());
                    partition.view = view.view();
                    partition.askedView = view.askedView();
                }
                case JournalRecord.Skipped _ -> throw new IllegalStateException("Nothing is trimmed yet");
                case JournalRecord.Counter(long value) -> counter = value;
                case JournalRecord.Witnessed(var progress) -> witnessed.put(progress.signer(), progress);
                case JournalRecord.Amnesia(boolean isPresent) -> hasAmnesia = isPresent;
            }
        }
        lastFrame = frame.header();
    }

    private void prove(Quorum quorum, BitSet indexes, Extent record) {
        for (int next = indexes.nextSetBit(0); next >= 0; next = indexes.nextSetBit(next + 1)) {
            int index = next;
            prove(
                    quorum.phase(),
                    new LockProof(quorum.bundle().leaves().get(index), () -> quorum.proofOf(index)),
                    record);
        }
    }

    private void prove(Phase phase, LockProof proof, Extent record) {
        PartitionState partition = changing(proof.leaf().partition());
        partition.offerLock(proof);
        if (phase == Phase.ATTEST) {
            List<Batch> certified = partition.certify(proof.leaf(), record, publishers);
            if (partition.id == GOVERNANCE_PARTITION) {
                newGovernance.addAll(certified);
            }
        }
    }

    private PartitionState changing(int id) {
        PartitionState partition = partitions.computeIfAbsent(id, PartitionState::new);
        if (!partition.isChanged) {
            partition.isChanged = true;
            changed.add(partition);
        }
        return partition;
    }

    Manifest manifest() {
        return new Manifest(lastFrame, counter, hasAmnesia, List.copyOf(witnessed.values()));
    }

    /** Takes all that changed since the last call. It is quick: the encoding is left for later, outside the lock. */
    Checkpoint takeChanges() {
        var entries = new ArrayList<KeyValueStore.Entry>();
        entries.add(Tables.entry(Table.MANIFEST.key(), manifest()));
        publishers.saveNew(entries);
        newGovernance.forEach(
                batch -> entries.add(Tables.entry(Table.GOVERNANCE.key().i64(batch.height()), batch)));
        var changes = new ArrayList<PartitionState.Change>(changed.size());
        changed.forEach(partition -> changes.add(partition.takeChange()));
        newGovernance.clear();
        changed.clear();
        return new Checkpoint(entries, changes);
    }
}
