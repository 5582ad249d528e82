package org.tallystick.transport;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.roster.Credential;

/** Who is at the other end of a connection. It has proved that it holds the matching signing key. */
public sealed interface RemoteIdentity extends Encodable {
    /** A node of the roster. */
    record Node(int group, int member) implements RemoteIdentity {
        @Override
        public void write(ByteWriter out) {
            out.bool(false).u16(group).u8(member);
        }
    }

    /** An app with a valid credential. */
    record App(Credential credential) implements RemoteIdentity {
        @Override
        public void write(ByteWriter out) {
            out.bool(true).put(credential);
        }
    }

    static RemoteIdentity read(ByteReader in) {
        return in.bool() ? new App(Credential.read(in)) : new Node(in.u16(), in.u8());
    }
}
