package org.tallystick.transport;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.VerifyingKey;
import org.tallystick.ledger.roster.Credential;

/** Who is at the other end of a connection. It has proved that it holds the matching signing key. */
public sealed interface RemoteIdentity extends Encodable {
    /** A node of the roster. */
    record Node(int group, int member) implements RemoteIdentity {
        @Override
        public void write(ByteWriter out) {
            out.u8(0).u16(group).u8(member);
        }
    }

    /** An app with a valid credential. */
    record App(Credential credential) implements RemoteIdentity {
        @Override
        public void write(ByteWriter out) {
            out.u8(1).put(credential);
        }
    }

    /** Whoever holds this key, and would like to be a node of that group. No roster vouches for it, so an {@link Acceptor} must. */
    record FutureNode(int group, VerifyingKey key) implements RemoteIdentity {
        @Override
        public void write(ByteWriter out) {
            out.u8(2).u16(group).put(key);
        }
    }

    static RemoteIdentity read(ByteReader in) {
        return switch (in.u8()) {
            case 0 -> new Node(in.u16(), in.u8());
            case 1 -> new App(Credential.read(in));
            case 2 -> new FutureNode(in.u16(), VerifyingKey.read(in));
            default -> throw new MalformedException("there is no such kind of identity");
        };
    }
}
