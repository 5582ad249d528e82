package org.tallystick.cli;

import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Tells an idle topic from a reader that is held up.
 *
 * @param longestHoldUp after so long a hold-up it fails
 * @param poll waits so long for messages
 * @param isHeldUp whether the last poll's silence may mean something other than that no message has come
 */
record IdleWait<M>(
        String topic,
        Duration longestHoldUp,
        Function<Duration, List<M>> poll,
        BooleanSupplier isHeldUp,
        LongSupplier nanoClock) {
    private static final Duration LOOKING_GAP = Duration.ofMillis(200);

    /** Empty only if nothing has come for so long, and the members have nothing more. */
    List<M> next(Duration idle) {
        while (true) {
            List<M> messages = poll.apply(idle);
            if (!messages.isEmpty()) {
                return messages;
            }
            if (!isHeldUp.getAsBoolean()) {
                // Some may have come while the members were being asked.
                return poll.apply(Duration.ZERO);
            }
            messages = outlastHoldUp();
            if (!messages.isEmpty()) {
                return messages;
            }
        }
    }

    private List<M> outlastHoldUp() {
        long startNanos = nanoClock.getAsLong();
        while (nanoClock.getAsLong() - startNanos < longestHoldUp.toNanos()) {
            List<M> messages = poll.apply(LOOKING_GAP);
            if (!messages.isEmpty() || !isHeldUp.getAsBoolean()) {
                return messages;
            }
        }
        throw new CommandException("The output may not be complete: the members do not serve all of " + topic
                + ". Check `tally status`, then read again.");
    }
}
