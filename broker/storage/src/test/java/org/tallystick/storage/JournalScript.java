package org.tallystick.storage;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.Quorum;
import org.tallystick.consensus.durable.ResumePoint;
import org.tallystick.consensus.durable.SequenceState;
import org.tallystick.consensus.message.Signed;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.RowKey;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.proof.Bundle;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.LogStart;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.proof.SignedVote;

/** Makes up what a replica might journal: rival batches, pipelines, late proofs, view changes, trims and jumps. */
final class JournalScript {
    static final int PUBLISHERS = 4;
    private static final int PARTITIONS = 3;

    private final Random random;
    private final ModelStore modelStore = new ModelStore();
    private final boolean idsExpire;
    private final List<Proposed> proposals = new ArrayList<>();
    private final List<List<SignedVote>> envelopes = new ArrayList<>();
    private boolean hasBundles;
    private boolean resumes;
    private int idleRows;
    private long clockMillis;

    private record Proposed(Bundle bundle, List<Batch> batches) {}

    private JournalScript(long seed, boolean idsExpire) {
        this.idsExpire = idsExpire;
        random = new Random(seed);
    }

    /** Append number n, counting from 1, sets the counter to n. So a recovered counter says how many survived. */
    static List<List<JournalRecord>> of(long seed, int appends) {
        return of(new JournalScript(seed, false), appends);
    }

    /** All publishers but one renew their IDs each second, and checkpoints remove the expired ones' rows. */
    static List<List<JournalRecord>> withExpiringIds(long seed, int appends) {
        return of(new JournalScript(seed, true), appends);
    }

    /** Each partition's first batch brings so many rows that its later blocks stay open for several archive passes. */
    static List<List<JournalRecord>> withManyRows(long seed, int appends) {
        var journalScript = new JournalScript(seed, seed % 2 == 0);
        journalScript.idleRows = 40;
        return of(journalScript, appends);
    }

    /** Half of the records are votes on whole bundles, which go on for many appends, and whose quorums share signatures. */
    static List<List<JournalRecord>> withBundles(long seed, int appends) {
        var journalScript = new JournalScript(seed, seed % 2 == 0);
        journalScript.hasBundles = true;
        return of(journalScript, appends);
    }

    /** Every seventh append takes a partition up at a resume point. */
    static List<List<JournalRecord>> withResumePoints(long seed, int appends) {
        var journalScript = new JournalScript(seed, seed % 2 == 0);
        journalScript.resumes = true;
        return of(journalScript, appends);
    }

    private static List<List<JournalRecord>> of(JournalScript journalScript, int appends) {
        return IntStream.rangeClosed(1, appends).mapToObj(journalScript::append).toList();
    }

    private List<JournalRecord> append(int number) {
        var records = new ArrayList<JournalRecord>(
                number == 1
                        ? new BatchSource().createTopics()
                        : resumes && number % 7 == 0 ? resume() : random.nextInt(25) == 0 ? jump() : List.of());
        records.forEach(modelStore::apply);
        for (int i = random.nextInt(10); i > 0; i--) {
            clockMillis += random.nextInt(200);
            records.add(hasBundles && random.nextBoolean() ? bundleRecord() : record(random.nextInt(PARTITIONS)));
            modelStore.apply(records.getLast());
        }
        records.add(random.nextInt(records.size() + 1), new JournalRecord.Counter(number));
        if (number % 5 == 0) {
            records.add(new JournalRecord.Starts(number, List.of(-1L, (long) number)));
            modelStore.apply(records.getLast());
        }
        return records;
    }

    private JournalRecord record(int partition) {
        return switch (random.nextInt(17)) {
            case 0 -> new JournalRecord.Prepared(leaf(partition));
            case 1 -> new JournalRecord.Committed(leaf(partition));
            case 2 -> new JournalRecord.View(partition, random.nextInt(3), random.nextInt(9));
            case 3 -> {
                var progress = new Signed<>(
                        new Statement.Progress(random.nextInt(99), random.nextLong(), 0),
                        SampleRecords.statementProof(random.nextInt(4), random));
                yield progress.statement().counter() % 3 == 0
                        ? new JournalRecord.WitnessedUnchecked(progress)
                        : new JournalRecord.Witnessed(progress);
            }
            case 4 -> new JournalRecord.Amnesia(random.nextInt(4) == 0);
            case 5 -> new JournalRecord.Adopted(quorum().proofOf(partition));
            case 6, 7, 8 ->
                new JournalRecord.Proven(quorum(), BitSet.valueOf(new long[] {random.nextInt(1 << (PARTITIONS + 1))}));
            case 9 -> new JournalRecord.Held(known(partition));
            case 16 -> new JournalRecord.Released(partition, known(partition).hash());
            default -> new JournalRecord.Held(fresh(partition));
        };
    }

    private JournalRecord bundleRecord() {
        if (proposals.isEmpty() || random.nextInt(4) == 0) {
            List<Batch> batches =
                    IntStream.range(0, PARTITIONS).mapToObj(this::fresh).toList();
            var bundle = new Bundle(batches.stream()
                    .map(batch -> Leaf.of(modelStore.partition(batch.partition()).view, batch))
                    .toList());
            proposals.add(new Proposed(bundle, batches));
            envelopes.add(quorum().votes());
            return new JournalRecord.Backed(bundle, batches, someLeaves(), someLeaves());
        }
        Proposed proposed = oneOfTheLast(proposals);
        return switch (random.nextInt(6)) {
            case 0 -> new JournalRecord.Backed(proposed.bundle, proposed.batches, someLeaves(), someLeaves());
            case 1 -> new JournalRecord.Attested(proposed.bundle, someLeaves());
            default -> {
                Phase phase = random.nextInt(3) == 0 ? Phase.PREPARE : Phase.ATTEST;
                yield new JournalRecord.Proven(
                        new Quorum(phase, proposed.bundle, oneOfTheLast(envelopes), 3), someLeaves());
            }
        };
    }

