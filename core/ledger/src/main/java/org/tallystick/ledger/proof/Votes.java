package org.tallystick.ledger.proof;

import static org.tallystick.ledger.codec.MalformedException.require;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.MerklePath;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.roster.Group;

/**
 * The votes of a {@link QuorumProof}, kept as they travel. All the batches of a bundle have the same votes, so mostly they
 * are only copied, or compared with ones that were checked before. {@link #get} decodes one.
 */
public final class Votes extends AbstractList<SignedVote> implements Encodable, RandomAccess {
    private static final ThreadLocal<ByteWriter> SCRATCH = ThreadLocal.withInitial(ByteWriter::new);

    private final byte[] bytes;

    /** Where each vote starts, and then where the last one ends. */
    private final int[] starts;

    /**
     * What all of these were found to be right signatures for, by keys in use. So proofs that share this object share one check. A lost
     * update only costs a second one.
     */
    ProofCache.@Nullable Subject validFor;

    private Votes(byte[] bytes, int[] starts) {
        this.bytes = bytes;
        this.starts = starts;
    }

    /** Call it once for a bundle, and give the result to each of its proofs. */
    public static Votes of(List<SignedVote> votes) {
        if (votes instanceof Votes already) {
            return already;
        }
        var out = SCRATCH.get().clear();
        int[] starts = new int[votes.size() + 1];
        for (int i = 0; i < votes.size(); i++) {
            starts[i + 1] = out.put(votes.get(i)).size();
        }
        return new Votes(out.toArray(), starts);
    }

    /** Refuses whatever {@link SignedVote#read} would, so that {@link #get} cannot fail. */
    public static Votes read(ByteReader in) {
        int count = in.u32();
        require(count <= Group.MAX_SIZE, "a list is too long");
        int[] starts = new int[count + 1];
        for (int i = 0; i < count; i++) {
            int leafSetBytes = in.peekU16(starts[i]) >>> 8;
            int signerAt = starts[i] + 1 + leafSetBytes;
            require(leafSetBytes == 0 || in.peekU16(signerAt - 1) >>> 8 != 0, "a leaf set ends in a zero byte");
            int pathBytes = MerklePath.sizeBytes(in.peekU16(signerAt + 1), in.peekU16(signerAt + 3));
            starts[i + 1] = signerAt + 1 + pathBytes + Signature.BYTES;
        }
        return new Votes(in.raw(starts[count]), starts);
    }

    @Override
    public int size() {
        return starts.length - 1;
    }

    @Override
    public SignedVote get(int vote) {
        return SignedVote.read(new ByteReader(bytes, starts[vote], starts[vote + 1] - starts[vote]));
    }

    int signer(int vote) {
        return bytes[starts[vote] + 1 + leafSetBytes(vote)] & 0xff;
    }

    boolean supports(int vote, int leafIndex) {
        return leafSetBytes(vote) == 0 || get(vote).leaves().contains(leafIndex);
    }

    private int leafSetBytes(int vote) {
        return bytes[starts[vote]] & 0xff;
    }

    byte[] bytesOf(int vote) {
        return Arrays.copyOfRange(bytes, starts[vote], starts[vote + 1]);
    }

    boolean matches(int vote, byte[] other) {
        return Arrays.equals(bytes, starts[vote], starts[vote + 1], other, 0, other.length);
    }

    /** The exact length of its byte form. */
    public int sizeBytes() {
        return Integer.BYTES + bytes.length;
    }

    @Override
    public void write(ByteWriter out) {
        out.u32(size()).raw(bytes);
    }
}
