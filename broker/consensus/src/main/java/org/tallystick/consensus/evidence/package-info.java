/** Looks for proof that a member has lied, and passes it on. */
package org.tallystick.consensus.evidence;
