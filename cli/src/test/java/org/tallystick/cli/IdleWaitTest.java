package org.tallystick.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class IdleWaitTest {
    private static final Duration IDLE = Duration.ofSeconds(30);
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private Duration now = Duration.ZERO;

    @Test
    void briefHoldUpsDoNotAddUpToAFailure() {
        Iterator<Boolean> heldUp = List.of(true, false, true, false, true, false, true, false, false)
                .iterator();

        assertThat(next(List::of, heldUp::next)).isEmpty();
        assertThat(heldUp).isExhausted();
    }

    @Test
    void oneThatLastsFailsAfterTheTimeout() {
        assertThatThrownBy(() -> next(List::of, () -> true)).hasMessageContaining("may not be complete");
        assertThat(now).isEqualTo(IDLE.plus(TIMEOUT));
    }

    @Test
    void whatCameWhileTheMembersWereAskedIsNotLeftBehind() {
        var buffered = new ArrayList<String>();

        assertThat(next(() -> buffered, () -> !buffered.add("late"))).containsExactly("late");
    }

    private List<String> next(Supplier<List<String>> messages, BooleanSupplier isHeldUp) {
        return new IdleWait<>(
                        "releases",
                        TIMEOUT,
                        wait -> {
                            now = now.plus(wait);
                            return messages.get();
                        },
                        isHeldUp,
                        () -> now.toNanos())
                .next(IDLE);
    }
}
