package org.tallystick.storage.journal;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.message.Signed;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.proof.Bundle;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.LogStart;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.storage.device.Disk;

/**
 * Writes, or reads, the records of one frame in order. A vote refers to a leaf that the frame has just spelt out. Records
 * that are read back singly, batches and proofs, refer to no other and end in their own checksum.
 */
public final class RecordCodec {
    private static final int PROVEN = 2;
    private static final int ADOPTED = 3;
    private static final int PREPARED = 4;
    private static final int COMMITTED = 5;
    private static final int VIEW = 6;
    private static final int COUNTER = 7;
    private static final int WITNESSED = 8;
    private static final int AMNESIA = 9;
    private static final int SKIPPED = 10;
    private static final int PREPARED_LAST_HELD = 11;
    private static final int COMMITTED_LAST_LOCKED = 12;
    private static final int RELEASED = 13;
    private static final int RECOVERY_STATUS = 20;
    private static final int STARTS = 21;

    private final AppNumbers apps;
    private @Nullable Batch lastHeld;
    private @Nullable Bundle lastLocked;

    /** Commits come in the bundle's order, so the search for each goes on from the last. */
    private int nextLocked;

    public RecordCodec(AppNumbers apps) {
        this.apps = apps;
    }

    /**
     * A replica records its commits just before the quorum that allowed them, and they are short only if they follow it. The
     * order changes nothing else: a commit and a quorum set different parts of the state, and a frame is kept or lost whole.
     */
    public static List<JournalRecord> withQuorumsBeforeCommits(List<JournalRecord> records) {
        var ordered = new ArrayList<JournalRecord>(records.size());
        int commits = 0;
        for (JournalRecord record : records) {
            boolean isLock = record instanceof JournalRecord.Proven proven
                    && proven.quorum().phase() == Phase.PREPARE;
            ordered.add(ordered.size() - (isLock ? commits : 0), record);
            commits = record instanceof JournalRecord.Committed ? commits + 1 : 0;
        }
        return ordered;
    }

    public void write(ByteWriter out, JournalRecord record) {
        // The frequent kinds are outside the switch, which is slow until it has been fully compiled.
        if (record instanceof JournalRecord.Held(Batch batch)) {
            PackedBatch.write(out, batch, apps);
        } else if (record instanceof JournalRecord.Prepared(Leaf leaf)) {
            writePrepared(out, leaf);
        } else if (record instanceof JournalRecord.Committed(Leaf leaf)) {
            writeCommitted(out, leaf);
        } else {
            writeOther(out, record);
        }
        remember(record);
    }

    private void writePrepared(ByteWriter out, Leaf leaf) {
        if (lastHeld != null && leaf.equals(Leaf.of(leaf.view(), lastHeld))) {
            VarLongs.write(out.u8(PREPARED_LAST_HELD), leaf.view());
        } else {
            out.u8(PREPARED).put(leaf);
        }
    }

    private void writeCommitted(ByteWriter out, Leaf leaf) {
        while (lastLocked != null && nextLocked < lastLocked.size()) {
            int index = nextLocked++;
            if (lastLocked.leaf(index).equals(leaf)) {
                VarLongs.write(out.u8(COMMITTED_LAST_LOCKED), index);
                return;
            }
        }
        out.u8(COMMITTED).put(leaf);
    }

