/** Certificates, and the {@link org.tallystick.ledger.proof.Verifier} that checks them. */
package org.tallystick.ledger.proof;
