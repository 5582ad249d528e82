package org.tallystick.ledger.wire;

import java.nio.ByteBuffer;
import java.util.List;
import org.tallystick.ledger.codec.BigEndian;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.SliceAuthor;
import org.tallystick.ledger.log.SlimBatches;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.QuorumProof;

/**
 * A {@link ToClient.Deliver} or {@link ToClient.Fetched} whose range travels as {@link SlimBatches}. It means just what the plain frame
 * would. Only on a connection of level 4 or later.
 */
public final class SlimFrame {
    /** Its first byte, which no {@link ToClient} has. */
    static final int KIND = 25;

    private static final int MAX_KEPT_SCRATCH_BYTES = Limits.MIB;
    /** A new array of a guessed size would have to be zeroed, and then copied all the same. */
    private static final ThreadLocal<ByteWriter> SCRATCH = ThreadLocal.withInitial(ByteWriter::new);

    /** @param governanceHeight that of its last batch */
    @SuppressWarnings("ArrayRecordComponent")
    public record Copied(byte[] bytes, long governanceHeight) {}

    private SlimFrame() {}

    /** From the bytes of consecutive batches and of their certificate, which are not checked. */
    public static byte[] delivery(List<ByteBuffer> batches, ByteBuffer certificate) {
        return write(begin().bool(false), batches, certificate);
    }

    /** The same, as the answer to a {@link ToNode.Fetch}. */
    public static byte[] fetched(long id, List<ByteBuffer> batches, ByteBuffer certificate) {
        return write(begin().bool(true).i64(id), batches, certificate);
    }

    /**
     * The same, from batches that are slim already. Nothing is hashed.
     *
     * @param body the batches, and a certificate for the last
     */
    public static Copied fetched(long id, ChainHead parent, List<SliceAuthor> authors, ByteReader body) {
        ByteWriter out = begin().bool(true).i64(id);
        var slim = new SlimBatches();
        int lengthAt = out.put(parent).reserve(Integer.BYTES);
        long governanceHeight = parent.governanceHeight() + slim.copy(out, body, authors);
        return new Copied(finish(out, lengthAt, body, slim), governanceHeight);
    }

    private static ByteWriter begin() {
        return SCRATCH.get().clear().u8(KIND);
    }

    private static byte[] write(ByteWriter out, List<ByteBuffer> batches, ByteBuffer certificate) {
        BatchHeader first = BatchHeader.read(new ByteReader(batches.get(0)));
        var parent = new ChainHead(
                first.partition(),
                first.height() - 1,
                first.firstOffset(),
                first.timeMillis(),
                first.governanceHeight(),
                first.parent());
        var slim = new SlimBatches();
        int lengthAt = out.put(parent).reserve(Integer.BYTES);
        slim.write(out, parent, batches, null);
        return finish(out, lengthAt, new ByteReader(certificate), slim);
    }

    private static byte[] finish(ByteWriter out, int lengthAt, ByteReader certificate, SlimBatches slim) {
        BigEndian.putInt(out.array(), lengthAt, out.size() - lengthAt - Integer.BYTES);
        certificate.passOn(certificate.remaining(), out.list(slim.authors()));
        if (out.size() > MAX_KEPT_SCRATCH_BYTES) {
            SCRATCH.remove();
        }
        return out.toArray();
    }

    static ToClient read(ByteReader in) {
        boolean isFetched = in.bool();
        long id = isFetched ? in.i64() : 0;
        ChainHead parent = ChainHead.read(in);
        ByteReader body = in.part(in.u32());
        List<Batch> batches = SlimBatches.read(body, parent, in.list(body.remaining(), SliceAuthor::read));
        MalformedException.require(body.remaining() == 0, "bytes left over after the batches");
        var range = new CertifiedRange(batches, QuorumProof.read(in));
        return isFetched ? new ToClient.Fetched(id, range.partition(), range) : new ToClient.Deliver(range);
    }
}
