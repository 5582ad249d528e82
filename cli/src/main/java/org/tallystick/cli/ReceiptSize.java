package org.tallystick.cli;

import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.Receipt;
import org.tallystick.ledger.log.Limits;
import picocli.CommandLine.Option;

/** The options of the commands that save receipts. */
final class ReceiptSize {
    /** That of new keys for about 50 groups. One such change is more than twice the rest of a receipt. */
    private static final int LARGE_CHANGE_BYTES = 8 * Limits.KIB;

    // It saves about 2 KB a receipt for each change that the roster has had. It is off by default, because whoever
    // checks such a receipt needs a roster that is up to date. Turn it on to keep many receipts in an exchange
    // that has changed its keys. See journal/any-number-of-changes.md.
    @Option(
            names = "--small",
            negatable = true,
            description = "Leave the roster's changes out of a receipt. Checking it then takes a roster that has them."
                    + " Default: only if one of them is over 8 KiB.")
    private @Nullable Boolean isSmall;

    private final AtomicBoolean hasTold = new AtomicBoolean();

    Receipt applyTo(Receipt receipt) {
        if (isSmall != null) {
            return isSmall ? receipt.small() : receipt;
        }
        if (receipt.provenance().rosterProof().changes().stream()
                .allMatch(change -> change.batch().sizeBytes() <= LARGE_CHANGE_BYTES)) {
            return receipt;
        }
        if (!hasTold.getAndSet(true)) {
            System.err.println(
                    "The roster's changes are large, so receipts leave them out. Whoever checks one needs the"
                            + " roster that `tally roster update` writes. With --no-small, the founding one is enough.");
        }
        return receipt.small();
    }
}
