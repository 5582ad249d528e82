/** The checks that need no state, which every message passes before it reaches the replica. */
package org.tallystick.consensus.inspect;
