package org.tallystick.consensus.message;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.proof.WaitReport;
import org.tallystick.ledger.roster.Seat;

/** Says that the sender's clients wait unusually long. Its peers show that to theirs, who then know that moving is no use. */
public record WaitNotice(WaitReport report) implements PeerMessage {
    static final int TYPE = 13;

    public static WaitNotice sign(Seat seat, SigningKey key, long timeMillis, int waitMillis) {
        return new WaitNotice(
                WaitReport.sign(seat.roster(), seat.groupId(), seat.member(), key, timeMillis, waitMillis));
    }

    static WaitNotice readBody(ByteReader in) {
        return new WaitNotice(WaitReport.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(TYPE).put(report);
    }
}
