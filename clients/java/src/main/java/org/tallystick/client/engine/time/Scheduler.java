package org.tallystick.client.engine.time;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.ArrayList;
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

    /** A binary heap, earliest first. A publisher sets and cancels an alarm for each request, so that must allocate nothing. */
    private final ArrayList<Alarm> alarms = new ArrayList<>(4);

    /** That of the first alarm. Most turns need nothing else of them. */
    private long firstDueMicros = NEVER;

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

        /** Its place in the heap, or -1 while it is not set. */
        private int index = -1;

        private Alarm(Runnable task) {
            this.task = task;
        }

        /** Rings after this long at the latest: an earlier setting stands. */
        public void setIn(long delayMicros) {
            long due = nowMicros + Math.max(1, delayMicros);
            if (!isSet() || due < dueMicros) {
                dueMicros = due;
                order = alarmsSet++;
                if (!isSet()) {
                    index = alarms.size();
                    alarms.add(this);
                }
                settle(this, index);
            }
        }

        public boolean isSet() {
            return index >= 0;
        }

        public void cancel() {
            if (isSet()) {
                int vacant = index;
                index = -1;
                Alarm last = alarms.remove(alarms.size() - 1);
                if (last.isSet()) {
                    settle(last, vacant);
                } else if (alarms.isEmpty()) {
                    firstDueMicros = NEVER;
                }
            }
        }

        /** Those that are due at the same time ring in the order in which they were set. */
        private boolean precedes(Alarm other) {
            return dueMicros != other.dueMicros ? dueMicros < other.dueMicros : order < other.order;
        }
    }

    /** Puts the alarm in the heap's vacant place, or as far above or below that as it belongs. */
    private void settle(Alarm alarm, int vacant) {
        int at = vacant;
        for (; at > 0 && alarm.precedes(alarms.get((at - 1) / 2)); at = (at - 1) / 2) {
            place(alarms.get((at - 1) / 2), at);
        }
        for (int child; (child = 2 * at + 1) < alarms.size(); at = child) {
            if (child + 1 < alarms.size() && alarms.get(child + 1).precedes(alarms.get(child))) {
                child++;
            }
            if (!alarms.get(child).precedes(alarm)) {
                break;
            }
            place(alarms.get(child), at);
        }
        place(alarm, at);
    }

    private void place(Alarm alarm, int at) {
        alarms.set(at, alarm);
        alarm.index = at;
        if (at == 0) {
            firstDueMicros = alarm.dueMicros;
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
            if (firstDueMicros > nowMicros) {
                return firstDueMicros;
            }
            Alarm next = alarms.get(0);
            next.cancel();
            lateMicros = Math.max(lateMicros / 2, nowMicros - next.dueMicros - ClientTimings.OWN_PAUSE_MICROS);
            next.task.run();
        }
    }
}
