package org.tallystick.storage.journal;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.codec.VarLongs;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.log.Authorship;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.log.Slice;

/**
 * A batch's record in the journal. Most batches hold one message, so what surrounds it is much of what a disk must take:
 * numbers are written short, and a known app by its number. Unpacking hashes nothing.
 */
public final class PackedBatch {
    /** For the type, the checksum, and a header whose numbers are all at their longest. */
    private static final int MOST_EXTRA_BYTES = 16;

    private PackedBatch() {}

    /** How much to read, to be sure of having the whole record of a batch of this size. */
    public static int mostBytesFor(int batchBytes) {
        return batchBytes + MOST_EXTRA_BYTES;
    }

    static BatchNote write(ByteWriter out, Batch batch, AppNumbers apps) {
        int start = out.size();
        var note = new BatchNote(batch.header(), batch.hash());
        writeHeader(out.u8(RecordType.HELD), note.header());
        int meant = 0;
        for (int i = 0; i < batch.sliceCount(); i++) {
            Slice slice = batch.slice(i);
            AppNumbers.Numbered numbered = apps.find(slice);
            VarLongs.write(out, numbered == null ? 0 : numbered.number() + 1L);
            if (numbered == null) {
                out.put(slice.publisher());
            } else {
                meant = mix(meant, numbered);
                VarLongs.write(out, slice.instance());
                VarLongs.write(out, slice.expiresAtMillis());
            }
            VarLongs.write(out, slice.session());
            // It is nearly always the same session, which then takes one byte.
            VarLongs.write(out, slice.session() ^ slice.previousSession());
            VarLongs.write(out, slice.firstSequence());
            slice.writeAuthorshipAndRecords(out, numbered == null);
            note.setSlice(i, slice, numbered != null);
        }
        Checkpoint checkpoint = batch.checkpoint();
        if (checkpoint != null) {
            out.put(checkpoint);
        }
        Checksums.append(out, start, meant);
        note.setBatch(batch);
        return note;
    }

    /**
     * Moves past a record whose type has just been read, and takes a note of its batch.
     *
     * @param in reads {@code frame} from its start
     * @param hash the batch's, if it is known
     */
    static BatchNote skim(byte[] frame, ByteReader in, @Nullable Digest hash, AppNumbers apps) {
        int start = in.position() - 1;
        BatchHeader header = readHeader(in);
        var note = new BatchNote(header, hash != null ? hash : header.hash());
        int meant = 0;
        for (int i = 0; i < header.sliceCount(); i++) {
            long number = VarLongs.read(in) - 1;
            AppNumbers.Numbered numbered = number == AppNumbers.UNKNOWN ? null : apps.named(number);
            meant = numbered == null ? meant : mix(meant, numbered);
            skimSlice(in, note, i, numbered);
        }
        if (header.sliceCount() == 0) {
            note.setBatch(new Batch(header, Checkpoint.read(in)));
        } else {
            note.setUnpacking(() -> {
                var batch = new ByteWriter(note.sizeBytes());
                var _ = unpack(frame, start, frame.length, apps, batch);
                return ByteReader.decode(ByteBuffer.wrap(batch.array(), 0, batch.size()), Batch::read);
            });
        }
        in.skip(Checksums.BYTES);
        MalformedException.require(Checksums.holds(frame, start, in.position(), meant), "the checksum is wrong");
        return note;
    }

    private static void skimSlice(ByteReader in, BatchNote note, int index, AppNumbers.@Nullable Numbered app) {
        PublisherId publisher =
                app == null ? PublisherId.read(in) : app.publisher(VarLongs.read(in), VarLongs.read(in));
        long session = VarLongs.readU64(in);
        var _ = VarLongs.read(in);
        long firstSequence = VarLongs.readU64(in);
        int authorship = in.position();
        Authorship.skipToIssuerSignature(in);
        int sizeBytes = publisher.sizeBytes() + Slice.PLACE_BYTES + in.position() - authorship + Signature.BYTES;
        if (app == null) {
            note.addUnnumbered(new AppNumbers.App(publisher, Signature.read(in)));
        }
        int records = in.position();
        int count = Records.skip(in);
        note.setSlice(index, publisher.rowKey(), session, firstSequence, count, sizeBytes + in.position() - records);
    }

