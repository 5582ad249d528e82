package org.tallystick.simulator.machine;

import org.tallystick.simulator.invariant.Invariant;
import org.tallystick.simulator.world.World;

/** Wakes a polled loop at the earliest time asked for, and notices a loop that never rests. */
public final class LoopTimer {
    private static final int MAX_RINGS_A_SECOND = 50_000;

    private final World world;
    private final Object owner;
    private final Runnable turn;
    private long dueMicros = Long.MAX_VALUE;
    private long second;
    private int rings;

    public LoopTimer(World world, Object owner, Runnable turn) {
        this.world = world;
        this.owner = owner;
        this.turn = turn;
    }

    public void ringWithin(long micros) {
        long due = world.nowMicros() + micros;
        if (due < dueMicros) {
            dueMicros = due;
            world.after(micros, () -> ring(due));
        }
    }

    private void ring(long due) {
        if (due != dueMicros) {
            return;
        }
        dueMicros = Long.MAX_VALUE;
        rings = due / World.SECOND == second ? rings + 1 : 0;
        second = due / World.SECOND;
        Invariant.NO_CRASH.require(rings < MAX_RINGS_A_SECOND, () -> owner + " spins");
        turn.run();
    }
}
