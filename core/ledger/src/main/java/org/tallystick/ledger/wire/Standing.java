package org.tallystick.ledger.wire;

/** How far a node's answers can be relied on to be recent. They are certified in any case. */
public enum Standing {
    /** It has just started or come back, and answers nothing until it has what its peers have (P7). */
    CATCHING_UP,
    /** It is in touch with a quorum and has caught up with it. */
    CURRENT,
    /** It cannot reach a quorum. It refuses publishes, and serves what it holds as possibly stale (P5). */
    CUT_OFF
}
