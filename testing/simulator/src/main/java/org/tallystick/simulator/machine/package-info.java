/** A member's machine: a simulated disk, clock and network under the real replica, store and serving code. */
package org.tallystick.simulator.machine;
