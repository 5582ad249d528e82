package org.tallystick.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.storage.journal.PackedBatch;
import org.tallystick.storage.journal.PublisherNumbers;
import org.tallystick.storage.journal.RecordCodec;

class PackingTest {
    private final Traffic traffic = new Traffic();

    @Test
    void aLoneMessageAndAllItsVotesAddLittleToTheJournal() {
        List<Batch> batches = IntStream.rangeClosed(1, 200)
                .mapToObj(partition -> traffic.batch(partition, 1, new byte[1000]))
                .toList();

        int bytes = pack(traffic.certified(batches), numbering(1)).length;

        // Spelt out, the batch takes 290 bytes beside the message, and its two locks and two votes 210.
        assertThat(bytes / batches.size() - 1000).isLessThan(320);
    }

    @Test
    void aBatchIsNeverUnpackedUnderAnotherPublishersName() {
        Batch batch = traffic.batch(1, 1, new byte[10]);
        byte[] record = pack(List.of(new JournalRecord.Held(batch)), numbering(1, 2));

        assertThat(PackedBatch.unpack(record, batch.sizeBytes(), numbering(1, 2)))
                .isEqualTo(ByteBuffer.wrap(batch.encode()));
        assertThatThrownBy(() -> PackedBatch.unpack(record, batch.sizeBytes(), numbering(2, 1)))
                .isInstanceOf(MalformedException.class);
        assertThatThrownBy(() -> PackedBatch.unpack(record, batch.sizeBytes(), numbering()))
                .isInstanceOf(MalformedException.class);
    }

    @Test
    void theLongestNumbersStillFitWhatAReaderFetches() {
        Batch usual = traffic.batch(1, 1, new byte[10]);
        BatchHeader header = usual.header();
        long most = (1L << 62) - 2;
        var batch = new Batch(
                new BatchHeader(
                        0xffff,
                        Integer.MAX_VALUE,
                        1,
                        most,
                        most,
                        1,
                        1,
                        most,
                        most,
                        header.slicesRoot(),
                        header.parent()),
                usual.slices());

        byte[] record = pack(List.of(new JournalRecord.Held(batch)), numbering());

        assertThat(record.length).isLessThanOrEqualTo(PackedBatch.mostBytesFor(batch.sizeBytes()));
        assertThat(PackedBatch.unpack(record, batch.sizeBytes(), numbering()))
                .isEqualTo(ByteBuffer.wrap(batch.encode()));
    }

    private static byte[] pack(List<JournalRecord> records, PublisherNumbers publishers) {
        var out = new ByteWriter();
        var codec = new RecordCodec(publishers);
        records.forEach(record -> codec.write(out, record));
        return out.toArray();
    }

    private static PublisherNumbers numbering(int... publishers) {
        var numbers = new PublisherNumbers();
        IntStream.of(publishers).forEach(publisher -> numbers.assign(Samples.publisher(publisher)));
        return numbers;
    }
}
