package org.tallystick.consensus.message;

import static org.tallystick.ledger.codec.MalformedException.requireAtMost;

import java.util.List;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.MalformedException;

/** From a node that has forgotten its votes: "move these partitions to a fresh view, and echo my nonce." */
public record Rejoin(long boot, List<Integer> partitions) implements PeerMessage {
    public static final int MAX_PARTITIONS = 256;

    static final int TYPE = 9;

    public Rejoin {
        requireAtMost(MAX_PARTITIONS, partitions);
        partitions.forEach(MalformedException::requireU32);
    }

    static Rejoin readBody(ByteReader in) {
        return new Rejoin(in.i64(), in.list(MAX_PARTITIONS, ByteReader::u32));
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(TYPE).i64(boot).u32(partitions.size());
        partitions.forEach(out::u32);
    }
}
