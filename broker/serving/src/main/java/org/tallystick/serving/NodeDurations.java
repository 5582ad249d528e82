package org.tallystick.serving;

/**
 * Every fixed duration by which a node treats its clients and its links, shortest first. None of them bears on safety. The
 * periods of metrics, logs and the console are not here, since no message waits for them.
 */
public final class NodeDurations {
    /**
     * Under load the replica's thread begins a turn at most this often, because waking costs more than most inputs do. Nothing
     * changes sooner, so it is also the unit of the shortest waits.
     */
    public static final long TURN_MICROS = 1_000;

    /** The least gap between a subscriber's writes, once a shard writes more often than its budget allows. Waves are further apart. */
    static final long MIN_GATHER_MICROS = 3_000;

    /** The queue that a flood may put in front of everyone else. It is about three beats of votes, which chance alone can cost. */
    static final long FLOOD_QUEUE_MICROS = 10_000;

    /** One step of what should be prompt but need not be instant: a first redial, or a stopping node's hand-over. */
    public static final long STEP_MICROS = 20_000;

    /** How long deliveries gather at most, while slices queue. A longer wait saves hardly any more writes. */
    static final long MAX_GATHER_MICROS = 40_000;

    /**
     * A client takes a longer silence for a sign. So a connection that is not being read is answered unasked this often, and a watch
     * hears within this time that a partition has grown.
     */
    static final long QUIET_MICROS = 100_000;

    /**
     * The further queue that ordinary traffic may build inside consensus. It is long enough for full batches, and short beside
     * the time after which a leader is blamed.
     */
    static final long OVERLOAD_QUEUE_MICROS = 200_000;

    /** The least gap between two notices to one watch. It is as often as a subscriber would ask. */
    static final long NEWS_MICROS = 400_000;

    /** How often a node looks for what changes slowly: the disk's room, damage to repair, a new roster, or a peer that was down. */
    public static final long UPKEEP_MICROS = 500_000;

    /** What is stuck or keeps failing is tried again at least this often: one more slice while no credits come back, or a link that ends at once. */
    public static final long PROBE_MICROS = 1_000_000;

    /** How long an answer waits for the certificate of a batch that the node has attested. A client gives a quorum twice as long. */
    static final long CERTIFICATE_MICROS = 1_000_000;

    /**
     * A client needs less than this to change member. So a stopping node waits no longer for one, and a batch counts as live
     * traffic for between once and twice this, and then as history.
     */
    static final long MOVE_MICROS = 2_000_000;

    /** What is usual is judged over this long, so the least delay of a path that has changed is forgotten within twice that. */
    static final long USUAL_MICROS = 5_000_000;

    /** A peer's handshake must end within this time. A client's gets four times as long, because thousands may come at once. */
    public static final long HANDSHAKE_MICROS = 5_000_000;

    /** After this long another member would do better: a read or a repair is given up, a revoked app sent off, a watch ended, or a lying parent asked again. */
    public static final long GIVE_UP_MICROS = 10_000_000;

    /** The least gap between two rounds in which a node collects its peers' signed standings. Clients that ask meanwhile share the next. */
    public static final long STANDINGS_GAP_MICROS = 10_000;

    /** How long such a round waits for a quorum. Its clients then ask the members themselves. */
    public static final long STANDINGS_WAIT_MICROS = 1_000_000;

    private NodeDurations() {}
}
