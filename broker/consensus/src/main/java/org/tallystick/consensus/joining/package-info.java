/** A future member's node fetches the history before it has a vote, so that the larger quorum never waits for it. */
package org.tallystick.consensus.joining;
