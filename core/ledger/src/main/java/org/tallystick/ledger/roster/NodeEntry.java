package org.tallystick.ledger.roster;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.PublicKeys;

/** One member's node in one group. */
public record NodeEntry(PublicKeys keys, Address peerAddress, Address clientAddress) implements Encodable {
    static NodeEntry read(ByteReader in) {
        return new NodeEntry(PublicKeys.read(in), Address.read(in), Address.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.put(keys).put(peerAddress).put(clientAddress);
    }
}
