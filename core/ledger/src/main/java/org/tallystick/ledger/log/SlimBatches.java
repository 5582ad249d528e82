package org.tallystick.ledger.log;

import static org.tallystick.ledger.codec.MalformedException.require;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.VarLongs;
import org.tallystick.ledger.crypto.MerklePath;
import org.tallystick.ledger.crypto.Signature;

/**
 * Consecutive batches without what a verifier works out anyway: parents' hashes, roots, heights and offsets. Each {@link SliceAuthor} stands
 * once, in a table. Cold history stores batches so, and a backlog travels so. Writing hashes no record: reading shows whether they are right.
 */
public final class SlimBatches {
    private final Map<SliceAuthor, Integer> authors = new LinkedHashMap<>();

    /** The table for all that has been written. */
    public List<SliceAuthor> authors() {
        return List.copyOf(authors.keySet());
    }

    /**
     * Writes a count, and then the batches, which are taken from the bytes in which they otherwise travel. Nothing checks their chain.
     *
     * @param parent the head before the first
     * @param rows is moved past them
     */
    public List<BatchHeader> write(
            ByteWriter out, ChainHead parent, List<ByteBuffer> batches, @Nullable SequenceTable rows) {
        var headers = new ArrayList<BatchHeader>(batches.size());
        long timeMillis = parent.timeMillis();
        long governanceHeight = parent.governanceHeight();
        VarLongs.write(out, batches.size());
        for (ByteBuffer batch : batches) {
            var in = new ByteReader(batch);
            BatchHeader header = BatchHeader.read(in);
            headers.add(header);
            VarLongs.write(out, header.group());
            VarLongs.write(out, header.levelAndEpoch());
            VarLongs.write(out, header.timeMillis() - timeMillis);
            VarLongs.write(out, header.governanceHeight() - governanceHeight);
            VarLongs.write(out, header.sliceCount());
            timeMillis = header.timeMillis();
            governanceHeight = header.governanceHeight();
            for (int left = header.sliceCount(); left > 0; left--) {
                writeSlice(out, in, rows);
            }
            if (header.sliceCount() == 0) {
                Checkpoint checkpoint = Checkpoint.read(in);
                if (rows != null) {
                    rows.add(new Batch(header, checkpoint));
                }
                out.put(checkpoint);
            }
        }
        return headers;
    }

    private void writeSlice(ByteWriter out, ByteReader in, @Nullable SequenceTable rows) {
        PublisherId id = PublisherId.read(in);
        in.skip(Integer.BYTES);
        long session = in.u64();
        long previousSession = in.u64();
        long firstSequence = in.u64();
        ByteReader signed = in.part(signedBytes(in));
        VarLongs.write(out, numberOf(new SliceAuthor(id, Signature.read(in), session, previousSession)));
        VarLongs.write(out, firstSequence);
        signed.passOn(signed.remaining(), out);
        int recordsAt = out.size();
        passOnRecords(in, out);
        if (rows != null) {
            int count = Records.skip(new ByteReader(out.array(), recordsAt, out.size() - recordsAt));
            rows.add(id.rowKey(), session, firstSequence + count);
        }
    }

    /**
     * Writes batches that are slim already, under this table in place of theirs.
     *
     * @return by how much they raise the governance height
     */
    public long copy(ByteWriter out, ByteReader in, List<SliceAuthor> theirs) {
        long raised = 0;
        for (long left = passOnNumber(in, out); left > 0; left--) {
            // The group, the level with the epoch, and the time.
            for (int field = 0; field < 3; field++) {
                passOnNumber(in, out);
            }
            raised += passOnNumber(in, out);
            long slices = passOnNumber(in, out);
            for (long slice = 0; slice < slices; slice++) {
                VarLongs.write(out, numberOf(authorIn(in, theirs)));
                passOnNumber(in, out);
                in.passOn(signedBytes(in), out);
                passOnRecords(in, out);
            }
            if (slices == 0) {
                out.put(Checkpoint.read(in));
            }
        }
        return raised;
    }

    private int numberOf(SliceAuthor author) {
        return authors.computeIfAbsent(author, added -> authors.size());
    }

    private static SliceAuthor authorIn(ByteReader in, List<SliceAuthor> authors) {
        return authors.get(VarLongs.readUpTo(in, authors.size() - 1));
    }

    /** The length of the path and the publisher's signature, which come next. */
    private static int signedBytes(ByteReader in) {
        return MerklePath.sizeBytes(in.peekU16(0), in.peekU16(2)) + Signature.BYTES;
    }

    private static long passOnNumber(ByteReader in, ByteWriter out) {
        long number = VarLongs.readU64(in);
        VarLongs.write(out, number);
        return number;
    }

    private static void passOnRecords(ByteReader in, ByteWriter out) {
        int length = in.u32();
        in.passOn(length, out.u32(length));
    }

    /** Hashes every batch, so the last one's hash vouches for all. */
    public static List<Batch> read(ByteReader in, ChainHead parent, List<SliceAuthor> authors) {
        var batches = new ArrayList<Batch>();
        readInto(batches, in, parent, authors);
        require(!batches.isEmpty(), "a block is empty");
        return batches;
    }

    /** If it throws, the list has the batches before the one that could not be read. */
    public static void readInto(List<Batch> batches, ByteReader in, ChainHead parent, List<SliceAuthor> authors) {
        ChainHead head = parent;
        long bytes = 0;
        for (int left = VarLongs.readUpTo(in, Limits.MAX_RANGE_BATCHES); left > 0; left--) {
            Batch batch = readBatch(in, head, authors);
            bytes += batch.sizeBytes();
            require(bytes <= Limits.MAX_RANGE_BYTES, "a range is too large");
            batches.add(batch);
            head = batch.head();
        }
    }

    private static Batch readBatch(ByteReader in, ChainHead before, List<SliceAuthor> authors) {
        int group = VarLongs.readUpTo(in, 0xffff);
        int levelAndEpoch = VarLongs.readUpTo(in, Integer.MAX_VALUE);
        int level = BatchHeader.levelIn(levelAndEpoch);
        int epoch = BatchHeader.epochIn(levelAndEpoch);
        long time = before.timeMillis() + VarLongs.readU64(in);
        long governanceHeight = before.governanceHeight() + VarLongs.readU64(in);
        List<Slice> slices = in.repeat(
                VarLongs.readUpTo(in, Limits.MAX_BATCH_SLICES), next -> readSlice(next, before.partition(), authors));
        return slices.isEmpty()
                ? Batch.checkpointAfter(before, group, epoch, time, governanceHeight, Checkpoint.read(in))
                        .atLevel(level)
                : Batch.after(before, group, level, epoch, time, governanceHeight, slices);
    }

    private static Slice readSlice(ByteReader in, int partition, List<SliceAuthor> authors) {
        SliceAuthor author = authorIn(in, authors);
        long firstSequence = VarLongs.readU64(in);
        ByteReader signed = in.part(signedBytes(in));
        ByteReader records = in.part(in.u32());
        int recordsAt = author.id().sizeBytes() + Slice.PLACE_BYTES + signed.remaining() + Signature.BYTES;
        var whole = new ByteWriter(recordsAt + Integer.BYTES + records.remaining()).put(author.id());
        whole.u32(partition).i64(author.session()).i64(author.previousSession()).i64(firstSequence);
        signed.passOn(signed.remaining(), whole);
        records.passOn(records.remaining(), whole.put(author.issuerSignature()).u32(records.remaining()));
        return Slice.at(author.id(), whole.array(), recordsAt);
    }
}
