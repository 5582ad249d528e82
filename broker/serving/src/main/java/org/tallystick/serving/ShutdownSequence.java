package org.tallystick.serving;

import org.tallystick.consensus.Replica;
import org.tallystick.consensus.health.ShutdownProgress;

/**
 * A node's last seconds: it hands its partitions over, and then sends its clients away. It works as usual until the end, so
 * being killed at any point of this is no worse than being killed before it. For the replica's thread.
 */
public final class ShutdownSequence {
    /** How often to call {@link #isOver}. */
    public static final long STEP_MICROS = 50_000;

    /**
     * How long the last client that is told has to move. The wait needs an end, because a client of this member alone
     * never goes.
     */
    private static final long TIME_TO_MOVE_MICROS = 2_000_000;

    private final Serving serving;
    private boolean hasToldClients;
    private long givesUpAtMicros;

    public ShutdownSequence(Serving serving) {
        this.serving = serving;
    }

    /** The first call begins it. True once the node may stop. */
    public boolean isOver(Replica replica, long nowMicros) {
        ShutdownProgress shutdownProgress = replica.leave();
        if (shutdownProgress == ShutdownProgress.POINTLESS) {
            return true;
        }
        if (!hasToldClients && shutdownProgress == ShutdownProgress.HANDED_OVER) {
            hasToldClients = true;
            givesUpAtMicros = nowMicros + ShutdownNotice.microsFor(serving.connections()) + TIME_TO_MOVE_MICROS;
            serving.sendClientsAway();
        }
        return hasToldClients && (serving.connections() == 0 || nowMicros >= givesUpAtMicros);
    }
}
