package org.tallystick.consensus.message;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;

/** What nodes send each other. Any of it may be lost, late, repeated or out of order. */
public sealed interface PeerMessage extends Encodable
        permits Proposal,
                Envelope,
                Relay,
                Heartbeat,
                NewViews,
                LockQuery,
                LockChain,
                ViewQuery,
                Rejoin,
                HistoryQuery,
                HistoryReply,
                Doubt,
                Charge,
                Exhibit,
                Waiting {
    Lane lane();

    /** True if it is of use only to a member that is keeping up. */
    default boolean isPerishable() {
        return this instanceof Proposal || this instanceof Envelope;
    }

    /** Reads and hashes a message. It proves nothing yet: that is the inspector's work. */
    static PeerMessage read(ByteReader in) {
        return switch (in.u8()) {
            case Proposal.TYPE -> Proposal.readBody(in);
            case Envelope.TYPE -> Envelope.readBody(in);
            case Relay.TYPE -> Relay.readBody(in);
            case Heartbeat.TYPE -> Heartbeat.readBody(in);
            case NewViews.TYPE -> NewViews.readBody(in);
            case LockQuery.TYPE -> LockQuery.readBody(in);
            case LockChain.TYPE -> LockChain.readBody(in);
            case ViewQuery.TYPE -> ViewQuery.readBody(in);
            case Rejoin.TYPE -> Rejoin.readBody(in);
            case HistoryQuery.TYPE -> HistoryQuery.readBody(in);
            case HistoryReply.TYPE -> HistoryReply.readBody(in);
            case Doubt.TYPE -> Doubt.readBody(in);
            case Charge.TYPE -> Charge.readBody(in);
            case Exhibit.TYPE -> Exhibit.readBody(in);
            case Waiting.TYPE -> Waiting.readBody(in);
            default -> throw new MalformedException("unknown kind of peer message");
        };
    }
}
