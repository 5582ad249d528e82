package org.tallystick.consensus.durable;

import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.proof.CertifiedHeader;

/** One stored batch, with the headers that lead from it to a certificate. */
public record CertifiedBatch(Batch batch, CertifiedHeader proof) {}
