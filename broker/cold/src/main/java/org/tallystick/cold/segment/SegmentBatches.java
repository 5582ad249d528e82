package org.tallystick.cold.segment;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.tallystick.cold.segment.SegmentDirectory.Author;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.MerklePath;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.log.Authorship;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.log.SequenceTable;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.storage.journal.VarLongs;

/** Batches without what a verifier works out anyway: parents' hashes, roots, heights and offsets. Each publisher stands once, in a table. */
final class SegmentBatches {
    private SegmentBatches() {}

    /**
     * Packs a batch from the bytes in which it travels. It hashes no record: reading it back shows whether they are right.
     *
     * @param authors gains those that it lacks
     * @param rows is moved past the batch
     */
    static BatchHeader write(
            ByteWriter out, ChainHead before, ByteBuffer batch, Map<Author, Integer> authors, SequenceTable rows) {
        byte[] bytes = batch.array();
        int end = batch.arrayOffset() + batch.limit();
        var in = new ByteReader(batch);
        BatchHeader header = BatchHeader.read(in);
        MalformedException.require(before.isFollowedBy(header), "the hash chain is broken");
        VarLongs.write(out, header.group());
        VarLongs.write(out, header.levelAndEpoch());
        VarLongs.write(out, header.timeMillis() - before.timeMillis());
        VarLongs.write(out, header.governanceHeight() - before.governanceHeight());
        VarLongs.write(out, header.sliceCount());
        for (int left = header.sliceCount(); left > 0; left--) {
            PublisherId id = PublisherId.read(in);
            in.skip(Integer.BYTES);
            long session = in.u64();
            long previousSession = in.u64();
            long firstSequence = in.u64();
            int pathAt = end - in.remaining();
            Authorship.skipToIssuerSignature(in);
            int pathEnd = end - in.remaining();
            var author = new Author(id, Signature.read(in), session, previousSession);
            rows.add(id.rowKey(), session, firstSequence + Records.skip(in));
            VarLongs.write(out, authors.computeIfAbsent(author, _ -> authors.size()));
            VarLongs.write(out, firstSequence);
            int recordsAt = pathEnd + Signature.BYTES;
            out.raw(bytes, pathAt, pathEnd - pathAt).raw(bytes, recordsAt, end - in.remaining() - recordsAt);
        }
        if (header.sliceCount() == 0) {
            Checkpoint checkpoint = Checkpoint.read(in);
            rows.add(new Batch(header, checkpoint));
            out.put(checkpoint);
        }
        return header;
    }

    /** Hashes every batch, so the last one's hash vouches for all. */
    static List<Batch> read(ByteReader in, ChainHead parent, List<Author> authors) {
        var batches = new ArrayList<Batch>();
        readInto(batches, in, parent, authors);
        MalformedException.require(!batches.isEmpty(), "a block is empty");
        return batches;
    }

    /** If it throws, the list has the batches before the one that could not be read. */
    static void readInto(List<Batch> batches, ByteReader in, ChainHead parent, List<Author> authors) {
        for (int left = VarLongs.readUpTo(in, Limits.MAX_RANGE_BATCHES); left > 0; left--) {
            batches.add(
                    readEntry(in, batches.isEmpty() ? parent : batches.getLast().head(), authors));
        }
    }

    private static Batch readEntry(ByteReader in, ChainHead before, List<Author> authors) {
        int group = VarLongs.readUpTo(in, 0xffff);
        int levelAndEpoch = VarLongs.readUpTo(in, Integer.MAX_VALUE);
        int epoch = BatchHeader.epochIn(levelAndEpoch);
        long time = before.timeMillis() + VarLongs.readU64(in);
        long governanceHeight = before.governanceHeight() + VarLongs.readU64(in);
        List<Slice> slices = in.repeat(
                VarLongs.readUpTo(in, Limits.MAX_BATCH_SLICES), _ -> readSlice(in, before.partition(), authors));
        Batch batch = slices.isEmpty()
                ? Batch.checkpointAfter(before, group, epoch, time, governanceHeight, Checkpoint.read(in))
                : Batch.after(before, group, epoch, time, governanceHeight, slices);
        return batch.atLevel(BatchHeader.levelIn(levelAndEpoch));
    }

    private static Slice readSlice(ByteReader in, int partition, List<Author> authors) {
        Author author = authors.get(VarLongs.readUpTo(in, authors.size() - 1));
        long firstSequence = VarLongs.readU64(in);
        var authorship = new Authorship(MerklePath.read(in), Signature.read(in), author.issuerSignature());
        Records records = Records.read(in);
        var header = new SliceHeader(
                author.id(),
                partition,
                author.session(),
                author.previousSession(),
                firstSequence,
                records.count(),
                records.root());
        return new Slice(header, authorship, records);
    }
}
