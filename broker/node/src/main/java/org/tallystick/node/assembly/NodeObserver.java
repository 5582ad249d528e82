package org.tallystick.node.assembly;

import java.util.List;
import java.util.function.Supplier;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.consensus.durable.RecoveredState;
import org.tallystick.consensus.env.DiskSpace;
import org.tallystick.consensus.message.Height;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.wire.Standing;

/**
 * Is told what happens in a node, and has no say in it. The real node tells its operator, and the simulator checks its
 * invariants. No method may block.
 */
public interface NodeObserver {
    /** The replica is about to start from this. */
    default void onRecovered(RecoveredState recovered) {}

    /** See {@link Effects#certified}. It is told before any client is. */
    default void onCertified(List<Batch> batches, Supplier<CertifiedRange> range) {}

    void onStandingChanged(Standing standing);

    void onDiskSpaceChanged(DiskSpace space, long freeBytes);

    /** A read for a client or a peer has met damage. */
    void onDamagedRead(DamagedHistoryException damage);

    /** The places that wait for a good copy. It is told twice a second while there are any, and once when there are no more. */
    void onDamageWaiting(List<Height> places);

    /** The same, if all of them are whole, and wait only because a recovery has given up their certificates. */
    default void onCertificatesWaiting(List<Height> places) {
        onDamageWaiting(places);
    }

    /** Good copies from a peer have replaced damaged batches. */
    default void onRepaired() {}

    /** The scrub has come to the end of the log. */
    void onScrubRoundEnded(int damagedPlaces);

    /** See {@link Effects#note}. */
    void onNote(String event);
}
