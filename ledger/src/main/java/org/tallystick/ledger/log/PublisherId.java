package org.tallystick.ledger.log;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.roster.AppId;

/** The owner of one run of sequence numbers in each partition. An app tells its own publishers apart by instance. */
public record PublisherId(AppId app, int instance) implements Encodable {
    public static PublisherId read(ByteReader in) {
        return new PublisherId(AppId.read(in), in.u32());
    }

    @Override
    public void write(ByteWriter out) {
        out.put(app).u32(instance);
    }
}
