package org.tallystick.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.LogSummary;
import org.tallystick.consensus.rules.Holdings;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Retention;
import org.tallystick.storage.archive.KeepPolicy;

/**
 * P9: the founding shares fit the disk only if history takes at most twice what it is charged. In each of an exchange's first 32
 * partitions the founding budget lets two liars have 2,048 rows.
 */
class ManyRowsTest {
    private static final int PARTITION = 1;
    private static final int FILLER = 1000;

    private final TestStore testStore = new TestStore(1);
    private final BatchSource batchSource = new BatchSource(_ -> Retention.FOREVER);
    private final LogSummary summary = LogSummary.empty(ChainHead.genesis(SampleRecords.ROSTER.exchange(), PARTITION));
    private final Holdings holdings = new Holdings(SampleRecords.SEAT.size(), (_, _) -> {});

    @ParameterizedTest
    @ValueSource(ints = {128, 2048, 8192})
    void tinyBatchesTakeAboutTwiceTheirChargeHoweverManyRowsThereAre(int rows) throws IOException {
        // Blocks are cut at their real size.
        testStore.options = new StoreOptions(512, 512 * Limits.KIB, 0, 2 * Limits.MIB).with(KeepPolicy.NEVER);
        Store store = testStore.start();
        for (int publisher = 0; publisher < rows; publisher++) {
            send(store, publisher);
        }
        archive(store);
        long before = bytesTaken();

        long chargedBefore = charged();
        for (int round = 0; round < 10; round++) {
            for (int batch = 0; batch < 257; batch++) {
                send(store, 0);
            }
            archive(store);
        }

        assertThat((double) (bytesTaken() - before) / (charged() - chargedBefore))
                .as("bytes of history and index for each byte that is charged")
                .isLessThan(2.1);
    }

    private long bytesTaken() throws IOException {
        return testStore.bytesIn("history-") + testStore.index.bytes();
    }

    private void send(Store store, int publisher) {
        Batch batch = batchSource.batch(PARTITION, publisher, new byte[0]);
        append(store, batchSource.certified(List.of(batch)));
        holdings.add(summary, batch);
    }

    /** As a replica counts it, which is also what it would count after a restart. */
    private long charged() {
        var byMember = new long[SampleRecords.SEAT.size()];
        summary.addRetainedTo(byMember, 1, new int[byMember.length]);
        for (int member = 0; member < byMember.length; member++) {
            assertThat(holdings.retainedBytes(member)).isEqualTo(byMember[member]);
        }
        return LongStream.of(byMember).sum();
    }

    private void append(Store store, List<JournalRecord> records) {
        store.appendAndSync(records);
        testStore.runBackground();
    }

    /** Fills the journal until the store makes an archive pass, with batches that leave no history. */
    private void archive(Store store) {
        List<String> states = testStore.files("state-");
        Batch filler = new BatchSource().batch(FILLER, 0, new byte[64 * Limits.KIB]);
        while (testStore.files("state-").equals(states)) {
            append(store, List.of(new JournalRecord.Held(filler), new JournalRecord.Released(FILLER, filler.hash())));
        }
    }
}
