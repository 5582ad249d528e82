package org.tallystick.gateway.wire;

import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import org.tallystick.ledger.codec.ByteWriter;

/**
 * What a gateway tells the others of its cluster.
 *
 * @param grownAtHeight the latest that any of its apps has seen. See {@link KnownTopics.Sight}
 */
public record ProbeReport(GatewayStanding standing, long grownAtHeight) {
    /** @throws EOFException if the stream ends early, as from a proxy whose gateway is dead */
    public static ProbeReport readFrom(InputStream answer) throws IOException {
        var in = new DataInputStream(answer);
        return new ProbeReport(GatewayStanding.of(in.readByte()), in.readLong());
    }

    byte[] encode() {
        return new ByteWriter().u8(standing.code).i64(grownAtHeight).toArray();
    }
}
