package org.tallystick.transport;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.log.Limits;

/**
 * The frames that one loop's connections were given in this turn. At its end each connection's frames leave in one write.
 * They are chained by index in arrays of the loop, because a queue in each connection would be one more cache miss, and
 * each store into it more work for the garbage collector.
 */
final class SendQueue {
    static final int NONE = -1;

    /** What a turn has encoded leaves early once there is so much, while it is still in the processor's cache. */
    private static final int FULL_BYTES = 256 * Limits.KIB;

    private static final int MAX_KEPT_BYTES = 4 * Limits.MIB;

    /** One turn may answer thousands of connections. What it has queued leaves early once there are so many frames. */
    private static final int MAX_FRAMES = 65_536;

    private final Loop loop;
    private final Runnable flush = this::flush;
    private @Nullable WireFrame[] frames = new WireFrame[64];
    private int[] nextOfSameWriter = new int[64];

    /** Set only beside each writer's first frame. */
    private @Nullable FrameWriter[] writers = new FrameWriter[64];

    private int size;

    /** Nearly every frame leaves in the turn that made it. Fresh memory for each would be cache misses, and hasten the collector. */
    private ByteWriter encoded = new ByteWriter();

    SendQueue(Loop loop) {
        this.loop = loop;
    }

    /** The frame lies in a buffer that is used again, so {@link #add} it at once or not at all. */
    WireFrame encode(Encodable message) {
        if (encoded.size() >= FULL_BYTES) {
            flush();
        }
        if (size == 0) {
            encoded.clear();
        }
        return WireFrame.borrowing(encoded, message);
    }

    void add(FrameWriter writer, WireFrame frame) {
        if (size == MAX_FRAMES) {
            flush();
        }
        if (size == 0) {
            loop.execute(flush);
        } else if (size == frames.length) {
            frames = Arrays.copyOf(frames, 2 * size);
            nextOfSameWriter = Arrays.copyOf(nextOfSameWriter, 2 * size);
            writers = Arrays.copyOf(writers, 2 * size);
        }
        frames[size] = frame;
        nextOfSameWriter[size] = NONE;
        if (writer.lastQueued == NONE) {
            writers[size] = writer;
        } else {
            nextOfSameWriter[writer.lastQueued] = size;
        }
        writer.lastQueued = size++;
    }

    /** Writers call no handler from here, so nothing is added meanwhile. */
    void flush() {
        SharedBuffers bench = SharedBuffers.current();
        for (int first = 0; first < size; first++) {
            FrameWriter writer = writers[first];
            if (writer != null) {
                writers[first] = null;
                writer.lastQueued = NONE;
                for (int i = first; i != NONE; i = nextOfSameWriter[i]) {
                    writer.write(Objects.requireNonNull(frames[i]), bench);
                    frames[i] = null;
                }
                writer.finish(bench);
            }
        }
        size = 0;
        if (encoded.array().length > MAX_KEPT_BYTES) {
            encoded = new ByteWriter();
        }
    }
}
