package org.tallystick.storage.journal;

import java.io.IOException;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.Quorum;
import org.tallystick.consensus.message.Signed;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.LogStart;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.storage.device.Disk;

/** The byte form of journal records. Those that are read back singly, batches and proofs, end in their own checksum. */
public final class RecordCodec {
    public static final int TYPE_BYTES = 1;

    /** How much longer a held batch's record is than the batch. */
    public static final int HELD_OVERHEAD_BYTES = TYPE_BYTES + Checksums.BYTES;

    private static final int HELD = 1;
    private static final int PROVEN = 2;
    private static final int ADOPTED = 3;
    private static final int PREPARED = 4;
    private static final int COMMITTED = 5;
    private static final int VIEW = 6;
    private static final int COUNTER = 7;
    private static final int WITNESSED = 8;
    private static final int AMNESIA = 9;
    private static final int SKIPPED = 10;
    private static final int PREPARED_JUST_HELD = 11;

    private RecordCodec() {}

    /** A batch is nearly always prepared as soon as it is held, and then its leaf need not be spelt out. */
    static void write(ByteWriter out, JournalRecord record, @Nullable JournalRecord previous) {
        if (record instanceof JournalRecord.Held(Batch batch)) {
            // Outside the switch, which is slow until it has been fully compiled.
            writeHeld(out, batch);
        } else if (record instanceof JournalRecord.Prepared(Leaf leaf)
                && previous instanceof JournalRecord.Held(Batch batch)
                && leaf.equals(Leaf.of(leaf.view(), batch))) {
            out.u8(PREPARED_JUST_HELD).i64(leaf.view());
        } else {
            write(out, record);
        }
    }

    static JournalRecord read(ByteReader in, @Nullable JournalRecord previous) {
        int type = in.u8();
        return type == PREPARED_JUST_HELD && previous instanceof JournalRecord.Held(Batch batch)
                ? new JournalRecord.Prepared(Leaf.of(in.u64(), batch))
                : read(type, in);
    }

    private static void writeHeld(ByteWriter out, Batch batch) {
        int start = out.size();
        batch.write(out.u8(HELD));
        Checksums.append(out, start);
    }

    public static void write(ByteWriter out, JournalRecord record) {
        int start = out.size();
        switch (record) {
            case JournalRecord.Held held -> writeHeld(out, held.batch());
            case JournalRecord.Proven proven ->
                Checksums.append(
                        out.u8(PROVEN)
                                .put(proven.quorum())
                                .bytes(proven.indexes().toByteArray()),
                        start);
            case JournalRecord.Adopted adopted ->
                Checksums.append(out.u8(ADOPTED).put(adopted.proof()), start);
            case JournalRecord.Prepared prepared -> out.u8(PREPARED).put(prepared.leaf());
            case JournalRecord.Committed committed -> out.u8(COMMITTED).put(committed.leaf());
            case JournalRecord.View view ->
                out.u8(VIEW).u32(view.partition()).i64(view.view()).i64(view.askedView());
            case JournalRecord.Skipped skipped -> out.u8(SKIPPED).put(skipped.start());
            case JournalRecord.Counter counter -> out.u8(COUNTER).i64(counter.value());
            case JournalRecord.Witnessed witnessed -> out.u8(WITNESSED).put(witnessed.progress());
            case JournalRecord.Amnesia amnesia -> out.u8(AMNESIA).bool(amnesia.isPresent());
        }
    }

    /** Reads a record whose bytes have passed a checksum already. */
    public static JournalRecord read(ByteReader in) {
        return read(in.u8(), in);
    }

    private static JournalRecord read(int type, ByteReader in) {
        JournalRecord record = switch (type) {
            case HELD -> new JournalRecord.Held(Batch.read(in));
            case PROVEN -> readProven(in);
            case ADOPTED -> new JournalRecord.Adopted(QuorumProof.read(in));
            case PREPARED -> new JournalRecord.Prepared(Leaf.read(in));
            case COMMITTED -> new JournalRecord.Committed(Leaf.read(in));
            case VIEW -> new JournalRecord.View(in.u32(), in.i64(), in.i64());
            case SKIPPED -> new JournalRecord.Skipped(LogStart.read(in));
            case COUNTER -> new JournalRecord.Counter(in.i64());
            case WITNESSED -> new JournalRecord.Witnessed(Signed.read(in, Statement.Progress.class));
            case AMNESIA -> new JournalRecord.Amnesia(in.bool());
            default -> throw new MalformedException("unknown kind of journal record");
        };
        if (type <= ADOPTED) {
            in.skip(Checksums.BYTES);
        }
        return record;
    }

    /** Reads one batch or proof back, and throws {@link MalformedException} if it is not as it was written. */
    public static byte[] readBytes(Disk disk, Extent extent) throws IOException {
        byte[] bytes = Segments.read(disk, extent.position(), extent.length());
        MalformedException.require(Checksums.holds(bytes, 0, bytes.length), "the checksum is wrong");
        return bytes;
    }

    private static JournalRecord readProven(ByteReader in) {
        Quorum quorum = Quorum.read(in);
        BitSet indexes = BitSet.valueOf(in.bytes(Limits.MAX_BUNDLE_LEAVES / Byte.SIZE));
        MalformedException.require(indexes.length() <= quorum.bundle().size(), "a proven leaf is outside its bundle");
        return new JournalRecord.Proven(quorum, indexes);
    }
}
