package org.tallystick.client.engine.time;

import static org.tallystick.client.engine.time.Scheduler.MILLIS;
import static org.tallystick.client.engine.time.Scheduler.SECONDS;

/** Every duration that the client's controls use, shortest first. docs/reference/controls.md shows the loops. */
public final class ClientTimings {
    /** The least gap between a publisher's requests. Each costs a signature, so messages that come closer share one. */
    public static final long REQUEST_GAP_MICROS = MILLIS;

    /** The first pause after a refused connection or slice. It doubles with each further refusal. */
    public static final long FIRST_PAUSE_MICROS = 10 * MILLIS;

    /** A timer that rings later than this shows that the client's own process was paused, or is short of CPU. */
    public static final long OWN_PAUSE_MICROS = 20 * MILLIS;

    /** The wait for a pong once a standby has said that it misses the member, and that has been silent here too. */
    public static final long MISSED_MICROS = 25 * MILLIS;

    /** The least silence before a ping, and the least wait for its pong. It outlasts a pause of a node's collector. */
    public static final long QUIET_MICROS = 100 * MILLIS;

    /** The queueing delay at which a publisher gathers messages for half as long. Ordinary jitter is far less. */
    public static final long QUEUE_MICROS = 400 * MILLIS;

    /** A subscriber asks its standbys this often, unless they watch for it. With the wait for a pong, it bounds what a freeze costs. */
    public static final long ROUND_MICROS = 400 * MILLIS;

    /** What a member that answers pings gets before a hedge. It outlasts a leader change, which no hedge can speed up. */
    public static final long PATIENCE_MICROS = 500 * MILLIS;

    /** The pause before a fruitless question or connection is tried again. It bounds how late a client sees an outage end. */
    public static final long RETRY_MICROS = SECONDS;

    /** The same for what is costly to refuse or to answer: a busy node's slices, and questions that go to every member. A batch this old is history. */
    public static final long SLOW_RETRY_MICROS = 2 * SECONDS;

    /** A lacking standby is opened after once to twice this, at random, when the start or the failover is over. A watch is renewed this often. */
    public static final long STANDBY_MICROS = 3 * SECONDS;

    /** The patience grows to this while hedges do not help. It bounds how long a client bears one slow member in an overload. */
    public static final long MAX_PATIENCE_MICROS = 4 * SECONDS;

    /** How long a subscriber whose position is contradicted waits for a quorum to name the last recovery. It delivers nothing meanwhile. */
    public static final long CONFIRMATION_MICROS = 5 * SECONDS;

    /** No connection, question or hedge is waited for longer, and an outage or an unused link is remembered no longer. */
    public static final long TIMEOUT_MICROS = 10 * SECONDS;

    /** After a change of keys, publishers renew the proofs of their topics at random within this time, and not in a crowd. */
    public static final long RENEWAL_MICROS = 60 * SECONDS;

    /** How long a hedge's outcome counts, and the longest that one member keeps a subscriber that is behind. */
    public static final long MEMORY_MICROS = 60 * SECONDS;

    /** The most that a message gets while parts of it keep arriving. It carries the largest batch at 4 KB a second. */
    public static final long LONG_MESSAGE_MICROS = 600 * SECONDS;

    /** How long a proven liar is avoided. It is not for ever, because a repaired disk looks the same. */
    public static final long LIE_MICROS = 3600 * SECONDS;

    private ClientTimings() {}
}
