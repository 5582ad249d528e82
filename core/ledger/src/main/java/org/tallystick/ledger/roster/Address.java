package org.tallystick.ledger.roster;

import java.nio.charset.StandardCharsets;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;

/** Where a node listens. Nothing trusts an address: whoever answers must prove the roster's key. */
public record Address(String host, int port) implements Encodable {
    private static final int MAX_HOST_BYTES = 255;

    public Address {
        MalformedException.require(!host.isEmpty() && port > 0 && port <= 0xffff, "an address must be host:port");
        // Members sign the bytes, so no two hosts may have the same. Half of a surrogate pair would be written as '?'.
        byte[] utf8 = host.getBytes(StandardCharsets.UTF_8);
        MalformedException.require(
                utf8.length <= MAX_HOST_BYTES && host.equals(new String(utf8, StandardCharsets.UTF_8)),
                "a host must be valid Unicode of at most 255 bytes");
    }

    public static Address parse(String text) {
        int colon = text.lastIndexOf(':');
        String port = text.substring(colon + 1);
        MalformedException.require(colon > 0 && port.matches("[0-9]{1,5}"), "an address must be host:port");
        return new Address(text.substring(0, colon), Integer.parseInt(port));
    }

    static Address read(ByteReader in) {
        return new Address(in.string(MAX_HOST_BYTES), in.u16());
    }

    @Override
    public void write(ByteWriter out) {
        out.string(host).u16(port);
    }

    @Override
    public String toString() {
        return host + ":" + port;
    }
}
