package org.tallystick.stories.rig;

import java.time.Duration;
import org.tallystick.client.engine.ClientEngine;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Identity;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.simulator.world.SimulatedMembers;
import org.tallystick.simulator.world.World;

/** One app: a real client engine, on a core of its own. */
final class TimedClient {
    final AppId app;
    final Processor processor;
    final Processor.TimedThread thread;
    final ClientEngine engine;
    private final World world;
    private long dueMicros = Long.MAX_VALUE;
    private boolean isTurnQueued;

    TimedClient(Rig rig, int home, String name) {
        world = rig.world;
        processor = new Processor(world, 1, false);
        thread = processor.newThread(name);
        SimulatedMembers.App identity = rig.founders.app(home, name);
        app = identity.credential().app();
        engine = new ClientEngine(
                new Identity(rig.founders.roster(), identity.credential(), identity.keys()),
                ClientOptions.DEFAULT
                        .withProofs(rig.proofs)
                        .withRequestTimeout(Duration.ofMinutes(2))
                        .withListener(change -> rig.onMoved(name + " of " + home, change)),
                (_, member, receiver) -> new TimedSocket(this, rig.machines.get(member), receiver),
                world.dice());
    }

    /** Gives the engine an input on its thread. */
    void use(Runnable input) {
        thread.after(0, () -> give(input));
    }

    /** The same, when that thread is running. */
    void give(Runnable input) {
        engine.setTime(world.nowMicros(), world.trueDateMillis());
        input.run();
        queueTurn();
    }

    private void queueTurn() {
        if (!isTurnQueued) {
            isTurnQueued = true;
            thread.after(0, this::takeTurn);
        }
    }

    private void takeTurn() {
        isTurnQueued = false;
        engine.setTime(world.nowMicros(), world.trueDateMillis());
        long due = engine.finishTurn();
        if (due < dueMicros) {
            dueMicros = due;
            world.after(due - world.nowMicros(), () -> {
                if (due == dueMicros) {
                    dueMicros = Long.MAX_VALUE;
                    queueTurn();
                }
            });
        }
    }
}
