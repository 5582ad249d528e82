package org.tallystick.cli;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.Iterator;
import java.util.ArrayList;
import java.util.List;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.assertThat;

class IdleWaitTest {
    private static final Duration IDLE = Duration.ofSeconds(30);

    private Duration now = Duration.ZERO;

    @Test
    void briefHoldUpsDoNotAddUpToAFailure() {
        Iterator<Boolean> heldUp = List.of(true, false, true, false, true, false, true, false, false).iterator();

        assertThat(next(List::of, heldUp::next)).isEmpty();
        assertThat(heldUp).isExhausted();
    }

    @Test
    void oneThatLastsFailsAfterAMinute() {
        assertThatThrownBy(() -> next(List::of, () -> true)).hasMessageContaining("may not be complete");
        assertThat(now).isEqualTo(IDLE.plusMinutes(1));
    }

    @Test
    void whatCameWhileTheMembersWereAskedIsNotLeftBehind() {
        var buffered = new ArrayList<String>();

        assertThat(next(() -> buffered, () -> !buffered.add("late"))).containsExactly("late");
    }

    private List<String> next(Supplier<List<String>> messages, BooleanSupplier isHeldUp) {
        return new IdleWait<>("releases", wait -> {
            now = now.plus(wait);
            return messages.get();
        }, isHeldUp, () -> now.toNanos()).next(IDLE);
    }
}
