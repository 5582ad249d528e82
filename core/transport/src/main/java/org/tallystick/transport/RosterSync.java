package org.tallystick.transport;

import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.trust.EpochProof;
import org.tallystick.ledger.trust.LatestRoster;

/**
 * Keeps the two ends of one connection in step as the roster changes. Whatever this end knows of it goes out before any
 * frame that could rest on it, so an honest end is never caught using a key that the other has not heard of. It belongs to
 * the connection's loop, and costs a frame one comparison.
 */
final class RosterSync {
    /** No other frame starts so. */
    private static final long MARK = 0xff726f737465720aL;

    private final LatestRoster rosters;
    private @Nullable Roster told;
    private @Nullable Roster checked;
    private IdentityClaim.@Nullable Holder peer;
    private int peersEpoch;

    RosterSync(LatestRoster rosters) {
        this.rosters = rosters;
    }

    Roster roster() {
        return rosters.get();
    }

    void onIdentified(IdentityClaim.Holder holder) {
        peer = holder;
    }

    /** What the other end says that it knows. If that is false, it harms only itself. */
    void onPeersEpoch(int epoch) {
        peersEpoch = epoch;
    }

    @SuppressWarnings("ReferenceEquality")
    boolean isDue() {
        return rosters.get() != told;
    }

    /**
     * Queues what the other end lacks.
     *
     * @throws TransportException if its key or credential has been retired, which it will so have been shown
     */
    void tell(Connection connection) throws TransportException {
        Roster roster = rosters.get();
        told = roster;
        for (EpochProof link : EpochProof.chainOf(roster)) {
            if (link.epoch() > peersEpoch) {
                connection.enqueue(WireFrame.of(out -> out.i64(MARK).put(link)));
                peersEpoch = link.epoch();
            }
        }
        requireCurrentPeer();
    }

    @SuppressWarnings("ReferenceEquality")
    void recheckPeer() throws TransportException {
        Roster roster = rosters.get();
        if (roster != checked) {
            requireCurrentPeer();
            checked = roster;
        }
    }

    boolean isPeerCurrent() {
        return Objects.requireNonNull(peer).isCurrent(rosters.get());
    }

    void requireCurrentPeer() throws TransportException {
        Objects.requireNonNull(peer).requireCurrent(rosters.get());
    }

    /** Returns false if the frame is an ordinary one. */
    boolean take(ByteBuffer payload) {
        int start = payload.position();
        if (payload.remaining() < Long.BYTES + Integer.BYTES || payload.getLong(start) != MARK) {
            return false;
        }
        int epoch = payload.getInt(start + Long.BYTES);
        if (epoch > rosters.get().epoch()) {
            MalformedException.require(
                    payload.remaining() <= EpochProof.MAX_BYTES, "a change of the roster is too long");
            try {
                rosters.learn(ByteReader.decode(payload.position(start + Long.BYTES), EpochProof::read));
            } catch (InvalidProofException e) {
                throw new MalformedException("a change of the roster is not proven: " + e.getMessage());
            }
        }
        peersEpoch = Math.max(peersEpoch, epoch);
        return true;
    }
}