    private static void writeOther(ByteWriter out, JournalRecord record) {
        int start = out.size();
        switch (record) {
            case JournalRecord.Proven proven -> Checksums.append(ProvenCodec.write(out.u8(PROVEN), proven), start);
            case JournalRecord.Adopted adopted ->
                Checksums.append(out.u8(ADOPTED).put(adopted.proof()), start);
            case JournalRecord.View view ->
                out.u8(VIEW).u32(view.partition()).i64(view.view()).i64(view.askedView());
            case JournalRecord.Released released ->
                out.u8(RELEASED).u32(released.partition()).put(released.batchHash());
            case JournalRecord.Skipped skipped -> out.u8(SKIPPED).put(skipped.start());
            case JournalRecord.Counter counter -> out.u8(COUNTER).i64(counter.value());
            case JournalRecord.Witnessed witnessed -> out.u8(WITNESSED).put(witnessed.progress());
            case JournalRecord.Amnesia amnesia -> out.u8(AMNESIA).bool(amnesia.isPresent());
            case JournalRecord.RecoveryStatus status -> out.u8(RECOVERY_STATUS).put(status);
            case JournalRecord.Starts starts -> out.u8(STARTS).put(starts);
            case JournalRecord.Backed _,
                    JournalRecord.Attested _,
                    JournalRecord.Held _,
                    JournalRecord.Prepared _,
                    JournalRecord.Committed _ -> throw new AssertionError();
        }
    }

    private void remember(JournalRecord record) {
        if (record instanceof JournalRecord.Held(Batch batch)) {
            lastHeld = batch;
        } else if (record instanceof JournalRecord.Proven proven
                && proven.quorum().phase() == Phase.PREPARE) {
            lastLocked = proven.quorum().bundle();
            nextLocked = 0;
        }
    }

    /** Reads the next record from {@code in}, a reader of the whole {@code body}. That has passed a checksum already. */
    JournalRecord read(byte[] body, ByteReader in) {
        int start = in.position();
        int type = in.u8();
        JournalRecord record = switch (type) {
            case PackedBatch.TYPE -> {
                var batch = new ByteWriter();
                in.skip(PackedBatch.unpack(body, start, body.length, apps, batch) - in.position());
                yield new JournalRecord.Held(
                        ByteReader.decode(ByteBuffer.wrap(batch.array(), 0, batch.size()), Batch::read));
            }
            case PREPARED_LAST_HELD -> new JournalRecord.Prepared(Leaf.of(VarLongs.read(in), referredTo(lastHeld)));
            case COMMITTED_LAST_LOCKED -> {
                Bundle bundle = referredTo(lastLocked);
                yield new JournalRecord.Committed(bundle.leaf(VarLongs.readUpTo(in, bundle.size() - 1)));
            }
            case PREPARED -> new JournalRecord.Prepared(Leaf.read(in));
            case COMMITTED -> new JournalRecord.Committed(Leaf.read(in));
            case VIEW -> new JournalRecord.View(in.u32(), in.i64(), in.i64());
            case RELEASED -> new JournalRecord.Released(in.u32(), Digest.read(in));
            case SKIPPED -> new JournalRecord.Skipped(LogStart.read(in));
            case COUNTER -> new JournalRecord.Counter(in.i64());
            case WITNESSED -> new JournalRecord.Witnessed(Signed.read(in, Statement.Progress.class));
            case AMNESIA -> new JournalRecord.Amnesia(in.bool());
            case RECOVERY_STATUS -> JournalRecord.RecoveryStatus.read(in);
            case STARTS -> JournalRecord.Starts.read(in);
            default -> readProof(type, in);
        };
        remember(record);
        return record;
    }

    private static <T> T referredTo(@Nullable T earlier) {
        if (earlier == null) {
            throw new MalformedException("a vote refers to a record that is not there");
        }
        return earlier;
    }

    /** Reads one proof back, and throws {@link MalformedException} if it is not as it was written. */
    public static JournalRecord readProof(Disk disk, Extent extent) throws IOException {
        byte[] bytes = Segments.read(disk, extent.position(), extent.length());
        MalformedException.require(Checksums.holds(bytes, 0, bytes.length), "the checksum is wrong");
        return ByteReader.decode(bytes, in -> readProof(in.u8(), in));
    }

    private static JournalRecord readProof(int type, ByteReader in) {
        JournalRecord record = switch (type) {
            case PROVEN -> ProvenCodec.read(in);
            case ADOPTED -> new JournalRecord.Adopted(QuorumProof.read(in));
            default -> throw new MalformedException("unknown kind of journal record");
        };
        in.skip(Checksums.BYTES);
        return record;
    }
}
