package org.tallystick.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.Quorum;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.Bundle;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.storage.journal.AppNumbers;
import org.tallystick.storage.journal.FrameHeader;
import org.tallystick.storage.journal.RecordWriter;
import org.tallystick.storage.journal.Segments;

/** Votes name their bundle's leaves, and quorums name signatures, instead of repeating them. */
class BundleRecordsTest {
    private final BatchSource batchSource = new BatchSource();
    private final Random random = new Random(1);
    private final RecordWriter writer = new RecordWriter(new AppNumbers());
    private final TestStore testStore = new TestStore(1);

    BundleRecordsTest() {
        testStore.options = new StoreOptions(512, Limits.MIB, 0, Limits.MIB);
    }

    @Test
    void allTheVotesOnABundleTogetherAreShorterThanItsLeaves() {
        List<Batch> batches = batchesFor(1, 200);
        Quorum lock = quorumOn(Phase.PREPARE, batches);
        BitSet all = allOf(batches);
        int leavesBytes = bytesOf(new JournalRecord.Backed(lock.bundle(), batches, new BitSet(), all));

        int votesBytes = bytesOf(new JournalRecord.Proven(lock, all))
                + bytesOf(new JournalRecord.Attested(lock.bundle(), all))
                + bytesOf(new JournalRecord.Proven(quorumOn(Phase.ATTEST, batches), all));

        assertThat(leavesBytes).isLessThan(200 * 38);
        assertThat(votesBytes).isLessThan(200 * 3);
    }

    @Test
    void aVoteOnOneLeafOfALargeBundleDoesNotCostAllItsLeaves() {
        Bundle bundle = quorumOn(Phase.PREPARE, batchesFor(1, 200)).bundle();

        assertThat(bytesOf(new JournalRecord.Attested(bundle, BitSet.valueOf(new long[] {4}))))
                .isLessThan(2 * Leaf.BYTES);
    }

    @Test
    void aSignatureThatTwoQuorumsShareIsWrittenOnceAndRotInItDamagesBoth() throws IOException {
        List<Batch> first = batchesFor(1, 1);
        List<Batch> second = batchesFor(2, 1);
        Quorum one = quorumOn(Phase.ATTEST, first);
        var other = new Quorum(Phase.ATTEST, quorumOn(Phase.ATTEST, second).bundle(), one.votes(), 3);
        Store store = testStore.run(List.of(
                List.of(
                        new JournalRecord.Backed(one.bundle(), first, allOf(first), allOf(first)),
                        new JournalRecord.Backed(other.bundle(), second, allOf(second), allOf(second))),
                List.of(new JournalRecord.Proven(one, allOf(first)), new JournalRecord.Proven(other, allOf(second))),
                batchSource.messages(2, 1).getFirst()));
        String journal = textOfJournal();
        String signature =
                new String(one.votes().getFirst().statementProof().signature().encode(), StandardCharsets.ISO_8859_1);
        assertThat(journal).containsOnlyOnce(signature);
        assertThat(testStore.start().read(2, 0, 1).orElseThrow().certificate().encode())
                .isEqualTo(other.proofOf(0).encode());

        testStore.disk.flipBit(Segments.name(0), journal.indexOf(signature));

        assertThatThrownBy(() -> store.read(2, 0, 1)).isInstanceOf(DamagedHistoryException.class);
    }

    @Test
    void aRestartNeedsNoLeavesFromBeforeItsStateFile() throws IOException {
        testStore.options = new StoreOptions(512, Limits.MIB, 0, 4 * Limits.KIB);
        List<Batch> batches = batchesFor(1, 20);
        Quorum certificate = quorumOn(Phase.ATTEST, batches);
        Store store = testStore.run(List.of(
                List.of(new JournalRecord.Backed(certificate.bundle(), batches, allOf(batches), allOf(batches)))));
        assertThat(testStore.files("state-")).hasSize(1);
        store.appendAndSync(List.of(new JournalRecord.Proven(certificate, allOf(batches))));
        testStore.disk.flipBit(Segments.name(0), FrameHeader.BYTES + 10);

        Store restarted = testStore.start();

        assertThat(restarted.recovered().hasAmnesia()).isFalse();
        assertThat(restarted.read(20, 0, 1).orElseThrow().last().hash())
                .isEqualTo(batches.getLast().hash());
    }

    @Test
    void aRestartWhoseHelpersDecodeAheadOfTheAppsNumbersFindsTheSame() {
        testStore.options = StoreOptions.DEFAULT;
        List<List<JournalRecord>> appends = IntStream.range(0, 60)
                .mapToObj(i -> batchSource.certified(List.of(batchSource.batch(1, -1 - i / 20, new byte[100_000]))))
                .toList();
        Store first = testStore.start();
        for (List<JournalRecord> records : appends) {
            first.appendAndSync(records);
            assertThat(first.height(1)).isPositive();
        }
        var helped = new AtomicInteger();
        Executor atOnce = task -> {
            helped.incrementAndGet();
            task.run();
        };

        Store restarted = Store.open(
                testStore.disk, testStore.index, SampleRecords.SEAT, testStore.options, atOnce, random, _ -> {});

        assertThat(helped).hasValueGreaterThan(appends.size());
        ModelStore.of(appends).assertRecovered(restarted.recovered());
    }

    private List<Batch> batchesFor(int firstPartition, int count) {
        return IntStream.range(firstPartition, firstPartition + count)
                .mapToObj(partition -> batchSource.batch(partition, 1, new byte[10]))
                .toList();
    }

    private Quorum quorumOn(Phase phase, List<Batch> batches) {
        return SampleRecords.quorum(
                phase, batches.stream().map(batch -> Leaf.of(0, batch)).toList(), random);
    }

    private static BitSet allOf(List<Batch> batches) {
        var all = new BitSet();
        all.set(0, batches.size());
        return all;
    }

    private int bytesOf(JournalRecord record) {
        var out = new ByteWriter();
        writer.write(out, 0, record);
        return out.size();
    }

    private String textOfJournal() throws IOException {
        var content = ByteBuffer.allocate(Math.toIntExact(testStore.disk.size(Segments.name(0))));
        testStore.disk.read(Segments.name(0), 0, content);
        return new String(content.array(), StandardCharsets.ISO_8859_1);
    }
}
