package org.tallystick.storage;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.Quorum;
import org.tallystick.consensus.durable.SequenceState;
import org.tallystick.consensus.message.Signed;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.Phase;

/** Makes up what a replica might journal: rival batches, pipelines, late and repeated proofs, and view changes. */
final class Script {
    static final int PUBLISHERS = 4;
    private static final int PARTITIONS = 3;

    private final Random random;
    private final Model model = new Model();

    private Script(long seed) {
        random = new Random(seed);
    }

    /** Append number n, counting from 1, sets the counter to n. So a recovered counter says how many survived. */
    static List<List<JournalRecord>> of(long seed, int appends) {
        var script = new Script(seed);
        return IntStream.rangeClosed(1, appends).mapToObj(script::append).toList();
    }

    private List<JournalRecord> append(int number) {
        var records = new ArrayList<JournalRecord>();
        for (int i = random.nextInt(8); i > 0; i--) {
            records.add(record(random.nextInt(PARTITIONS)));
            model.apply(records.getLast());
        }
        records.add(random.nextInt(records.size() + 1), new JournalRecord.Counter(number));
        return records;
    }

    private JournalRecord record(int partition) {
        return switch (random.nextInt(16)) {
            case 0 -> new JournalRecord.Prepared(leaf(partition));
            case 1 -> new JournalRecord.Committed(leaf(partition));
            case 2 -> new JournalRecord.View(partition, random.nextInt(3), random.nextInt(9));
            case 3 ->
                new JournalRecord.Witnessed(new Signed<>(
                        new Statement.Progress(random.nextInt(99), random.nextLong()),
                        Samples.endorsement(random.nextInt(4), random)));
            case 4 -> new JournalRecord.Amnesia(random.nextInt(4) == 0);
            case 5 -> new JournalRecord.Adopted(quorum().proofOf(partition));
            case 6, 7, 8 ->
                new JournalRecord.Proven(quorum(), BitSet.valueOf(new long[] {random.nextInt(1 << (PARTITIONS + 1))}));
            case 9 -> new JournalRecord.Held(known(partition));
            default -> new JournalRecord.Held(fresh(partition));
        };
    }

    private Quorum quorum() {
        Phase phase = random.nextInt(3) == 0 ? Phase.PREPARE : Phase.ATTEST;
        return Samples.quorum(
                phase,
                IntStream.rangeClosed(0, PARTITIONS)
                        .mapToObj(i -> leaf(i % PARTITIONS))
                        .toList(),
                random);
    }

    private Leaf leaf(int partition) {
        return Leaf.of(model.partition(partition).view, known(partition));
    }

    private Batch known(int id) {
        Model.Partition partition = model.partition(id);
        List<Batch> batches = random.nextInt(8) == 0 ? partition.log : List.copyOf(partition.held.values());
        return batches.isEmpty() ? fresh(id) : batches.get(random.nextInt(batches.size()));
    }

    private Batch fresh(int id) {
        Model.Partition partition = model.partition(id);
        List<Batch> chain = partition.held.isEmpty() || random.nextInt(4) == 0
                ? List.of()
                : partition.chainTo(known(id).hash());
        if (!partition.isFollowedBy(chain)) {
            chain = List.of();
        }
        ChainHead parent = !chain.isEmpty()
                ? chain.getLast().head()
                : partition.log.isEmpty()
                        ? ChainHead.genesis(Samples.ROSTER.exchange(), id)
                        : partition.log.getLast().head();
        Map<PublisherId, SequenceState> sequences = partition.sequencesAfter(chain);
        var slices = new ArrayList<Slice>();
        for (int i = random.nextInt(3); i >= 0; i--) {
            int publisher = random.nextInt(PUBLISHERS);
            SequenceState at = sequences.getOrDefault(Samples.publisher(publisher), SequenceState.NEW);
            List<byte[]> values = IntStream.rangeClosed(0, random.nextInt(3))
                    .mapToObj(_ -> Samples.bytes(random.nextInt(150), random))
                    .toList();
            slices.add(Samples.slice(
                    id,
                    publisher,
                    new SequenceState(at.session() + random.nextInt(2), at.nextSequence()),
                    values,
                    random));
            sequences.put(
                    Samples.publisher(publisher),
                    SequenceState.after(slices.getLast().header()));
        }
        return Batch.after(parent, 0, 0, 0, 0, slices);
    }
}
