package org.tallystick.simulator.machine;

import org.tallystick.consensus.message.Lane;
import org.tallystick.simulator.world.World;

/** One direction of the link between two machines. Each lane is a connection of its own. */
final class OneWayLink {
    private final long[] sendingUntilMicros = new long[Lane.values().length];
    private final long[] lastArrivalMicros = new long[Lane.values().length];
    private long lengthMicros;
    /** 0 if it has no limit. */
    private long bytesPerSecond;

    long bytesSent;
    /** True once anything has been sent on it, or its far end has asked a question. */
    boolean isInUse;

    void shape(long lengthMicros, long bytesPerSecond) {
        this.lengthMicros = lengthMicros;
        this.bytesPerSecond = bytesPerSecond;
    }

    /** Sends so many bytes, and returns when they would arrive if the rest of the network took no time. */
    long cross(Lane lane, int bytes, long nowMicros) {
        if (bytesPerSecond == 0) {
            return nowMicros;
        }
        long sentAt = Math.max(nowMicros, sendingUntilMicros[lane.ordinal()]) + bytes * World.SECOND / bytesPerSecond;
        sendingUntilMicros[lane.ordinal()] = sentAt;
        return sentAt + lengthMicros;
    }

    /** Puts a message's arrival off until those before it in its lane have arrived. */
    long inOrder(Lane lane, long arrivalMicros) {
        lastArrivalMicros[lane.ordinal()] = Math.max(lastArrivalMicros[lane.ordinal()], arrivalMicros);
        return lastArrivalMicros[lane.ordinal()];
    }
}
