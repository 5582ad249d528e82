package org.tallystick.gateway.kafkajs;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Objects;
import org.junit.jupiter.api.Test;

class TriesTest {
    private static final long A = 11;
    private static final long B = 12;

    private final Tries first = new Tries(0, true);
    private final Tries next = new Tries(0, false);

    TriesTest() {
        first.isMarked = true;
        next.isMarked = true;
    }

    @Test
    void theNextGatewayKnowsTheOnlyTryAndWhichNumbersAreUnused() {
        first.onSending(0, 3, A);

        next.inherit(first.unwrittenMark());

        assertThat(next.isOnly(0, A)).isTrue();
        assertThat(next.isOnly(0, B)).isFalse();
        assertThat(next.isOnly(2, B)).isFalse();
        assertThat(next.isOnly(3, B)).isTrue();
    }

    @Test
    void ofTwoBatchesUnderOneNumberNeitherIsTheOnlyTry() {
        first.onSending(0, 3, A);
        first.onSending(0, 1, B);

        next.inherit(first.unwrittenMark());

        assertThat(next.isOnly(0, A)).isFalse();
        assertThat(next.isOnly(0, B)).isFalse();
        assertThat(next.isOnly(1, B)).isFalse();
    }

    @Test
    void withoutAMarkNothingIsKnownUntilItsOwnSliceIsLogged() {
        next.inherit(null);
        next.onSending(5, 6, A);
        assertThat(next.isOnly(5, A)).isFalse();
        assertThat(next.isOnly(6, B)).isFalse();

        next.onOwnSliceLogged(6);

        assertThat(next.isOnly(6, B)).isTrue();
    }

    @Test
    void aRetryNeedsNoFurtherWrite() {
        first.onSending(0, 3, A);
        first.onWritten(Objects.requireNonNull(first.unwrittenMark()));

        first.onSending(0, 3, A);

        assertThat(first.unwrittenMark()).isNull();
    }
}
