/**
 * Proof that a member has signed two things that no honest node signs together. docs/protocol.md has the rules, and
 * docs/evidence.md the reasons.
 */
package org.tallystick.ledger.evidence;
