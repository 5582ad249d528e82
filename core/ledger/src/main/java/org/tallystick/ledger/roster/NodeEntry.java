package org.tallystick.ledger.roster;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.AgreementKey;
import org.tallystick.ledger.crypto.PublicKeys;

/** One member's node in one group. */
public record NodeEntry(PublicKeys keys, Address peerAddress, Address clientAddress) implements Encodable {
    /**
     * Stands for the node of a vacant seat. It also stands for a later seat's in a group whose charter is older than the seat, and whose
     * change lists none there. The log has never added such a group.
     */
    static final NodeEntry NONE = new NodeEntry(
            new PublicKeys(Member.NO_KEY, new AgreementKey(new byte[AgreementKey.BYTES])),
            new Address("none.invalid", 1),
            new Address("none.invalid", 1));

    static NodeEntry read(ByteReader in) {
        return new NodeEntry(PublicKeys.read(in), Address.read(in), Address.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.put(keys).put(peerAddress).put(clientAddress);
    }
}
