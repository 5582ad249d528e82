package org.tallystick.consensus.durable;

import java.util.List;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.proof.CertifiedHeader;

/**
 * The intact batches at the start of a damaged block, which has a certificate only for its last.
 *
 * @param last leads from the last of them, through the headers of the damaged ones, to that certificate
 */
public record SoundStart(List<Batch> batches, CertifiedHeader last) {}
