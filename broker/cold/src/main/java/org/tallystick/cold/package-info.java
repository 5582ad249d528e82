/** Old history in a member's own object store, which is trusted no more than a peer. See journal/cold-history.md. */
package org.tallystick.cold;
