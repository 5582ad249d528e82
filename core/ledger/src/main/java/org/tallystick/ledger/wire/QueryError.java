package org.tallystick.ledger.wire;

/** Why a node cannot answer for a partition. It is only that node's word: a client tries another member. */
public enum QueryError {
    /** The node is {@link Standing#CATCHING_UP}, or cannot reach its cold history. */
    UNAVAILABLE,
    /** The connection has too many queries waiting, or too many subscriptions. */
    BUSY,
    /** The node's governance log does not give this partition to its group. */
    UNKNOWN_PARTITION,
    /** The node's copy fails its checks. Other members have their own. */
    DAMAGED,
    /** The credential is revoked, or the app may not read the topic. The governance log proves which. */
    FORBIDDEN
}
