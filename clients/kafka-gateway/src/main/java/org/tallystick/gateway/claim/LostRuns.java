package org.tallystick.gateway.claim;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;

/**
 * P4: what a claim says of recoveries. Any may have lost its last writes, and need not have recorded that. A holder that lives through
 * one still knows its runs. One that takes over across it cannot tell which batches of the earlier gateways' producers are logged.
 *
 * @param recovery the last that a holder has seen
 * @param doubtedSinceMillis when the last holder took over across one, or 0
 * @param doubter that holder's process
 */
record LostRuns(long recovery, long doubtedSinceMillis, long doubter) {
    static LostRuns decode(byte[] note) {
        return note.length == 0
                ? new LostRuns(0, 0, 0)
                : ByteReader.decode(note, in -> new LostRuns(in.i64(), in.i64(), in.i64()));
    }

    byte[] encode() {
        return new ByteWriter()
                .i64(recovery)
                .i64(doubtedSinceMillis)
                .i64(doubter)
                .toArray();
    }
}
