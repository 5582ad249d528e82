package org.tallystick.storage.state;

import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.proof.QuorumProof;

/** A lock or certificate. Most are replaced before anyone asks for their proof, so it is cut only on demand. Thread-safe. */
final class LockProof implements Encodable {
    private final int index;
    private @Nullable IntFunction<QuorumProof> quorum;
    private byte @Nullable [] packed;

    LockProof(IntFunction<QuorumProof> quorum, int index) {
        this.quorum = quorum;
        this.index = index;
    }

    LockProof(QuorumProof proof) {
        this(_ -> proof, 0);
    }

    synchronized QuorumProof cut() {
        return quorum != null
                ? quorum.apply(index)
                : ByteReader.decode(Objects.requireNonNull(packed), QuorumProof::read);
    }

    /** For one that will stay a while: it lets go of the bundle, and keeps a single array. */
    synchronized void pack() {
        if (quorum != null) {
            packed = cut().encode();
            quorum = null;
        }
    }

    /** It packs the proof, which saves cutting it again when it is written. */
    synchronized int sizeBytes() {
        pack();
        return Objects.requireNonNull(packed).length;
    }

    @Override
    public synchronized void write(ByteWriter out) {
        if (packed != null) {
            out.raw(packed);
        } else {
            out.put(cut());
        }
    }
}
