package org.tallystick.ledger.governance;

import org.tallystick.ledger.log.FormatLevel;

/** Stops a node whose release cannot judge batches by the rules that the members have agreed on. */
public final class UnknownLevelException extends RuntimeException {
    private static final long serialVersionUID = 1;

    UnknownLevelException(int level, long governanceHeight) {
        super("This node has stopped, because the members voted in format level " + level + " at governance height "
                + governanceHeight + ", and this release knows levels up to " + FormatLevel.LATEST
                + ". Nothing is lost. Install a release that knows level " + level
                + ", and start it on the same data folder.");
    }
}