    private static void writeHeader(ByteWriter out, BatchHeader header) {
        VarLongs.write(out, header.partition());
        VarLongs.write(out, header.sliceCount());
        VarLongs.write(out, header.group());
        VarLongs.write(out, header.levelAndEpoch());
        VarLongs.write(out, header.height());
        VarLongs.write(out, header.firstOffset());
        VarLongs.write(out, header.recordCount());
        VarLongs.write(out, header.timeMillis());
        VarLongs.write(out, header.governanceHeight());
        out.put(header.slicesRoot()).put(header.parent());
    }

    /** The batch, as it travels, from bytes that begin with its record. */
    public static ByteBuffer unpack(byte[] record, int batchBytes, AppNumbers apps) {
        var out = new ByteWriter(batchBytes);
        var _ = unpack(record, 0, record.length, apps, out);
        return ByteBuffer.wrap(out.array(), 0, out.size());
    }

    /** The header alone, as it travels, of a record whose checksum may fail. Nothing vouches for it. */
    public static ByteBuffer unpackHeader(byte[] record) {
        return ByteBuffer.wrap(
                readHeader(new ByteReader(record, 1, record.length - 1)).encode());
    }

    /** The length of the record that these bytes begin with, up to its checksum. */
    public static int lengthOf(byte[] record, AppNumbers apps) {
        return unpack(record, 0, record.length, apps, new ByteWriter()) - Checksums.BYTES;
    }

    /**
     * Writes the batch as it travels, and returns where its record ends.
     *
     * @throws MalformedException if it is not as it was packed. What went to {@code out} is then worthless
     */
    public static int unpack(byte[] bytes, int from, int to, AppNumbers apps, ByteWriter out) {
        var in = new ByteReader(bytes, from, to - from);
        int base = from - in.position();
        MalformedException.require(in.u8() == RecordType.HELD, "no batch lies there");
        BatchHeader header = readHeader(in);
        out.put(header);
        int meant = 0;
        for (int i = 0; i < header.sliceCount(); i++) {
            long number = VarLongs.read(in) - 1;
            AppNumbers.Numbered numbered = number == AppNumbers.UNKNOWN ? null : apps.named(number);
            meant = numbered == null ? meant : mix(meant, numbered);
            unpackSlice(bytes, base, in, header.partition(), numbered == null ? null : numbered.app(), out);
        }
        if (header.sliceCount() == 0) {
            out.put(Checkpoint.read(in));
        }
        int checksum = Checksums.of(bytes, from, base + in.position() - from) ^ meant;
        MalformedException.require((in.u16() << 16 | in.u16()) == checksum, "the checksum is wrong");
        return base + in.position();
    }

    /**
     * @param base where in the bytes the reader's positions count from
     * @param app whom the number that has just been read stands for, or null if the slice spells that out
     */
    static void unpackSlice(
            byte[] bytes, int base, ByteReader in, int partition, AppNumbers.@Nullable App app, ByteWriter out) {
        if (app == null) {
            out.put(PublisherId.read(in));
        } else {
            app.publisher().writeApp(out);
            out.i64(VarLongs.read(in)).i64(VarLongs.read(in));
        }
        long session = VarLongs.read(in);
        out.u32(partition).i64(session).i64(session ^ VarLongs.read(in)).i64(VarLongs.read(in));
        int authorship = in.position();
        Authorship.skipToIssuerSignature(in);
        out.raw(bytes, base + authorship, in.position() - authorship);
        out.put(app == null ? Signature.read(in) : app.issuerSignature());
        int records = in.position();
        in.skip(in.u32());
        out.raw(bytes, base + records, in.position() - records);
    }

    static BatchHeader readHeader(ByteReader in) {
        int partition = VarLongs.readUpTo(in, Integer.MAX_VALUE);
        int sliceCount = VarLongs.readUpTo(in, Limits.MAX_BATCH_SLICES);
        int group = VarLongs.readUpTo(in, 0xffff);
        int levelAndEpoch = VarLongs.readUpTo(in, Integer.MAX_VALUE);
        return new BatchHeader(
                group,
                BatchHeader.levelIn(levelAndEpoch),
                BatchHeader.epochIn(levelAndEpoch),
                partition,
                VarLongs.read(in),
                VarLongs.read(in),
                VarLongs.readUpTo(in, Integer.MAX_VALUE),
                sliceCount,
                VarLongs.read(in),
                VarLongs.read(in),
                Digest.read(in),
                Digest.read(in));
    }

    /**
     * The checksum covers whom the numbers meant. A node that has lost part of its journal numbers apps anew, and
     * what it kept from before must then read as damaged.
     */
    private static int mix(int meant, AppNumbers.Numbered numbered) {
        return Checksums.mix(meant, numbered.hashCodeOfApp());
    }
}
