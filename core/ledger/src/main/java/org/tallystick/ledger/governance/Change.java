package org.tallystick.ledger.governance;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.FormatLevel;

/** One thing that a {@link Motion} asks for. It states the result, not a step, so what was approved is what applies. */
public sealed interface Change extends Encodable
        permits AllowGuests,
                ChangeSeat,
                CreateTopic,
                DeleteTopic,
                GrowTopic,
                SetAccess,
                SetGuestRight,
                SetRetention,
                SetLevel,
                SetLimit,
                SetOwner,
                SetAppRate,
                SetAppBytes,
                SetCreators,
                RetirePublishers,
                SetPublisherBudget,
                Revoke {

    /** What it changes. A motion has one change for each subject, so its changes can be judged one by one. */
    String subject();

    /** What it would do to the catalog as that stands. Asking changes nothing. */
    ChangeEffect effectOn(Catalog catalog);

    /** The {@link FormatLevel} that brought it in. In a batch of a lower one it was malformed, and so it stays without effect there. */
    default int level() {
        return FormatLevel.FIRST;
    }

    /** True if a quorum cannot grant it. */
    default boolean needsAllMembers() {
        return false;
    }

    static Change read(ByteReader in) {
        return switch (in.peekU16(0) >> 8) {
            case CreateTopic.TYPE -> CreateTopic.read(in);
            case DeleteTopic.TYPE -> DeleteTopic.read(in);
            case GrowTopic.TYPE -> GrowTopic.read(in);
            case SetAccess.TYPE -> SetAccess.read(in);
            case SetGuestRight.TYPE -> SetGuestRight.read(in);
            case AllowGuests.TYPE -> AllowGuests.read(in);
            case SetRetention.TYPE -> SetRetention.read(in);
            case SetLevel.TYPE -> SetLevel.read(in);
            case SetOwner.TYPE -> SetOwner.read(in);
            case SetLimit.TYPE -> SetLimit.read(in);
            case SetAppBytes.TYPE -> SetAppBytes.read(in);
            case SetAppRate.TYPE -> SetAppRate.read(in);
            case SetCreators.TYPE -> SetCreators.read(in);
            case Revoke.TYPE, Revoke.TYPE_IF_REPLACED -> Revoke.read(in);
            case RetirePublishers.TYPE -> RetirePublishers.read(in);
            case SetPublisherBudget.TYPE -> SetPublisherBudget.read(in);
            case ChangeSeat.TYPE -> ChangeSeat.read(in);
            default -> throw new MalformedException("unknown kind of change");
        };
    }
}
