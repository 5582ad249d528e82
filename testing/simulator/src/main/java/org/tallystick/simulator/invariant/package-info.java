/**
 * The promises and the protocol's rules, checked as a simulation runs. The checks see only what crosses a wire or reaches
 * a disk, and work out their own thresholds.
 */
package org.tallystick.simulator.invariant;
