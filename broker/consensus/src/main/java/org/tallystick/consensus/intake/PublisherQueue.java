package org.tallystick.consensus.intake;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.core.Partition;
import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.inspect.AuthenticSlice;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.RowKey;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.Submission;

/** One publisher's slices that wait to be certified in one partition. Only the first is timed. */
final class PublisherQueue {
    static final class Request {
        private final AuthenticSlice slice;
        private final Slice content;
        private final int origin;
        private final long firstSequence;
        private final int sizeBytes;

        /** @param origin the member whose allowance it counts against: this one for a local client's */
        Request(AuthenticSlice slice, int origin) {
            this.slice = slice;
            this.origin = origin;
            content = slice.submission().slice();
            firstSequence = content.firstSequence();
            sizeBytes = slice.submission().sizeBytes();
        }

        AuthenticSlice slice() {
            return slice;
        }

        Slice content() {
            return content;
        }

        Submission submission() {
            return slice.submission();
        }

        int origin() {
            return origin;
        }

        long firstSequence() {
            return firstSequence;
        }

        /** That of the submission. */
        int sizeBytes() {
            return sizeBytes;
        }

        boolean isSigned() {
            return slice.isSigned();
        }

        int issuer() {
            return content.member();
        }
    }

    final Partition partition;

    /** Any of the IDs that share its sequence numbers. */
    final PublisherId publisher;

    final RowKey rowKey;

    // Its neighbours in its partition's {@link Backlog}.
    @Nullable
    PublisherQueue ahead;

    @Nullable
    PublisherQueue behind;

    /** The one with the lowest sequence number. Most queues never have another. */
    private @Nullable Request first;

    private @Nullable TreeMap<Long, Request> later;

    // Its neighbours among its leader's {@link WaitingSlices}, which it is one of while isCounted.
    @Nullable
    PublisherQueue older;

    @Nullable
    PublisherQueue newer;

    boolean isCounted;

    /** Since when the first has been first. */
    long since;

    /** The leader among whose {@link WaitingSlices} it last stood, and since when. */
    int countsFor;

    long countsSince;
    /** True if the first was not next in line when last looked at. The leader is not to blame for that part of the wait. */
    boolean wasHeldBack;
    /** True if the first has been found waiting for votes or a view, which its leader may not be to blame for either. */
    boolean wasStuck;

    /** Peers' slices below this sequence number have been passed on to the leader. */
    long passedOnUpTo;

    /** Slices below this sequence number may have come before the session that they follow was known. */
    long outOfLineUpTo;

    /** Whether the first slice, when it was last found late, rested on a decision that its leader had not announced. */
    boolean wasAheadOfItsLeader;

    boolean isLeaderReminded;
    /** When it was last sent to the leader again for being late. */
    long resentAt = Clock.NEVER;
    /** When it was last shown to the other replicas for being late. */
    long shownAt = Clock.NEVER;

    /** When it last went to a leader, for whatever reason, or else when its turn came. */
    long relayedAt;

    PublisherQueue(Partition partition, Slice like) {
        this.partition = partition;
        publisher = like.publisher();
        rowKey = like.rowKey();
    }

    boolean isFor(Slice slice) {
        return slice.rowHash() == rowKey.idHigh() && slice.rowKey().equals(rowKey);
    }

    Request first() {
        return Objects.requireNonNull(first);
    }

    boolean isEmpty() {
        return first == null;
    }

    /** The one that begins with this sequence number. */
    @Nullable
    Request at(long sequence) {
        if (first != null && first.firstSequence == sequence) {
            return first;
        }
        return later == null ? null : later.get(sequence);
    }

    /** It takes the place of any that begins with the same number. */
    void put(Request request) {
        if (first == null || first.firstSequence == request.firstSequence) {
            first = request;
            return;
        }
        Request higher = request.firstSequence > first.firstSequence ? request : first;
        first = request.firstSequence > first.firstSequence ? first : request;
        later = later != null ? later : new TreeMap<>();
        later.put(higher.firstSequence, higher);
    }

    void remove(Request request) {
        if (request == first) {
            first = later == null || later.isEmpty()
                    ? null
                    : later.pollFirstEntry().getValue();
        } else if (later != null) {
            later.remove(request.firstSequence);
        }
    }

    /** A copy, in order. */
    List<Request> all() {
        var all = new ArrayList<Request>();
        if (first != null) {
            all.add(first);
        }
        if (later != null) {
            all.addAll(later.values());
        }
        return all;
    }

    /** The leader could not tell such a slice from a rival that can never be logged, and may have kept that instead. */
    boolean mayHaveLostToARival() {
        return first().firstSequence < outOfLineUpTo;
    }

    void restartTimer(long now) {
        since = now;
        relayedAt = now;
        wasHeldBack = false;
        wasStuck = false;
        wasAheadOfItsLeader = false;
        isLeaderReminded = false;
        resentAt = Clock.NEVER;
        shownAt = Clock.NEVER;
    }
}
