package org.tallystick.consensus.message;

import static org.tallystick.ledger.codec.MalformedException.requireU32;
import static org.tallystick.ledger.codec.MalformedException.requireU64;

import java.util.List;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;

/** In these partitions a publisher waits for the checkpoint that proves what became of its expired ID. */
public record CheckpointsWanted(List<Entry> entries) implements PeerMessage {
    static final int TYPE = 17;

    public static final int MAX_ENTRIES = 512;

    /** @param timeMillis the ID's expiry, which the checkpoint must have reached */
    public record Entry(int partition, long timeMillis) implements Encodable {
        public Entry {
            requireU32(partition);
            requireU64(timeMillis);
        }

        @Override
        public void write(ByteWriter out) {
            out.u32(partition).i64(timeMillis);
        }
    }

    static CheckpointsWanted readBody(ByteReader in) {
        return new CheckpointsWanted(in.list(MAX_ENTRIES, each -> new Entry(each.u32(), each.u64())));
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(TYPE).list(entries);
    }
}
