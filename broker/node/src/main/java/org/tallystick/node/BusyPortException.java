package org.tallystick.node;

import java.io.IOException;
import org.tallystick.config.ConfigException;
import org.tallystick.ledger.roster.Address;

/** A port cannot be had. That may pass with no change to the configuration. */
final class BusyPortException extends ConfigException {
    private static final long serialVersionUID = 1;

    BusyPortException(String whom, Address address, IOException cause) {
        super(
                "Cannot listen for " + whom + " on " + address + ": " + cause.getMessage()
                        + ". No data was changed. If another program uses the port, stop it. If the address is not this"
                        + " machine's, set \"peerListen\" and \"clientListen\" in the node's configuration.",
                cause);
    }
}
