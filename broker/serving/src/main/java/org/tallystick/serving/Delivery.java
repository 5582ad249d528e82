package org.tallystick.serving;

import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.wire.ToClient;

/** A range that is ready to be sent to any number of subscribers. */
record Delivery(Reply reply, long lastHeight, int sizeBytes) {
    static Delivery of(CertifiedRange range) {
        return new Delivery(new Reply(new ToClient.Deliver(range)), range.last().height(), range.sizeBytes());
    }
}
