package org.tallystick.bench.schedule;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * A message's bytes: a stamp, which tells a subscriber in any process whose message it is and when it was intended,
 * and then noise that no other message shares. A message too small for the stamp carries it as its key.
 */
public record Payload(byte @Nullable [] key, byte[] value) {
    static final int STAMP_BYTES = 16;

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    /** @param sequence how many messages its publisher has handed over for this partition before */
    public static Payload of(long seed, PlannedMessage message, int sequence) {
        long id = (long) message.publisher() << 32 | message.number();
        var value = new byte[message.sizeBytes()];
        fillWithNoise(value, Seeds.derive(seed, Seeds.Use.PAYLOAD, id));
        byte[] key = value.length < STAMP_BYTES ? new byte[STAMP_BYTES] : null;
        byte[] stamp = key == null ? value : key;
        LONGS.set(stamp, 0, (long) message.publisher() << 32 | sequence);
        LONGS.set(stamp, Long.BYTES, message.intendedMicros());
        return new Payload(key, value);
    }

    private static void fillWithNoise(byte[] bytes, long seed) {
        long state = seed;
        int at = 0;
        for (; at + Long.BYTES <= bytes.length; at += Long.BYTES) {
            state += Seeds.GOLDEN_GAMMA;
            LONGS.set(bytes, at, Seeds.mix(state));
        }
        for (long rest = Seeds.mix(state + Seeds.GOLDEN_GAMMA); at < bytes.length; at++, rest >>>= 8) {
            bytes[at] = (byte) rest;
        }
    }

    /** The stamp, or null if these bytes cannot hold one. Forged bytes may give any stamp. */
    public @Nullable Stamp stamp() {
        byte[] stamp = key == null ? value : key;
        if (stamp.length < STAMP_BYTES) {
            return null;
        }
        long id = (long) LONGS.get(stamp, 0);
        return new Stamp((int) (id >>> 32), (int) id, (long) LONGS.get(stamp, Long.BYTES));
    }

    public record Stamp(int publisher, int sequence, long intendedMicros) {
        public static final Stamp NONE = new Stamp(-1, -1, -1);
    }
}
