package org.tallystick.checker.history;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;

/** Turns the bytes of one {@link EventBlock} back into events. */
final class EventBlockReader {
    private static final EventKind[] KINDS = EventKind.values();

    private final byte[] bytes;
    private int position;

    EventBlockReader(byte[] bytes) {
        this.bytes = bytes;
    }

    void replay(Events events) {
        while (position < bytes.length) {
            switch (KINDS[small()]) {
                case SENT -> events.sent(message(), number());
                case ACKNOWLEDGED -> events.acknowledged(message(), number(), fingerprint(), number());
                case FAILED -> events.failed(message(), new String(blob(), StandardCharsets.UTF_8));
                case ABANDONED -> events.abandoned(message());
                case RECEIPT -> events.receipt(message(), number(), fingerprint(), blob());
                case SUBSCRIBED -> events.subscribed(small(), small(), number());
                case ACCEPTED -> events.accepted(small(), message(), number(), fingerprint());
                case GAP_REPORTED -> events.gapReported(small(), small(), number(), number());
                case READ_BACK -> events.readBack(small(), message(), number(), fingerprint());
                case READ_BACK_GAP -> events.readBackGap(small(), small(), number(), number());
                case FAULT ->
                    events.fault(new FaultPeriod(FaultPeriod.Effect.values()[small()], members(), number(), number()));
                case ENDED -> events.ended(number());
                case GIVEN_UP -> events.givenUp(message(), small() == 1);
                case ORIGIN -> events.origin(message(), fingerprint());
                case ATTRIBUTED -> events.attributed(message(), fingerprint());
            }
        }
    }

    private ObservedMessage message() {
        return new ObservedMessage(small(), fingerprint(), number(), fingerprint());
    }

    private Set<Integer> members() {
        var members = new HashSet<Integer>();
        for (int left = small(); left > 0; left--) {
            members.add(small());
        }
        return members;
    }

    private int small() {
        return Math.toIntExact(number());
    }

    private long number() {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = bytes[position++];
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return value;
            }
        }
    }

    private long fingerprint() {
        long value = 0;
        for (int i = 0; i < Fingerprint.BYTES; i++) {
            value |= (bytes[position++] & 0xFFL) << (8 * i);
        }
        return value;
    }

    private byte[] blob() {
        int length = small();
        position += length;
        return Arrays.copyOfRange(bytes, position - length, position);
    }
}
