package org.tallystick.client.engine;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.TreeSet;

/** The engine's time, its timers, and the work that waits for the end of the turn. */
final class Agenda {
    static final long MILLIS = 1_000;
    static final long SECONDS = 1_000_000;

    private final TreeSet<Alarm> alarms = new TreeSet<>(
            Comparator.<Alarm>comparingLong(alarm -> alarm.dueMicros).thenComparingLong(alarm -> alarm.order));
    private final ArrayDeque<Runnable> waiting = new ArrayDeque<>(4);
    private long nowMicros;
    private long alarmsSet;

    /** A timer that can be set again and again. It costs nothing while it is not set. */
    final class Alarm {
        private final Runnable task;
        private long dueMicros;
        private long order;
        private boolean isSet;

        private Alarm(Runnable task) {
            this.task = task;
        }

        /** Rings after this long at the latest: an earlier setting stands. */
        void setIn(long delayMicros) {
            long due = nowMicros + Math.max(1, delayMicros);
            if (!isSet || due < dueMicros) {
                cancel();
                dueMicros = due;
                order = alarmsSet++;
                isSet = true;
                alarms.add(this);
            }
        }

        boolean isSet() {
            return isSet;
        }

        void cancel() {
            if (isSet) {
                alarms.remove(this);
                isSet = false;
            }
        }

        /** While it rings: how late it is, because this process was paused or overloaded. */
        long overdueMicros() {
            return nowMicros - dueMicros;
        }
    }

    /** A task that runs once at the end of the turn, however often it is asked for. */
    final class Chore {
        private final Runnable task;
        private boolean isDue;

        private Chore(Runnable task) {
            this.task = () -> {
                isDue = false;
                task.run();
            };
        }

        void request() {
            if (!isDue) {
                isDue = true;
                later(task);
            }
        }
    }

    Alarm alarm(Runnable task) {
        return new Alarm(task);
    }

    Chore chore(Runnable task) {
        return new Chore(task);
    }

    /** The application's code runs only from here, so it never finds the engine halfway through a change. */
    void later(Runnable task) {
        waiting.add(task);
    }

    long now() {
        return nowMicros;
    }

    void advanceTo(long monotonicMicros) {
        nowMicros = monotonicMicros;
    }

    /** Does all that is due, and returns when there will be more. */
    long run() {
        while (true) {
            Runnable task = waiting.poll();
            if (task != null) {
                task.run();
            } else if (alarms.isEmpty()) {
                return ClientEngine.NEVER;
            } else if (alarms.first().dueMicros > nowMicros) {
                return alarms.first().dueMicros;
            } else {
                Alarm due = alarms.first();
                due.cancel();
                due.task.run();
            }
        }
    }
}
