/**
 * Proof that a member has signed two things that no honest node signs together. docs/reference/formats.md has the rules, and
 * docs/guides/evidence.md the reasons.
 */
package org.tallystick.ledger.evidence;
