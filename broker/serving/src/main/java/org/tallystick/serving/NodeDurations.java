package org.tallystick.serving;

/** Every duration by which a node serves its clients, in microseconds. None of them bears on safety. */
public final class NodeDurations {
    /** The queue that a flood may put in front of everyone else. It is about three beats of voting, which chance alone can cost. */
    static final long FLOOD_QUEUE_MICROS = 10_000;

    /**
     * The further queue that ordinary traffic may build inside consensus. It is long enough for full batches, and well short of
     * the time after which a leader is blamed. Rates are means over about this long.
     */
    static final long OVERLOAD_QUEUE_MICROS = 200_000;

    /** What is usual is judged over this long, so the least delay of a path that has changed is forgotten within twice that. */
    static final long USUAL_MICROS = 5_000_000;

    /** A batch counts as live traffic for between once and twice this, and then as history. It outlasts any change of member. */
    static final long RECENT_MICROS = 2_000_000;

    /** While all of a member's credits are stuck, one more slice goes in this often, to show whether the exchange has stalled. */
    static final long PROBE_MICROS = 1_000_000;

    /** A connection that is not being read is answered unasked this often, so that its client does not take the node for frozen. */
    static final long PAUSED_MICROS = 100_000;

    private NodeDurations() {}
}
