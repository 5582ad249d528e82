package org.tallystick.cold.segment;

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
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.storage.journal.VarLongs;

/** Batches without what a verifier works out anyway: parents' hashes, roots, heights and offsets. Each publisher stands once, in a table. */
final class SegmentBatches {
    private SegmentBatches() {}

    /** @param authors gains those that it lacks */
    static void write(ByteWriter out, ChainHead parent, List<Batch> batches, Map<Author, Integer> authors) {
        VarLongs.write(out, batches.size());
        ChainHead reached = parent;
        for (Batch batch : batches) {
            writeEntry(out, reached, batch, authors);
            reached = batch.head();
        }
    }

    private static void writeEntry(ByteWriter out, ChainHead before, Batch batch, Map<Author, Integer> authors) {
        VarLongs.write(out, batch.group());
        VarLongs.write(out, batch.header().levelAndEpoch());
        VarLongs.write(out, batch.timeMillis() - before.timeMillis());
        VarLongs.write(out, batch.governanceHeight() - before.governanceHeight());
        VarLongs.write(out, batch.sliceCount());
        for (Slice slice : batch.slices()) {
            var author =
                    new Author(slice.publisher(), slice.issuerSignature(), slice.session(), slice.previousSession());
            VarLongs.write(out, authors.computeIfAbsent(author, _ -> authors.size()));
            VarLongs.write(out, slice.firstSequence());
            slice.writeAuthorshipAndRecords(out, false);
        }
        Checkpoint checkpoint = batch.checkpoint();
        if (checkpoint != null) {
            out.put(checkpoint);
        }
    }

    /** Hashes every batch, so the last one's hash vouches for all. */
    static List<Batch> read(ByteReader in, ChainHead parent, List<Author> authors) {
        var batches = new ArrayList<Batch>();
        for (int left = VarLongs.readUpTo(in, Limits.MAX_RANGE_BATCHES); left > 0; left--) {
            batches.add(
                    readEntry(in, batches.isEmpty() ? parent : batches.getLast().head(), authors));
        }
        MalformedException.require(!batches.isEmpty(), "a block is empty");
        return batches;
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
