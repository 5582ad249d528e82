package org.tallystick.storage.archive;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.log.Retention;

/**
 * When a file's data should expire, by the batches' own times. It only guides the search for space to free: what may go
 * is decided by certified trim points alone.
 *
 * @param dyingFromMillis from then on the end is so near that moving what is left would be wasted work
 */
record Lifetime(long dyingFromMillis, long endMillis) implements Encodable {
    static Lifetime of(long newestMillis, Retention retention) {
        long end = Math.min(newestMillis, Retention.UNLIMITED) + retention.millis();
        return new Lifetime(end - retention.millis() / 4, end);
    }

    Lifetime orLater(Lifetime other) {
        return other.endMillis > endMillis ? other : this;
    }

    static Lifetime read(ByteReader in) {
        return new Lifetime(in.u64(), in.u64());
    }

    @Override
    public void write(ByteWriter out) {
        out.i64(dyingFromMillis).i64(endMillis);
    }
}
