package org.tallystick.client.engine;

import java.util.ArrayList;
import java.util.List;
import org.tallystick.client.model.Receipt;
import org.tallystick.ledger.log.Limits;

/** The receipts of consecutive messages, collected up to a size. */
final class ReceiptRun {
    /** Batches that are fetched together share a certificate, and each receipt carries the headers up to that. So they are few. */
    static final int FURTHER_BATCHES = 15;

    private static final int USUAL_PROOF_BYTES = 3 * Limits.KIB;

    private final List<Receipt> receipts = new ArrayList<>();
    private final long firstOffset;
    private int roomBytes;

    ReceiptRun(long firstOffset, int aboutBytes) {
        this.firstOffset = firstOffset;
        this.roomBytes = Math.max(0, aboutBytes);
    }

    /** Returns whether there is room for another. */
    boolean add(Receipt receipt) {
        receipts.add(receipt);
        roomBytes -= receipt.record().length + USUAL_PROOF_BYTES;
        return roomBytes > 0;
    }

    long nextOffset() {
        return firstOffset + receipts.size();
    }

    int roomBytes() {
        return roomBytes;
    }

    List<Receipt> receipts() {
        return receipts;
    }
}
