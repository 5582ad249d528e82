package org.tallystick.simulator.lie;

import org.tallystick.simulator.machine.Behaviour;

/** One family of lies. Each family sees what the one before it left. */
interface LieFamily extends Behaviour {
    /** A chance to lie without waiting for the honest code to say something. */
    default void improvise() {}
}
