package org.tallystick.consensus.message;

import java.util.List;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.roster.Credential;

/** Apps of the sender's member that have just connected to it. It is only a hint that their slices may follow. */
public record Introduction(List<Credential> credentials) implements PeerMessage {
    public static final int MAX_CREDENTIALS = 64;

    static final int TYPE = 47;

    public Introduction {
        credentials = List.copyOf(credentials);
    }

    static Introduction readBody(ByteReader in) {
        return new Introduction(in.list(MAX_CREDENTIALS, Credential::read));
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(TYPE).list(credentials);
    }
}
