package org.tallystick.serving;

import org.tallystick.consensus.Replica;
import org.tallystick.consensus.health.ShutdownProgress;

/**
 * A node's last seconds: it hands its partitions over, and then sends its clients away. It works as usual until the end, so
 * being killed at any point of this is no worse than being killed before it. For the replica's thread.
 */
public final class ShutdownSequence {

    private final Serving serving;
    private boolean hasToldClients;
    private long givesUpAtMicros;

    public ShutdownSequence(Serving serving) {
        this.serving = serving;
    }

    /** The first call begins it. True once the node may stop, which must not wait for a client of this member alone. */
    public boolean isOver(Replica replica, long nowMicros) {
        ShutdownProgress shutdownProgress = replica.leave();
        if (shutdownProgress == ShutdownProgress.POINTLESS) {
            return true;
        }
        if (!hasToldClients && shutdownProgress == ShutdownProgress.HANDED_OVER) {
            hasToldClients = true;
            givesUpAtMicros = nowMicros + ShutdownNotice.microsFor(serving.connections()) + NodeDurations.MOVE_MICROS;
            serving.sendClientsAway();
        }
        return hasToldClients && (serving.connections() == 0 || nowMicros >= givesUpAtMicros);
    }
}
