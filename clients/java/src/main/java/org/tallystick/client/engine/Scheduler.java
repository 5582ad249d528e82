package org.tallystick.client.engine;

import java.util.ArrayDeque;
import java.util.Arrays;

/** The engine's time, its timers, and the work that waits for the end of the turn. */
final class Scheduler {
    static final long MILLIS = 1_000;
    static final long SECONDS = 1_000_000;

    /** An alarm that is later than this shows that the process was paused, or is short of CPU. */
    static final long OWN_PAUSE_MICROS = 20 * MILLIS;

    private static final int NOT_SET = -1;

    /** A binary heap. Each alarm knows its place, as most are cancelled. */
    private Alarm[] alarms = new Alarm[4];

    private int alarmCount;
    private final ArrayDeque<Runnable> waiting = new ArrayDeque<>(4);
    private long nowMicros;
    private long alarmsSet;
    private long lateMicros;

    /** A timer that can be set again and again. It costs nothing while it is not set. */
    final class Alarm {
        private final Runnable task;
        private long dueMicros;
        private long order;
        private int place = NOT_SET;

        private Alarm(Runnable task) {
            this.task = task;
        }

        /** Rings after this long at the latest: an earlier setting stands. */
        void setIn(long delayMicros) {
            long due = nowMicros + Math.max(1, delayMicros);
            if (!isSet() || due < dueMicros) {
                cancel();
                dueMicros = due;
                order = alarmsSet++;
                if (alarmCount == alarms.length) {
                    alarms = Arrays.copyOf(alarms, 2 * alarmCount);
                }
                settle(alarmCount++);
            }
        }

        boolean isSet() {
            return place != NOT_SET;
        }

        void cancel() {
            if (isSet()) {
                Alarm last = alarms[--alarmCount];
                Arrays.fill(alarms, alarmCount, alarmCount + 1, null);
                if (place < alarmCount) {
                    last.settle(place);
                }
                place = NOT_SET;
            }
        }

        /** Moves up or down from an empty place in the heap. */
        private void settle(int empty) {
            int at = empty;
            while (at > 0 && isBefore(alarms[(at - 1) / 2])) {
                at = alarms[(at - 1) / 2].moveTo(at);
            }
            for (int child = 2 * at + 1; child < alarmCount; child = 2 * at + 1) {
                if (child + 1 < alarmCount && alarms[child + 1].isBefore(alarms[child])) {
                    child++;
                }
                if (isBefore(alarms[child])) {
                    break;
                }
                at = alarms[child].moveTo(at);
            }
            moveTo(at);
        }

        /** Returns the place that it left. */
        private int moveTo(int next) {
            int left = place;
            place = next;
            alarms[next] = this;
            return left;
        }

        private boolean isBefore(Alarm other) {
            return dueMicros != other.dueMicros ? dueMicros < other.dueMicros : order < other.order;
        }

        /** While it rings: how late it is, because this process was paused or overloaded. */
        long overdueMicros() {
            return nowMicros - dueMicros;
        }
    }

    /** A task that runs once at the end of the turn, however often it is asked for. */
    final class DeferredTask implements Runnable {
        private final Runnable task;
        private boolean isDue;

        private DeferredTask(Runnable task) {
            this.task = task;
        }

        @Override
        public void run() {
            isDue = false;
            task.run();
        }

        void request() {
            if (!isDue) {
                isDue = true;
                later(this);
            }
        }
    }

    Alarm alarm(Runnable task) {
        return new Alarm(task);
    }

    DeferredTask deferred(Runnable task) {
        return new DeferredTask(task);
    }

    /** The application's code runs only from here, so it never finds the engine halfway through a change. */
    void later(Runnable task) {
        waiting.add(task);
    }

    long now() {
        return nowMicros;
    }

    /** How far this thread has lately been behind. Whatever the members send waits as long to be read. */
    long lateMicros() {
        return lateMicros;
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
            } else if (alarmCount == 0) {
                return ClientEngine.NEVER;
            } else if (alarms[0].dueMicros > nowMicros) {
                return alarms[0].dueMicros;
            } else {
                Alarm due = alarms[0];
                due.cancel();
                lateMicros = Math.max(lateMicros / 2, due.overdueMicros() - OWN_PAUSE_MICROS);
                due.task.run();
            }
        }
    }
}
