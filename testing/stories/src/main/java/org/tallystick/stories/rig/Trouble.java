package org.tallystick.stories.rig;

import java.util.List;
import java.util.Locale;

/**
 * Something that befalls some members for a while. Times are seconds from the start of the traffic.
 *
 * @param amount milliseconds of delay, or the percentage of their CPU or of its speed that the members keep
 * @param others those who do not hear the members during a cut, or whose messages the members single out
 */
public record Trouble(
        double at, double seconds, Kind kind, List<Integer> members, double amount, List<Integer> others) {
    /** Each means what it does in a workload, except where it says otherwise. */
    public enum Kind {
        PAUSE,
        CRASH,
        WIPE,
        ISOLATE,
        CUT,
        STARVE,
        /** All their work takes longer, however many cores are free, as on an older machine. */
        SLOW_CORES,
        SLOW_DISK,
        DRAG,
        CENSOR,
        EQUIVOCATE,
        TAMPER,
        STALE,
        SPAM,
        WITHHOLD_VOTES,
        /** As leaders they take each slice of the others' apps so many milliseconds late, and all else at once. */
        SINGLE_OUT
    }

    public static Trouble of(double at, double seconds, Kind kind, Integer... members) {
        return new Trouble(at, seconds, kind, List.of(members), 0, List.of());
    }

    public Trouble by(double newAmount) {
        return new Trouble(at, seconds, kind, members, newAmount, others);
    }

    public Trouble to(Integer... newOthers) {
        return new Trouble(at, seconds, kind, members, amount, List.of(newOthers));
    }

    public double end() {
        return at + seconds;
    }

    @Override
    public String toString() {
        return kind.name().toLowerCase(Locale.ROOT) + " " + members + (others.isEmpty() ? "" : " to " + others)
                + (amount == 0 ? "" : " by " + Math.round(amount));
    }
}
