package org.tallystick.consensus.catchup;

import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.core.Partition;
import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.env.Timings;
import org.tallystick.consensus.health.Peer;
import org.tallystick.consensus.message.HistoryQuery;

/** The queries of {@link CatchUp} that are open with one peer, and when the next may go. */
final class HistorySource {
    static final long REPLY_TIMEOUT_MICROS = 2 * Timings.SILENCE_MICROS;

    /** One reply for each round trip would be 10 MB a second from the other side of the world. */
    private static final int MAX_AT_ONCE = 3;

    private static final long MAX_UNANSWERED = MAX_AT_ONCE + Timings.LONGEST_DELAY_MICROS / REPLY_TIMEOUT_MICROS;

    /** A connection that has been idle takes about so many to send a full reply. */
    private static final int ROUND_TRIPS_PER_REPLY = 8;

    record Query(long id, long askedAt, List<Partition> partitions) {}

    private final Clock clock;

    /** Oldest first. Those that are overdue stay, because on a narrow line their replies come after all. */
    private final ArrayDeque<Query> unanswered = new ArrayDeque<>(0);

    private int atOnce = 1;
    private int mostPartitions = HistoryQuery.MAX_PARTITIONS;
    private long restsUntil = Clock.NEVER;
    private long promptedAt = Clock.NEVER;

    // How long its last reply took, and when that came.
    private long tookMicros;
    private long repliedAt = Clock.NEVER;

    HistorySource(Clock clock) {
        this.clock = clock;
    }

    /** A slower answer shows that the link or the peer is the limit, and more queries would only queue there. */
    static long promptMicros(Peer peer) {
        return ROUND_TRIPS_PER_REPLY * Math.min(peer.roundTripMicros(), Timings.MAX_DISTANCE_MICROS)
                + 2 * Timings.HEARTBEAT_MICROS;
    }

    boolean isFree() {
        return clock.now() >= restsUntil
                && unanswered.stream().filter(query -> !isOverdue(query)).count() < atOnce;
    }

    /** True from when a query is overdue until the peer answers that or a later one. */
    boolean isInArrears() {
        return !unanswered.isEmpty() && isOverdue(unanswered.getFirst());
    }

    /** Whether a heartbeat may lead to a look at its claims. A liar can have 100,000, and send heartbeats without a pause. */
    boolean tryPrompt() {
        boolean isDue = clock.since(promptedAt) >= Timings.TICK_MICROS;
        promptedAt = isDue ? clock.now() : promptedAt;
        return isDue;
    }

    /** No more than its replies have room for, so that the other partitions are left to other peers. */
    int mostPartitions() {
        return mostPartitions;
    }

    void onAsked(long id, List<Partition> partitions) {
        if (isInArrears()) {
            atOnce = 1;
        }
        if (unanswered.size() == MAX_UNANSWERED) {
            unanswered.removeFirst();
        }
        unanswered.add(new Query(id, clock.now(), partitions));
    }

    /**
     * Returns the query, unless there was none or another has taken its place. A reply that comes late shows that the later ones are queued
     * and not lost. Asking again would only put copies in their way (P7).
     */
    @Nullable
    Query onReply(long id) {
        Query query =
                unanswered.stream().filter(each -> each.id == id).findAny().orElse(null);
        if (query == null) {
            return null;
        }
        boolean isAwaited = id == unanswered.getLast().id || !isOverdue(query);
        unanswered.removeIf(each -> each.id == id || (each.id < id && isOverdue(each)));
        tookMicros = clock.since(query.askedAt);
        repliedAt = clock.now();
        return isAwaited ? query : null;
    }

    /** Call it after {@link #onReply}, with the size of a reply that was of use. */
    void onAnswered(Peer peer, long bytes, int ranges) {
        boolean isFull = bytes > HistoryServer.REPLY_BYTES / 2;
        mostPartitions = isFull ? Math.min(2 * ranges, HistoryQuery.MAX_PARTITIONS) : HistoryQuery.MAX_PARTITIONS;
        boolean isWorthMore = (isFull || ranges == HistoryQuery.MAX_PARTITIONS) && tookMicros <= promptMicros(peer);
        // The time that its messages wait here is no distance.
        long distanceMicros = Math.max(0, peer.roundTripMicros() - peer.waits.ofProposalsMicros(clock.now()));
        // A near peer answers as fast as it can read, and further queries would only hold partitions back from the
        // others.
        long most = Math.min(1 + distanceMicros / (2 * Timings.TICK_MICROS), MAX_AT_ONCE);
        atOnce = isWorthMore ? (int) Math.min(atOnce + 1L, most) : 1;
    }

    /** A peer that is short of CPU or disk has no share to spare, and a bare quorum waits for it. So the others supply the bulk. */
    static long sparedMicros(long excessStrainMicros, long replyBytes) {
        long micros = Math.min(4 * excessStrainMicros, Timings.SILENCE_MICROS);
        return micros * Math.min(replyBytes, HistoryServer.REPLY_BYTES) / HistoryServer.REPLY_BYTES;
    }

    void rest(long micros) {
        restsUntil = clock.now() + micros;
    }

    /** How long a reply may take, by what the last one took. */
    long patienceMicros() {
        boolean isRecent = clock.since(repliedAt) < Timings.LONGEST_DELAY_MICROS;
        return isRecent ? Math.min(2 * tookMicros, Timings.LONGEST_DELAY_MICROS) : 0;
    }

    private boolean isOverdue(Query query) {
        return clock.since(query.askedAt) >= Math.max(REPLY_TIMEOUT_MICROS, patienceMicros());
    }
}
