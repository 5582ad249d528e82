/**
 * Test code: an exchange of real node processes, and the faults of the workload format. Start at {@link
 * org.tallystick.faults.FaultyExchange}. Nothing here is on the class path of a shipped node.
 */
package org.tallystick.faults;
