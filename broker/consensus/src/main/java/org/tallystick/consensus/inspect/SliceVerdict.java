package org.tallystick.consensus.inspect;

/** What the {@link Inspector} makes of a local client's slice. */
public sealed interface SliceVerdict permits AuthenticSlice, SliceVerdict.Declined {
    enum Declined implements SliceVerdict {
        NOT_AUTHENTIC,

        /** It lacks this node's tag, and its member's apps have used up their share of signature checks for now. */
        UNCHECKED
    }
}
