package org.tallystick.cli;

import org.tallystick.client.model.Receipt;
import picocli.CommandLine.Option;

/** The option of the commands that save receipts. */
final class ReceiptSize {
    // It saves about 2 KB a receipt for each change that the roster has had. It is off by default, because whoever
    // checks such a receipt needs a roster that is up to date. Turn it on to keep many receipts in an exchange
    // that has changed its keys. See journal/any-number-of-changes.md.
    @Option(
            names = "--small",
            description = "Leave the roster's changes out of a receipt. Checking it then takes a roster that has them.")
    private boolean isSmall;

    Receipt applyTo(Receipt receipt) {
        return isSmall ? receipt.small() : receipt;
    }
}
