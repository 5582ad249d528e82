package org.tallystick.transport;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.FormatLevel;

/** The format levels that one end can speak. A connection uses the highest that both can. */
record LevelRange(int lowest, int highest) implements Encodable {
    static final LevelRange OWN = new LevelRange(FormatLevel.LOWEST_RUN, FormatLevel.LATEST);

    LevelRange {
        MalformedException.require(lowest <= highest, "a range of levels is empty");
    }

    /** @throws TransportException if the other end, whose range this is, has no level in common with this release */
    int negotiate() throws TransportException {
        int level = Math.min(highest, OWN.highest);
        if (level < Math.max(lowest, OWN.lowest)) {
            // The other end is sent these words too, so they take neither side.
            boolean isOlder = highest < OWN.highest;
            throw new TransportException(
                    TransportException.Reason.WRONG_VERSION,
                    "the two ends run different releases. The older speaks " + (isOlder ? this : OWN)
                            + ", and the newer " + (isOlder ? OWN : this) + ". Upgrade the older one.");
        }
        return level;
    }

    /** Level 1 stated only its own number. */
    static LevelRange read(ByteReader in) {
        int lowest = in.u16();
        return new LevelRange(lowest, lowest == FormatLevel.FIRST ? lowest : in.u16());
    }

    @Override
    public void write(ByteWriter out) {
        out.u16(lowest).u16(highest);
    }

    @Override
    public String toString() {
        return lowest == highest ? "format level " + lowest : "format levels " + lowest + " to " + highest;
    }
}
