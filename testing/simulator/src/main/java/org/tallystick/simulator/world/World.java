package org.tallystick.simulator.world;

import java.util.Arrays;
import java.util.Locale;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tallystick.faults.lies.Dice;

/** One thread, one queue of events and one source of chance, so that a seed decides everything that happens. */
public final class World {
    public static final long MILLISECOND = 1_000;
    public static final long SECOND = 1_000_000;

    /** The true date at time zero: the start of 2027. */
    private static final long EPOCH_MILLIS = 1_798_761_600_000L;

    /** More than any story needs in all. */
    private static final long MAX_EVENTS = 5_000_000;

    /** About twice what the busiest healthy seeds need in their busiest minute. See journal/bugs/bug-new-sim-16.md. */
    private static final long MAX_EVENTS_A_MINUTE_FOR_EACH_LINK = 25_000;

    private record Event(long atMicros, long number, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return atMicros != other.atMicros
                    ? Long.compare(atMicros, other.atMicros)
                    : Long.compare(number, other.number);
        }
    }

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private final Coverage coverage = new Coverage();
    private final Dice dice;
    private final @Nullable Consumer<String> trace;
    private long maxEvents = MAX_EVENTS;
    private long budgetPeriodMicros = Long.MAX_VALUE;
    private long budgetPeriod;
    private long scheduledBeforePeriod;
    private long nowMicros;
    private long scheduled;
    private long fingerprint;

    /** @param trace takes a line for everything that happens; tracing never changes what happens */
    public World(long seed, @Nullable Consumer<String> trace) {
        this.dice = new Dice(seed);
        this.trace = trace;
    }

    /** A random run may last seconds or many minutes, and its heartbeats and lies never end. So it has a budget for each minute. */
    public void allowEventsFor(int members, int groups) {
        maxEvents = MAX_EVENTS_A_MINUTE_FOR_EACH_LINK * members * members * groups;
        budgetPeriodMicros = 60 * SECOND;
    }

    /** For a run that carries real traffic, and ends at a set time. */
    public void allowAnyNumberOfEvents() {
        maxEvents = Long.MAX_VALUE;
    }

    public Dice dice() {
        return dice;
    }

    public Coverage coverage() {
        return coverage;
    }

    public long nowMicros() {
        return nowMicros;
    }

    public long trueDateMillis() {
        return EPOCH_MILLIS + nowMicros / MILLISECOND;
    }

    public void after(long delayMicros, Runnable action) {
        if (nowMicros / budgetPeriodMicros != budgetPeriod) {
            budgetPeriod = nowMicros / budgetPeriodMicros;
            scheduledBeforePeriod = scheduled;
        }
        if (scheduled - scheduledBeforePeriod == maxEvents) {
            throw new IllegalStateException("The run has got out of hand at " + nowMicros / SECOND + " s");
        }
        events.add(new Event(nowMicros + Math.max(0, delayMicros), scheduled++, action));
    }

    /** Runs the action again and again, at random gaps around the mean, for as long as the condition holds. */
    public void repeat(long meanGapMicros, BooleanSupplier condition, Runnable action) {
        after(dice.around(meanGapMicros), () -> {
            if (condition.getAsBoolean()) {
                action.run();
                repeat(meanGapMicros, condition, action);
            }
        });
    }

    /** Returns true as soon as the goal holds, or false once the time is up. */
    public boolean runUntil(BooleanSupplier goal, long limitMicros) {
        long deadline = nowMicros + limitMicros;
        while (!goal.getAsBoolean()) {
            if (events.isEmpty() || events.element().atMicros > deadline) {
                nowMicros = deadline;
                return false;
            }
            Event event = events.remove();
            nowMicros = event.atMicros;
            event.action.run();
        }
        return true;
    }

    public void runFor(long micros) {
        runUntil(() -> false, micros);
    }

    /** Counts a noteworthy event, and traces it. */
    public void record(Enum<?> what, Object who) {
        coverage.count(what);
        trace(who, () -> "** " + Coverage.nameOf(what));
    }

    public void trace(Object who, Supplier<String> what) {
        if (trace != null) {
            trace.accept(String.format(Locale.ROOT, "%11.6f %-12s %s", nowMicros / 1e6, who, what.get()));
        }
    }

    /** Folds bytes and the present time into the fingerprint. */
    public void witness(byte[] bytes) {
        fingerprint = (fingerprint * 1_000_003 + nowMicros) * 1_000_003 + Arrays.hashCode(bytes);
    }

    /** Sums up every message so far, and when it was sent. Two runs of one seed have the same. */
    public long fingerprint() {
        return fingerprint;
    }
}
