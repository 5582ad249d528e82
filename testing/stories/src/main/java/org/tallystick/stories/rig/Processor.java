package org.tallystick.stories.rig;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.tallystick.simulator.world.World;

/**
 * The cores of one process, shared equally by those of its threads that have work.
 *
 * <p>A task's code runs in an instant, and says meanwhile what it costs. Its thread then stays busy until it has had that
 * much of a core, and only then does anybody see what the task has {@linkplain #handOff handed off}.
 */
final class Processor {
    /** Less than this is rounding, and not work. */
    private static final double NO_MICROS = 1e-6;

    /** Code that is not compiled yet costs so many times more. That falls to a quarter with this much work, and then further. */
    private static final double COLD_SLOWNESS = 6;

    private static final double WARMING_MICROS = 6e6;

    private final World world;
    private final List<TimedThread> threads = new ArrayList<>();
    private final List<TimedThread> busy = new ArrayList<>();
    private double cores;
    private final boolean isCold;
    private int freezes;
    private boolean isDead;
    private @Nullable TimedThread running;

    /** How much of a core a thread would have had by now, had it always been busy. */
    private double servedMicros;

    private long servedAtMicros;
    private double usedMicros;
    private double slowness = 1;
    private double coreSpeed = 1;
    private long alarmMicros = Long.MAX_VALUE;

    /** @param isCold whether its code has yet to be compiled, and runs slowly at first */
    Processor(World world, double cores, boolean isCold) {
        this.isCold = isCold;
        this.world = world;
        this.cores = cores;
    }

    TimedThread newThread(String name) {
        var thread = new TimedThread(name);
        threads.add(thread);
        return thread;
    }

    List<TimedThread> threads() {
        return threads;
    }

    /** Adds to the cost of the running task. */
    void charge(double micros) {
        if (running != null) {
            running.chargedMicros += micros * slowness;
        }
    }

    /** Lets another thread or machine see something, once the running task has been paid for. */
    void handOff(Runnable effect) {
        if (running != null) {
            running.handOffs.add(effect);
        } else {
            effect.run();
        }
    }

    /** The time as the running task sees it, which moves on with each charge. */
    long nowNanos() {
        if (running == null) {
            return world.nowMicros() * 1000;
        }
        return running.nowNanos();
    }

    boolean isRunning(TimedThread thread) {
        return thread.equals(running);
    }

    /** Less than one core is a share of one. */
    void setCores(double newCores) {
        advance();
        cores = newCores;
        setAlarm();
    }

    void setCoreSpeed(double share) {
        advance();
        coreSpeed = share;
        setAlarm();
    }

    /** No thread runs until there have been as many calls of {@link #thaw}. */
    void freeze() {
        advance();
        freezes++;
    }

    void thaw() {
        advance();
        freezes--;
        // Waking runs a task, which may start another thread.
        List.copyOf(threads).forEach(TimedThread::wake);
        setAlarm();
    }

    void kill() {
        freeze();
        isDead = true;
    }

    boolean isDead() {
        return isDead;
    }

    double usedMicros() {
        advance();
        return usedMicros;
    }

    private double speed() {
        return freezes > 0 || busy.isEmpty() ? 0 : coreSpeed * Math.min(1, cores / busy.size());
    }

    private void advance() {
        double served = (world.nowMicros() - servedAtMicros) * speed();
        servedMicros += served;
        usedMicros += served * busy.size() / coreSpeed;
        servedAtMicros = world.nowMicros();
    }

    private void setAlarm() {
        if (speed() == 0) {
            return;
        }
        double soonest = Double.MAX_VALUE;
        for (TimedThread thread : busy) {
            soonest = Math.min(soonest, thread.doneAtServedMicros);
        }
        long due = world.nowMicros() + Math.max(0, (long) Math.ceil((soonest - servedMicros) / speed()));
        if (due < alarmMicros) {
            alarmMicros = due;
            world.after(due - world.nowMicros(), () -> ring(due));
        }
    }

    private void ring(long due) {
        if (due != alarmMicros) {
            return;
        }
        alarmMicros = Long.MAX_VALUE;
        advance();
        for (int i = 0; i < busy.size() && freezes == 0; i++) {
            if (busy.get(i).doneAtServedMicros <= servedMicros + NO_MICROS) {
                busy.remove(i).finishTask();
                break;
            }
        }
        setAlarm();
    }

    /** Runs its tasks one at a time, in order. Waking costs time, so a thread that is kept busy is cheaper for each task. */
    final class TimedThread {
        final String name;
        private final Queue<Runnable> tasks = new ArrayDeque<>();
        private final List<Runnable> handOffs = new ArrayList<>();
        private boolean isAwake;
        private double chargedMicros;
        private double doneAtServedMicros;
        private double totalMicros;

        private TimedThread(String name) {
            this.name = name;
        }

        /** As a task of this process would: the other thread gets it when the running task is over. */
        void after(long delayMicros, Runnable task) {
            handOff(delayMicros <= 0 ? () -> add(task) : () -> world.after(delayMicros, () -> add(task)));
        }

        /** From outside any task. */
        void add(Runnable task) {
            if (!isDead) {
                tasks.add(task);
                wake();
            }
        }

        int waitingTasks() {
            return tasks.size() + (isAwake ? 1 : 0);
        }

        /** What its tasks have cost since the last call. */
        double takeUsedMicros() {
            double micros = totalMicros / coreSpeed;
            totalMicros = 0;
            return micros;
        }

        private long nowNanos() {
            return world.nowMicros() * 1000 + (long) (chargedMicros * 1000);
        }

        private void wake() {
            if (!isAwake && freezes == 0 && !tasks.isEmpty()) {
                isAwake = true;
                startTask(Prices.WAKE_UP);
            }
        }

        private void startTask(double wakingMicros) {
            slowness = isCold
                    ? 1 + COLD_SLOWNESS / (1 + usedMicros / WARMING_MICROS) / (1 + usedMicros / WARMING_MICROS)
                    : 1;
            chargedMicros = wakingMicros + Prices.TASK;
            running = this;
            tasks.remove().run();
            running = null;
            totalMicros += chargedMicros;
            advance();
            doneAtServedMicros = servedMicros + chargedMicros;
            busy.add(this);
            setAlarm();
        }

        private void finishTask() {
            handOffs.forEach(Runnable::run);
            handOffs.clear();
            isAwake = !tasks.isEmpty();
            if (isAwake) {
                startTask(0);
            }
        }
    }
}
