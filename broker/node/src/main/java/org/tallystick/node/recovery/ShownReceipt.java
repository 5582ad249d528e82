package org.tallystick.node.recovery;

import org.tallystick.ledger.proof.CertifiedHeader;

/**
 * What a verified receipt in a recovery's folder shows.
 *
 * @param batch that of its message
 * @param checkpoint that of the governance log which places its topic
 * @param isConclusive false if thieves of retired keys could have made it
 */
public record ShownReceipt(CertifiedHeader batch, CertifiedHeader checkpoint, boolean isConclusive) {}
