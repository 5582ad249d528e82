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
                Introduction,
                HistoryQuery,
                HistoryReply,
                BadSignature,
                CheckpointsWanted,
                EvidenceNotice,
                LeaderVote,
                StandingQuery,
                StandingReply,
                LaneProbe {
    default Lane lane() {
        return switch (this) {
            case Envelope _, Heartbeat _, StandingQuery _, StandingReply _ -> Lane.VOTES;
            case Proposal _ -> Lane.PROPOSALS;
            case Relay _, CheckpointsWanted _, Introduction _ -> Lane.REQUESTS;
            case LaneProbe probe -> probe.isEcho() ? Lane.VOTES : probe.probed();
            // A bad signature may call for a new view, and must not wait behind the slices that it is to stop.
            case BadSignature _,
                    EvidenceNotice _,
                    LeaderVote _,
                    LockChain _,
                    LockQuery _,
                    NewViews _,
                    Rejoin _,
                    ViewQuery _ -> Lane.VIEWS;
            case HistoryQuery _, HistoryReply _ -> Lane.HISTORY;
        };
    }

    /** True if it is of use only to a member that is keeping up. */
    default boolean isPerishable() {
        return this instanceof Proposal || this instanceof Envelope;
    }

    /** True if it is small, and a wave's delay does it no harm. */
    default boolean mayPiggyback() {
        return this instanceof StandingQuery || this instanceof StandingReply || this instanceof LaneProbe;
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
            case Introduction.TYPE -> Introduction.readBody(in);
            case Rejoin.TYPE -> Rejoin.readBody(in);
            case HistoryQuery.TYPE -> HistoryQuery.readBody(in, false);
            case HistoryQuery.TYPE_WITH_ENDS -> HistoryQuery.readBody(in, true);
            case HistoryReply.TYPE -> HistoryReply.readBody(in);
            case BadSignature.TYPE -> BadSignature.readBody(in);
            case EvidenceNotice.TYPE -> EvidenceNotice.readBody(in);
            case LeaderVote.TYPE -> LeaderVote.readBody(in);
            case StandingQuery.TYPE -> StandingQuery.readBody(in);
            case StandingReply.TYPE -> StandingReply.readBody(in);
            case LaneProbe.TYPE -> LaneProbe.readBody(in);
            case CheckpointsWanted.TYPE -> CheckpointsWanted.readBody(in);
            default -> throw new MalformedException("unknown kind of peer message");
        };
    }
}
