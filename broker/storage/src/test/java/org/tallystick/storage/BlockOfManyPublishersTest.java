package org.tallystick.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.consensus.durable.EncodedRange;
import org.tallystick.consensus.durable.SequenceState;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.roster.AppId;

/** A block must fit one range, however many publisher IDs a quorum has let its partition have. */
class BlockOfManyPublishersTest {
    private static final int PARTITION = 7;

    @TempDir
    Path folder;

    private final Random random = new Random(1);
    private final BatchSource batchSource = new BatchSource();
    private ChainHead head = ChainHead.genesis(SampleRecords.ROSTER.exchange(), PARTITION);

    /** 15,000 apps with three IDs each. */
    @Test
    void aBusyPartitionWith45000PublisherIdsCanBeRead() {
        assertAllCanBeRead(7, 6430);
    }

    @Test
    void tenMembersAtTheLargestBudgetDoNotStopTheNode() {
        assertAllCanBeRead(10, Limits.MAX_ROWS_PER_MEMBER);
    }

    /** The control. */
    @Test
    void oneWith28000CanBeRead() {
        assertAllCanBeRead(7, 4000);
    }

    private void assertAllCanBeRead(int members, int idsEach) {
        try (Store store = DataFolder.open(folder, SampleRecords.SEAT, _ -> {})) {
            for (int member = 0; member < members; member++) {
                var app = new AppId(
                        member, "app", SampleRecords.publisher(0).app().keys());
                var slices = new ArrayList<Slice>();
                for (int id = 1; id <= idsEach; id++) {
                    slices.add(slice(new PublisherId(app, id), 0, 1));
                    if (slices.size() == 2048 || id == idsEach) {
                        append(store, slices);
                        slices.clear();
                    }
                }
            }
            for (int sequence = 0; sequence < 200; sequence++) {
                append(store, List.of(slice(SampleRecords.publisher(0), sequence, 200 * Limits.KIB)));
            }
        }

        try (Store store = DataFolder.open(folder, SampleRecords.SEAT, _ -> {})) {
            for (long height = 0; height < head.height(); ) {
                EncodedRange sent = store.readEncoded(PARTITION, height, Long.MAX_VALUE, Limits.MIB)
                        .orElseThrow();
                assertThat(sent.sizeBytes())
                        .as("the range after height %d, which subscribers and peers refuse if it is larger", height)
                        .isLessThanOrEqualTo(Limits.MAX_RANGE_BYTES);
                height = ByteReader.decode(sent.after(_ -> {}), CertifiedRange::read)
                        .last()
                        .height();
            }
        }
    }

    private Slice slice(PublisherId publisher, long sequence, int bytes) {
        Slice like = SampleRecords.slice(PARTITION, 0, SequenceState.NEW, List.of(new byte[bytes]), random);
        var header = new SliceHeader(
                publisher, PARTITION, 0, sequence, 1, like.records().root());
        return new Slice(header, like.authorship(), like.records());
    }

    private void append(Store store, List<Slice> slices) {
        Batch batch = Batch.after(head, 0, 0, 0, 0, List.copyOf(slices));
        head = batch.head();
        store.appendAndSync(batchSource.certified(List.of(batch)));
    }
}
