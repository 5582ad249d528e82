/**
 * Old history in a member's own object store, which is trusted no more than a peer. {@link org.tallystick.cold.ColdHistory} is the one way
 * in. It has no thread or clock, so the simulator runs it too. See docs/reference/cold-history.md.
 */
package org.tallystick.cold;
