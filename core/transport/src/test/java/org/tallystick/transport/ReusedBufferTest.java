package org.tallystick.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ReusedBufferTest implements FrameDecoder.Sink {
    private static final int REUSED_BYTES = 100_000;
    private static final int BUDGET_BYTES = 1_000_000;

    private final AtomicLong budget = new AtomicLong(BUDGET_BYTES);
    private final FrameDecoder decoder = new FrameDecoder(budget);
    private final Random random = new Random(1);
    private final List<ByteBuffer> lent = new ArrayList<>();
    private final List<ByteBuffer> owned = new ArrayList<>();

    @Test
    void aShorterFrameIsPutTogetherInTheSameBuffer() throws TransportException {
        ByteBuffer first = receiveInParts(90_000);
        assertThat(lent).containsExactly(first);

        ByteBuffer second = receiveInParts(5_000);

        assertThat(lent.get(1)).isEqualTo(second);
        assertThat(lent.get(1).array()).isSameAs(lent.get(0).array());
        assertThat(owned).isEmpty();
        assertThat(budget).hasValue(BUDGET_BYTES);
    }

    @Test
    void aFrameThatIsOwnedIsNeverWrittenOver() throws TransportException {
        receiveInParts(50_000);
        ByteBuffer large = receiveInParts(REUSED_BYTES + 2);
        ByteBuffer another = receiveInParts(REUSED_BYTES + 1);
        ByteBuffer small = receiveInParts(60_000);

        assertThat(owned).containsExactly(large, another);
        assertThat(lent.get(1)).isEqualTo(small);
        assertThat(budget).hasValue(BUDGET_BYTES);
    }

    private ByteBuffer receiveInParts(int length) throws TransportException {
        byte[] payload = new byte[length];
        random.nextBytes(payload);
        byte[] frame =
                ByteBuffer.allocate(4 + length).putInt(length).put(payload).array();
        for (int at = 0; at < frame.length; at += 1_400) {
            decoder.decode(ByteBuffer.wrap(frame, at, Math.min(1_400, frame.length - at)), this);
        }
        return ByteBuffer.wrap(payload);
    }

    @Override
    public int maxFrameBytes() {
        return BUDGET_BYTES;
    }

    @Override
    public int reusedBufferBytes() {
        return REUSED_BYTES;
    }

    @Override
    public boolean accept(ByteBuffer payload) {
        return lent.add(payload);
    }

    @Override
    public boolean acceptOwned(ByteBuffer payload) {
        return owned.add(payload);
    }
}
