package org.tallystick.ledger.wire;

/** Why a node did not take a slice. It is only that node's word: a client believes f+1 members, or tries another. */
public enum Refusal {
    /** The node is not {@link Standing#CURRENT}. */
    UNAVAILABLE,
    /** The node holds too much that is waiting. Send it again shortly. */
    BUSY,
    UNKNOWN_PARTITION,
    /** The credential or the signature is wrong, or the slice is too large to be governance commands. */
    NOT_AUTHENTIC,
    /** Sequence numbers before this slice's first are neither in the log nor on their way. */
    SEQUENCE_GAP,
    /** The node's disk is nearly full. */
    DISK_FULL,
    /** The app or its member has used up its budget of publisher IDs in the partition, or its share of the governance log. */
    OVER_QUOTA,
    /** The credential is revoked, or the app may not publish to the topic. The governance log proves which. */
    FORBIDDEN,
    /** The app, or its member's apps together, have used up their agreed rate. Send it again shortly. */
    THROTTLED,
    /** The member's apps have filled their share of the disks. There is room again once some of their records are trimmed. */
    OVER_DISK_SHARE,
    /** By the node's clock the publisher ID has expired, or expires too far ahead. */
    ID_EXPIRED
}
