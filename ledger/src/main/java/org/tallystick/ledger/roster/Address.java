package org.tallystick.ledger.roster;

import org.tallystick.ledger.codec.MalformedException;

/** Where a node listens. Nothing trusts an address: whoever answers must prove the roster's key. */
public record Address(String host, int port) {
    public Address {
        MalformedException.require(!host.isEmpty() && port > 0 && port <= 0xffff, "an address must be host:port");
    }

    public static Address parse(String text) {
        int colon = text.lastIndexOf(':');
        String port = text.substring(colon + 1);
        MalformedException.require(colon > 0 && port.matches("[0-9]{1,5}"), "an address must be host:port");
        return new Address(text.substring(0, colon), Integer.parseInt(port));
    }

    @Override
    public String toString() {
        return host + ":" + port;
    }
}