    private <T> T oneOfTheLast(List<T> items) {
        return items.get(Math.max(0, items.size() - 1 - random.nextInt(2) * random.nextInt(4)));
    }

    private BitSet someLeaves() {
        int all = (1 << PARTITIONS) - 1;
        return BitSet.valueOf(new long[] {random.nextBoolean() ? all : random.nextInt(all)});
    }

    /** Lets the other members run ahead until they have trimmed past this one, then catches up from their trim point. */
    private List<JournalRecord> jump() {
        ModelLog own = modelStore.partition(1 + random.nextInt(PARTITIONS - 1)).log;
        ModelLog peers = own.plus(List.of());
        long start = 0;
        while (start <= own.height()) {
            clockMillis += 900;
            peers.batches.add(next(peers));
            start = peers.summaryAt(peers.height()).start().height();
        }
        var newest = new CertifiedRange(List.of(peers.batches.getLast()), certificate(peers.batches.getLast()));
        var sequences = new ArrayList<>(peers.entriesAt(start));
        Collections.shuffle(sequences, random);
        var records = new ArrayList<JournalRecord>();
        records.add(new JournalRecord.Skipped(new LogStart(
                CertifiedCheckpoint.of(newest, 0), peers.summaryAt(start).history(), sequences)));
        List<Batch> rest =
                peers.batches.subList(peers.batches.size() - (int) (peers.height() - start), peers.batches.size());
        rest.forEach(batch -> records.add(new JournalRecord.Held(batch)));
        records.add(new JournalRecord.Adopted(certificate(rest.getFirst())));
        records.add(new JournalRecord.Adopted(newest.certificate()));
        return records;
    }

    /** Lets the other members run ahead, and goes on from just before their next checkpoint. */
    private List<JournalRecord> resume() {
        ModelLog peers =
                modelStore.partition(1 + random.nextInt(PARTITIONS - 1)).log.plus(List.of());
        for (int i = random.nextInt(4); i >= 0; i--) {
            clockMillis += 300;
            peers.batches.add(next(peers));
        }
        long height = peers.height();
        var rows = peers.entriesAt(height);
        var point =
                new ResumePoint(peers.head(), peers.summaryAt(height), rows, Collections.nCopies(rows.size(), height));
        Batch checkpoint = peers.checkpointAt(clockMillis);
        return List.of(
                new JournalRecord.Resumed(point),
                new JournalRecord.Held(checkpoint),
                new JournalRecord.Adopted(certificate(checkpoint)));
    }

    private QuorumProof certificate(Batch batch) {
        return SampleRecords.quorum(Phase.ATTEST, List.of(Leaf.of(0, batch)), random)
                .proofOf(0);
    }

    private Quorum quorum() {
        Phase phase = random.nextInt(3) == 0 ? Phase.PREPARE : Phase.ATTEST;
        return SampleRecords.quorum(
                phase,
                IntStream.rangeClosed(0, PARTITIONS)
                        .mapToObj(i -> leaf(i % PARTITIONS))
                        .toList(),
                random);
    }

    private Leaf leaf(int partition) {
        return Leaf.of(modelStore.partition(partition).view, known(partition));
    }

    private Batch known(int id) {
        ModelStore.Partition partition = modelStore.partition(id);
        List<Batch> batches = random.nextInt(8) == 0 ? partition.log.batches : List.copyOf(partition.held.values());
        return batches.isEmpty() ? fresh(id) : batches.get(random.nextInt(batches.size()));
    }

    private Batch fresh(int id) {
        ModelStore.Partition partition = modelStore.partition(id);
        return next(partition.log.plus(
                partition.held.isEmpty() || random.nextInt(4) == 0
                        ? List.of()
                        : partition.chainTo(known(id).hash())));
    }

    private Batch next(ModelLog log) {
        if (log.partition != Catalog.GOVERNANCE_PARTITION && log.height() > 0 && random.nextInt(3) == 0) {
            return log.checkpointAt(clockMillis);
        }
        Map<RowKey, SequenceState> sequences = log.sequencesAt(log.height());
        var slices = new ArrayList<Slice>();
        for (int i = random.nextInt(3); i >= 0; i--) {
            int publisher = random.nextInt(PUBLISHERS);
            if (idsExpire && publisher > 0) {
                publisher += SampleRecords.FIRST_EXPIRING * (int) (clockMillis / 1000 + 2);
            }
            SequenceState at =
                    sequences.getOrDefault(SampleRecords.publisher(publisher).rowKey(), SequenceState.NEW);
            List<byte[]> values = IntStream.rangeClosed(0, random.nextInt(3))
                    .mapToObj(_ -> SampleRecords.bytes(random.nextInt(150), random))
                    .toList();
            slices.add(SampleRecords.slice(
                    log.partition,
                    publisher,
                    new SequenceState(at.session() + random.nextInt(2), at.nextSequence()),
                    values,
                    random));
            sequences.put(SampleRecords.publisher(publisher).rowKey(), SequenceState.after(slices.getLast()));
        }
        for (int row = 1; log.height() == 0 && row <= idleRows; row++) {
            slices.add(SampleRecords.slice(
                    log.partition, PUBLISHERS + row, SequenceState.NEW, List.of(new byte[0]), random));
        }
        return Batch.after(log.head(), 0, 0, clockMillis, 0, slices);
    }
}
