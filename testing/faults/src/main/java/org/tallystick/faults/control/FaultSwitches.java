package org.tallystick.faults.control;

import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.BitSet;

/**
 * One member's faults and their counts, in a file that the controller and the node both map into memory. So a switch
 * takes effect at once, can be thrown while the node is frozen or dead, and no count is lost to a crash.
 */
public final class FaultSwitches {
    private static final VarHandle LONGS = MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.nativeOrder());
    private static final int MEMBERS = 0;
    private static final int MILLIS = 8;
    private static final int FIRED = 64;
    private static final int ROW_BYTES = 128;

    private final ByteBuffer rows;

    /** Creates the file, with every fault off, if it is missing. */
    public FaultSwitches(Path file) throws IOException {
        try (var channel =
                FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            rows = channel.map(FileChannel.MapMode.READ_WRITE, 0, (long) Fault.values().length * ROW_BYTES);
        }
    }

    /** Turns the fault off if {@code members} is empty. See {@link #members}. */
    public void set(Fault fault, BitSet members, long millis) {
        LONGS.setVolatile(rows, at(fault, MILLIS), millis);
        LONGS.setVolatile(rows, at(fault, MEMBERS), members.isEmpty() ? 0L : members.toLongArray()[0]);
    }

    public boolean isOn(Fault fault) {
        return get(fault, MEMBERS) != 0;
    }

    /** Those who have this fault together with this member: its accomplices, or its side of a split network. For a cut, those whom it cannot reach. */
    public BitSet members(Fault fault) {
        return BitSet.valueOf(new long[] {get(fault, MEMBERS)});
    }

    /** Whether a message to or from this peer is lost to a split in the network. If so, it is counted. */
    public boolean losesMessageWith(int peer) {
        return losesBeyondItsSide(Fault.ISOLATE, peer);
    }

    /** The same for a message on its way out, which may also be lost in that direction alone. */
    public boolean losesMessageTo(int peer) {
        return losesMessageWith(peer)
                || losesBeyondItsSide(Fault.MUTE, peer)
                || counted(Fault.CUT, (get(Fault.CUT, MEMBERS) & 1L << peer) != 0);
    }

    private boolean losesBeyondItsSide(Fault fault, int peer) {
        long side = get(fault, MEMBERS);
        return counted(fault, side != 0 && (side & 1L << peer) == 0);
    }

    private boolean counted(Fault fault, boolean isLost) {
        if (isLost) {
            fire(fault, 1);
        }
        return isLost;
    }

    /** Zero while the fault is off. */
    public long millis(Fault fault) {
        return isOn(fault) ? get(fault, MILLIS) : 0;
    }

    public void fire(Fault fault, long times) {
        long _ = (long) LONGS.getAndAdd(rows, at(fault, FIRED), times);
    }

    public long fired(Fault fault) {
        return get(fault, FIRED);
    }

    private long get(Fault fault, int column) {
        return (long) LONGS.getVolatile(rows, at(fault, column));
    }

    private static int at(Fault fault, int column) {
        return fault.ordinal() * ROW_BYTES + column;
    }
}
