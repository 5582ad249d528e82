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
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.FormatLevel;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.storage.journal.AppNumbers;
import org.tallystick.storage.journal.PackedBatch;
import org.tallystick.storage.journal.RecordWriter;

class PackingTest {
    private final BatchSource batchSource = new BatchSource();

    @Test
    void aLoneMessageAndAllItsVotesAddLittleToTheJournal() {
        List<Batch> batches = IntStream.rangeClosed(1, 200)
                .mapToObj(partition -> batchSource.batch(partition, 1, new byte[1000]))
                .toList();

        int bytes = pack(batchSource.certified(batches), numbering(1)).length;

        // Spelt out, the batch takes 290 bytes beside the message, and its two locks and two votes 210.
        assertThat(bytes / batches.size() - 1000).isLessThan(320);
    }

    @Test
    void aBatchIsNeverUnpackedUnderAnotherPublishersName() {
        Batch batch = batchSource.batch(1, 1, new byte[10]);
        byte[] record = pack(List.of(new JournalRecord.Held(batch)), numbering(1, 2));

        assertThat(PackedBatch.unpack(record, batch.sizeBytes(), numbering(1, 2)))
                .isEqualTo(ByteBuffer.wrap(batch.encode()));
        assertThatThrownBy(() -> PackedBatch.unpack(record, batch.sizeBytes(), numbering(2, 1)))
                .isInstanceOf(MalformedException.class);
        assertThatThrownBy(() -> PackedBatch.unpack(record, batch.sizeBytes(), numbering()))
                .isInstanceOf(MalformedException.class);
    }

    @Test
    void norUnderAnotherCredentialOfTheSameApp() {
        Batch batch = batchSource.batch(1, 1, new byte[10]);
        var underAnother = new AppNumbers();
        underAnother.assign(new AppNumbers.App(SampleRecords.publisher(1), new Signature(new byte[Signature.BYTES])));
        List<JournalRecord> held = List.of(new JournalRecord.Held(batch));

        assertThat(PackedBatch.unpack(pack(held, underAnother), batch.sizeBytes(), underAnother))
                .isEqualTo(ByteBuffer.wrap(batch.encode()));
        assertThatThrownBy(() -> PackedBatch.unpack(pack(held, numbering(1)), batch.sizeBytes(), underAnother))
                .isInstanceOf(MalformedException.class);
    }

    @Test
    void anAppWideIdIsUnpackedUnderTheNumberOfItsAppsOtherIds() {
        Batch usual = batchSource.batch(1, 1, new byte[10]);
        Slice slice = usual.slices().getFirst();
        var appWide = new PublisherId(slice.header().publisher().app(), 7, PublisherId.APP_WIDE);
        var header = new SliceHeader(appWide, 1, 0, 0, 1, slice.header().recordsRoot());
        Batch batch = Batch.after(
                usual.head(),
                0,
                0,
                usual.header().timeMillis(),
                1,
                List.of(new Slice(header, slice.authorship(), slice.records())));

        byte[] record = pack(List.of(new JournalRecord.Held(batch)), numbering(1));

        assertThat(PackedBatch.unpack(record, batch.sizeBytes(), numbering(1)))
                .isEqualTo(ByteBuffer.wrap(batch.encode()));
    }

    @Test
    void theLongestNumbersStillFitWhatAReaderFetches() {
        Batch usual = batchSource.batch(1, 1, new byte[10]);
        BatchHeader header = usual.header();
        long most = (1L << 62) - 2;
        var batch = new Batch(
                new BatchHeader(
                        0xffff,
                        FormatLevel.LATEST,
                        0xffffff,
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

    @Test
    void neitherNewIdsNorInventedAppsMakeTheNumbersGrowWithoutEnd() {
        var numbers = new AppNumbers();
        IntStream.range(0, 1000).forEach(id -> numbers.assign(SampleRecords.appOf(SampleRecords.publisher(id))));
        assertThat(numbers.all()).hasSize(1);

        IntStream.range(0, 10_000).forEach(app -> numbers.assign(app(3, app)));
        numbers.assign(app(2, 0));

        assertThat(numbers.all()).hasSize(1 + 4096 + 1);
        assertThat(numbers.find(app(3, 9_999))).isEqualTo(AppNumbers.UNKNOWN);
        assertThat(numbers.find(app(2, 0))).isEqualTo(4097);
    }

    private static byte[] pack(List<JournalRecord> records, AppNumbers apps) {
        var out = new ByteWriter();
        var codec = new RecordWriter(apps);
        records.forEach(record -> codec.write(out, 0, record));
        return out.toArray();
    }

    /** App 1 is the one that the traffic is from. */
    private static AppNumbers numbering(int... apps) {
        var numbers = new AppNumbers();
        IntStream.of(apps)
                .forEach(app ->
                        numbers.assign(app == 1 ? SampleRecords.appOf(SampleRecords.publisher(1)) : app(0, app)));
        return numbers;
    }

    private static AppNumbers.App app(int member, int number) {
        return SampleRecords.appOf(new PublisherId(
                new AppId(
                        member,
                        "app-" + number,
                        SampleRecords.publisher(1).app().keys()),
                1));
    }
}
