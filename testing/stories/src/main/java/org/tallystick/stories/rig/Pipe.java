package org.tallystick.stories.rig;

import java.util.ArrayDeque;
import java.util.Queue;
import org.tallystick.simulator.world.World;

/** One direction of a connection. Frames arrive in order, and wait in it until the receiving thread reads them. */
final class Pipe {
    /** As on a real network thread, a connection that has had this long lets the others go first. */
    private static final long TIME_SLICE_NANOS = 500_000;

    private record Frame(long bytes, Runnable receive) {}

    private final World world;
    private final Processor receiver;
    private final Processor.TimedThread reader;
    private final Queue<Frame> arrived = new ArrayDeque<>();
    private long unreadBytes;
    private long lastArrivalMicros;
    private int stops;
    private boolean isDue;

    Pipe(World world, Processor receiver, Processor.TimedThread reader) {
        this.world = world;
        this.receiver = receiver;
        this.reader = reader;
    }

    /** Call it outside any task. {@code receive} runs on the reading thread. */
    void send(long delayMicros, long bytes, Runnable receive) {
        unreadBytes += bytes;
        lastArrivalMicros = Math.max(lastArrivalMicros, world.nowMicros() + delayMicros);
        world.after(lastArrivalMicros - world.nowMicros(), () -> {
            arrived.add(new Frame(bytes, receive));
            offer();
        });
    }

    long unreadBytes() {
        return unreadBytes;
    }

    /** Nothing is read until there have been as many calls of {@link #resume}. */
    void stop() {
        stops++;
    }

    void resume() {
        stops--;
        receiver.handOff(this::offer);
    }

    private void offer() {
        if (!isDue && stops == 0 && !arrived.isEmpty()) {
            isDue = true;
            reader.add(this::read);
        }
    }

    private void read() {
        long endNanos = receiver.nowNanos() + TIME_SLICE_NANOS;
        while (stops == 0 && !arrived.isEmpty() && receiver.nowNanos() < endNanos) {
            Frame frame = arrived.remove();
            unreadBytes -= frame.bytes;
            frame.receive.run();
        }
        receiver.handOff(() -> {
            isDue = false;
            offer();
        });
    }
}
