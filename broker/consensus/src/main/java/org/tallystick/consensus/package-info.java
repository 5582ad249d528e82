/** The replica: many PBFT instances that share signatures, syncs and timers. Start at {@link org.tallystick.consensus.Replica}. */
package org.tallystick.consensus;
