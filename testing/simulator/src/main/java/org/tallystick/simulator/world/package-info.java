/** What every part of a simulation shares: time, chance, the network, the trace and the counts of what happened. */
package org.tallystick.simulator.world;
