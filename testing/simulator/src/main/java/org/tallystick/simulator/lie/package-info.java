/** Runs the lies of {@link org.tallystick.faults.lies} on simulated machines. */
package org.tallystick.simulator.lie;
