package org.tallystick.consensus.message;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.evidence.Evidence;

/** Evidence against members of the group, passed on so that every member has it. */
public record EvidenceNotice(Evidence evidence) implements PeerMessage {
    static final int TYPE = 14;

    static EvidenceNotice readBody(ByteReader in) {
        return new EvidenceNotice(Evidence.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(TYPE).put(evidence);
    }
}
