package org.tallystick.storage;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.SequenceState;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.Phase;

/** One-message batches, each certified at once, in bundles across partitions. */
final class Traffic {
    private final Random random = new Random(7);
    private final Map<Integer, ChainHead> heads = new HashMap<>();
    private final Map<Long, Long> nextSequences = new HashMap<>();

    Batch batch(int partition, int publisher, byte[] value) {
        long sequence = nextSequences.merge((long) partition * 1_000_003 + publisher, 1L, Long::sum) - 1;
        ChainHead parent =
                heads.computeIfAbsent(partition, _ -> ChainHead.genesis(Samples.ROSTER.exchange(), partition));
        Batch batch = Batch.after(
                parent,
                0,
                0,
                0,
                0,
                List.of(Samples.slice(partition, publisher, new SequenceState(0, sequence), List.of(value), random)));
        heads.put(partition, batch.head());
        return batch;
    }

    List<JournalRecord> certified(List<Batch> batches) {
        var records = new ArrayList<JournalRecord>();
        List<Leaf> leaves = batches.stream().map(batch -> Leaf.of(0, batch)).toList();
        var all = new BitSet();
        all.set(0, leaves.size());
        batches.forEach(batch -> records.add(new JournalRecord.Held(batch)));
        leaves.forEach(leaf -> records.add(new JournalRecord.Prepared(leaf)));
        records.add(new JournalRecord.Proven(Samples.quorum(Phase.PREPARE, leaves, random), all));
        leaves.forEach(leaf -> records.add(new JournalRecord.Committed(leaf)));
        records.add(new JournalRecord.Proven(Samples.quorum(Phase.ATTEST, leaves, random), all));
        return records;
    }

    /** One append for each of {@code count} messages. */
    List<List<JournalRecord>> messages(int partition, int count) {
        return IntStream.range(0, count)
                .mapToObj(_ -> certified(List.of(batch(partition, 0, Samples.bytes(100, random)))))
                .toList();
    }
}
