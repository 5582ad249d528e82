/**
 * Runs a whole exchange on one thread, and replays any run from its seed. {@link org.tallystick.simulator.Simulation} is a
 * random run, and {@link org.tallystick.simulator.SimulatedExchange} has the verbs for a scripted one. See
 * docs/internals/simulator.md.
 */
package org.tallystick.simulator;
