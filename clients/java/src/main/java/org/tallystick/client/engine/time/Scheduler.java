package org.tallystick.client.engine.time;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.ClientException;

/** The engine's time and randomness, which its caller supplies, its timers, and the work that waits for the end of the turn. */
public final class Scheduler {
    public static final long MILLIS = 1_000;
    public static final long SECONDS = 1_000_000;
    public static final long NEVER = Long.MAX_VALUE;

    private final RandomGenerator random;
    private final NavigableSet<Alarm> alarms = new TreeSet<>((one, other) -> one.dueMicros != other.dueMicros
            ? Long.compare(one.dueMicros, other.dueMicros)
            : Long.compare(one.order, other.order));
    private final ArrayDeque<Runnable> waiting = new ArrayDeque<>(4);
    private long nowMicros;
    private long wallMillis;
    private long alarmsSet;
    private long lateMicros;

    public Scheduler(RandomGenerator random) {
        this.random = random;
    }

    /** A timer that can be set again and again. It costs nothing while it is not set. */
    public final class Alarm {
        private final Runnable task;
        private long dueMicros;
        private long order;
        private boolean isSet;

        private Alarm(Runnable task) {
            this.task = task;
        }

        /** Rings after this long at the latest: an earlier setting stands. */
        public void setIn(long delayMicros) {
            long due = nowMicros + Math.max(1, delayMicros);
            if (!isSet || due < dueMicros) {
                cancel();
                dueMicros = due;
                order = alarmsSet++;
                isSet = true;
                alarms.add(this);
            }
        }

        public boolean isSet() {
            return isSet;
        }

        public void cancel() {
            if (isSet) {
                isSet = false;
                alarms.remove(this);
            }
        }
    }

    /** A task that runs once at the end of the turn, however often it is asked for. */
    public final class DeferredTask {
        private final Runnable run;
        private boolean isDue;

        private DeferredTask(Runnable task) {
            this.run = () -> {
                isDue = false;
                task.run();
            };
        }

        public void request() {
            if (!isDue) {
                isDue = true;
                later(run);
            }
        }
    }

    public Alarm alarm(Runnable task) {
        return new Alarm(task);
    }

    public DeferredTask deferred(Runnable task) {
        return new DeferredTask(task);
    }

    /** The application's code runs only from here, so it never finds the engine halfway through a change. */
    public void later(Runnable task) {
        waiting.add(task);
    }

    public <T> void complete(CompletableFuture<T> future, @Nullable T value) {
        later(() -> future.complete(value));
    }

    public void fail(CompletableFuture<?> future, ClientException error) {
        later(() -> future.completeExceptionally(error));
    }

    public long now() {
        return nowMicros;
    }

    public long wallMillis() {
        return wallMillis;
    }

    /** How far this thread has lately been behind. Whatever the members send waits as long to be read. */
    public long lateMicros() {
        return lateMicros;
    }

    public RandomGenerator random() {
        return random;
    }

    /** Up to half as long again, so that clients who saw the same fault do not all act at once. */
    public long jittered(long micros) {
        return micros + random.nextLong(micros / 2 + 1);
    }

    /** At least 1, and small enough to add to a time. */
    public static long microsOf(Duration duration) {
        return Math.max(1, Math.min(TimeUnit.MICROSECONDS.convert(duration), Long.MAX_VALUE / 4));
    }

    public static Duration durationOf(long micros) {
        return Duration.of(micros, ChronoUnit.MICROS);
    }

    public void advanceTo(long monotonicMicros, long wallMillis) {
        this.nowMicros = monotonicMicros;
        this.wallMillis = wallMillis;
    }

    /** Does all that is due, and returns when there will be more. */
    public long run() {
        while (true) {
            for (Runnable task; (task = waiting.poll()) != null; ) {
                task.run();
            }
            if (alarms.isEmpty()) {
                return NEVER;
            }
            Alarm next = alarms.first();
            if (next.dueMicros > nowMicros) {
                return next.dueMicros;
            }
            next.cancel();
            lateMicros = Math.max(lateMicros / 2, nowMicros - next.dueMicros - ClientTimings.OWN_PAUSE_MICROS);
            next.task.run();
        }
    }
}
