package org.tallystick.stories.rig;

import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.log.Limits;
import org.tallystick.simulator.world.World;

/** One direction of a connection. Frames arrive in order, and wait in it until the receiving thread reads them. */
final class Pipe {
    /** As on a real network thread, a connection that has had this long lets the others go first. */
    private static final long TIME_SLICE_NANOS = 500_000;

    // A narrow line has a crude TCP. Only the window is in the line's queue, and the rest waits at the sender.
    private static final long SEGMENT_BYTES = 64 * Limits.KIB;
    private static final long MAX_WINDOW_BYTES = 16 * SEGMENT_BYTES;
    private static final long TIMEOUT_MICROS = 200_000;
    /** A queue of up to this length loses nothing. Each further such length loses a tenth of the segments. */
    private static final long LOSSLESS_MICROS = 30_000;
    /** What the kernel of a process that does not read takes in. */
    private static final long RECEIVE_BUFFER_BYTES = 4 * Limits.MIB;

    private static final class Segment {
        final TimedMachine sender;
        final long delayMicros;
        final long bytes;
        final @Nullable Frame completed;
        boolean hasArrived;

        Segment(TimedMachine sender, long delayMicros, long bytes, @Nullable Frame completed) {
            this.sender = sender;
            this.delayMicros = delayMicros;
            this.bytes = bytes;
            this.completed = completed;
        }
    }

    private record Frame(long bytes, Runnable receive) {}

    private final World world;
    private final Processor receiver;
    private final Processor.TimedThread reader;
    private final Queue<Frame> arrived = new ArrayDeque<>();
    private final Queue<Segment> unsent = new ArrayDeque<>();
    private final ArrayDeque<Segment> flying = new ArrayDeque<>();
    private long windowBytes = MAX_WINDOW_BYTES;
    private long unreadBytes;
    private long flyingBytes;
    private long arrivedBytes;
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
        inOrder(delayMicros, () -> arrive(new Frame(bytes, receive)));
    }

    /** The same for bytes that must first pass the sender's line. */
    void send(TimedMachine sender, long delayMicros, long bytes, Runnable receive) {
        if (!sender.rig.hardware.isNarrow()) {
            send(delayMicros + sender.transmit(bytes), bytes, receive);
            return;
        }
        unreadBytes += bytes;
        long left = bytes;
        for (; left > SEGMENT_BYTES; left -= SEGMENT_BYTES) {
            unsent.add(new Segment(sender, delayMicros, SEGMENT_BYTES, null));
        }
        unsent.add(new Segment(sender, delayMicros, left, new Frame(bytes, receive)));
        fillWindow();
    }

    private void fillWindow() {
        while (!unsent.isEmpty() && flyingBytes < windowBytes && arrivedBytes < RECEIVE_BUFFER_BYTES) {
            Segment segment = unsent.remove();
            flying.add(segment);
            flyingBytes += segment.bytes;
            transmit(segment, TIMEOUT_MICROS);
        }
    }

    /** A loss shows when a later segment arrives. A lone segment waits for a timeout, which doubles. */
    private void transmit(Segment segment, long timeoutMicros) {
        long queueMicros = segment.sender.queueMicros();
        if (world.dice().chance(0.1 * (queueMicros - LOSSLESS_MICROS) / LOSSLESS_MICROS)) {
            windowBytes = Math.max(SEGMENT_BYTES, windowBytes / 2);
            world.after(queueMicros, () -> {
                boolean isShown = flying.getLast() != segment && timeoutMicros == TIMEOUT_MICROS;
                world.after(isShown ? 0 : timeoutMicros, () -> transmit(segment, 2 * timeoutMicros));
            });
            return;
        }
        world.after(segment.delayMicros + segment.sender.transmit(segment.bytes), () -> {
            segment.hasArrived = true;
            windowBytes = Math.min(MAX_WINDOW_BYTES, windowBytes + SEGMENT_BYTES * segment.bytes / windowBytes);
            while (!flying.isEmpty() && flying.getFirst().hasArrived) {
                Segment first = flying.removeFirst();
                flyingBytes -= first.bytes;
                if (first.completed != null) {
                    arrive(first.completed);
                }
            }
            fillWindow();
        });
    }

    private void inOrder(long delayMicros, Runnable arrival) {
        lastArrivalMicros = Math.max(lastArrivalMicros, world.nowMicros() + delayMicros);
        world.after(lastArrivalMicros - world.nowMicros(), arrival);
    }

    private void arrive(Frame frame) {
        arrivedBytes += frame.bytes;
        arrived.add(frame);
        offer();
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
            arrivedBytes -= frame.bytes;
            frame.receive.run();
        }
        receiver.handOff(() -> {
            isDue = false;
            fillWindow();
            offer();
        });
    }
}
