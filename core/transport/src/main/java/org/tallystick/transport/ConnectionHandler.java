package org.tallystick.transport;

import java.nio.ByteBuffer;

/** What happens on one connection. Every call comes on the connection's {@link Loop}, and none may block. */
public interface ConnectionHandler {
    long FRAME_LOOK_MICROS = 60_000_000;

    /** Both ends have accepted each other. Not called if the attempt fails. */
    default void onOpen(Connection connection) {}

    /** The buffer is valid only during the call. A {@code MalformedException} thrown from here ends the connection. */
    void onFrame(Connection connection, ByteBuffer payload);

    /** Comes in place of {@link #onFrame} when the buffer is the frame's own, so that it may be kept without a copy. */
    default void onOwnedFrame(Connection connection, ByteBuffer payload) {
        onFrame(connection, payload);
    }

    /** Frames of up to this size that arrive in parts are put together in one buffer, which the connection keeps. None of them is owned. */
    default int reusedBufferBytes() {
        return 0;
    }

    /** The time until the next look at a large frame. The connection ends unless 128 KiB more of it have come by then. */
    default long frameLookMicros() {
        return FRAME_LOOK_MICROS;
    }

    /** At least 8 KiB more of a frame have arrived, but not its end. {@link #onFramesRead} follows. */
    default void onPartOfFrame(Connection connection) {}

    /** All that had arrived has been given to {@link #onFrame}: the time to pass on what was collected. */
    default void onFramesRead(Connection connection) {}

    /**
     * How many bytes have proved to be of use since the last call, which lengthens the connection's next turn on its loop. Count
     * only what the other end cannot make up.
     */
    default long takeUsefulBytes() {
        return 0;
    }

    /** The connection was not writable, and now is. */
    default void onWritable(Connection connection) {}

    /** The last call, made exactly once, also when the connection never opened. */
    void onClose(Connection connection, TransportException cause);
}
