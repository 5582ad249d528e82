package org.tallystick.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlowFrameTest implements FrameDecoder.Sink {
    private static final int FRAME_BYTES = 2_000_000;

    @ParameterizedTest
    @CsvSource({"32, true", "8, false", "0, false"})
    void aFrameMayGoOnWhileEachMinuteBringsEnough(int kilobitsASecond, boolean mayGoOn) throws TransportException {
        var decoder = new FrameDecoder(new AtomicLong(FRAME_BYTES));
        decoder.decode(ByteBuffer.allocate(FRAME_BYTES / 2).putInt(0, FRAME_BYTES), this);
        assertThat(decoder.hasKeptPace()).isTrue();

        decoder.decode(ByteBuffer.allocate(60 * 125 * kilobitsASecond), this);

        assertThat(decoder.hasKeptPace()).isEqualTo(mayGoOn);
    }

    @Override
    public int maxFrameBytes() {
        return FRAME_BYTES;
    }

    @Override
    public boolean accept(ByteBuffer payload) {
        throw new AssertionError("The frame is unfinished");
    }
}
