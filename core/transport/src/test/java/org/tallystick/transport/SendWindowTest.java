package org.tallystick.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.transport.SendWindow.FAST_BYTES_PER_PERIOD;
import static org.tallystick.transport.SendWindow.PERIOD_MICROS;

import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class SendWindowTest {
    private final Semaphore places = new Semaphore(1);
    private final SendWindow window = new SendWindow();

    @Test
    void aSlowReaderStaysNarrowHoweverMuchItHasRead() {
        window.onWritten(10 * FAST_BYTES_PER_PERIOD);

        assertThat(window.widens(places, 11 * PERIOD_MICROS)).isFalse();
    }

    @Test
    void noMoreAreWideThanThereArePlacesAndAClosedOneGivesItsBack() {
        assertThat(readsFast(window)).isTrue();
        assertThat(readsFast(new SendWindow())).isFalse();

        window.release();
        window.release();

        assertThat(places.availablePermits()).isEqualTo(1);
    }

    /** Otherwise a member could leave a wide window's bytes in the kernel on one connection after another. */
    @Test
    void aReaderThatStopsKeepsItsPlaceUntilItHasTakenWhatWaited() {
        assertThat(readsFast(window)).isTrue();
        window.onWritten(FAST_BYTES_PER_PERIOD);
        assertThat(window.staysWide()).isTrue();
        window.onWritten(SendWindow.WIDE_UNSENT_BYTES);

        assertThat(window.staysWide()).isFalse();
        window.onWritten(SendWindow.DRAINED_BYTES - 1);
        assertThat(places.availablePermits()).isZero();
        window.onWritten(1);
        assertThat(places.availablePermits()).isEqualTo(1);
    }

    private boolean readsFast(SendWindow fresh) {
        fresh.onWritten(FAST_BYTES_PER_PERIOD);
        return fresh.widens(places, PERIOD_MICROS);
    }
}
