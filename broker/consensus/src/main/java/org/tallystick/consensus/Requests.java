package org.tallystick.consensus;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import org.tallystick.consensus.durable.SequenceState;
import org.tallystick.consensus.inspect.AuthenticSlice;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.wire.Refusal;

/** Keeps publishers' slices from their arrival until their certificate, and gets them to the leader. */
final class Requests {
    private static final long MAX_EARLY_BYTES = 8L * Limits.MIB;

    /** How long a slice from a peer waits under one leader before this replica shows it to all, as an honest home would have by then. */
    private static final long SHOW_TO_ALL_MICROS = 3_000_000;

    private final Context context;
    private final Partitions partitions;
    private final LeaderTimeout leaderTimeout;
    private final RelaySender relaySender;
    private final RequestMemory requestMemory;
    private final RelayWindows gates;

    /** Relayed slices for partitions that this replica may be about to hear of. */
    private final ArrayDeque<PublisherQueue.Request> early = new ArrayDeque<>();

    private long earlyBytes;

    Requests(Context context, Partitions partitions, LeaderTimeout leaderTimeout, RelaySender relaySender) {
        this.context = context;
        this.partitions = partitions;
        this.leaderTimeout = leaderTimeout;
        this.relaySender = relaySender;
        this.gates = new RelayWindows(context);
        this.requestMemory = new RequestMemory(context.seat);
    }

    /** Takes an authentic slice from a peer, or from a local client if the origin is this member. */
    void add(AuthenticSlice slice, int origin) {
        add(new PublisherQueue.Request(slice, origin));
    }

    private void add(PublisherQueue.Request request) {
        SliceHeader header = request.header();
        Partition partition = partitions.get(header.partition());
        if (partition == null) {
            keepEarly(request);
        } else if (partition.chain.certifiedSequence(header.publisher()).hasPassed(header)) {
            if (isLocal(request)) {
                context.effects.passed(header);
            }
        } else if (!header.publisher().isValidAt(context.wallMillis)) {
            refuse(request, Refusal.ID_EXPIRED);
        } else if (isLocal(request) && !context.diskSpace.takesSlicesFor(partition.id)) {
            refuse(request, Refusal.DISK_FULL);
        } else if (isLocal(request) ? context.diskShares.isFullFor(header) : !context.diskShares.mayPropose(header)) {
            refuse(request, Refusal.OVER_DISK_SHARE);
        } else if (!isAllowed(partition, request) || isVoid(request)) {
            refuse(request, Refusal.FORBIDDEN);
        } else if (isFull(partition, request)) {
            // Were it kept waiting, it might be logged after its publisher had been told that it was refused.
            refuse(request, Refusal.OVER_QUOTA);
        } else if (!isCheckedEnough(partition, request)
                || request.slice().isIssuedAfter(context.epochs.at(partitions.governanceHeightToPropose()))
                || !partitions.publishRights.allows(
                        partition, request.submission().slice(), partitions.governanceHeightToPropose())) {
            refuse(request, Refusal.BUSY);
        } else {
            queue(partition, request);
        }
    }

    /** An honest sender fails this only if the inspector had not yet heard of the topic, or of the member's malice. */
    private boolean isCheckedEnough(Partition partition, PublisherQueue.Request request) {
        if (partition.checksSignatures) {
            return request.submission().authenticator().tags().length == 0;
        }
        return !request.slice().restsOnSuspectTag();
    }

    private void queue(Partition partition, PublisherQueue.Request request) {
        SliceHeader header = request.header();
        PublisherQueue publisherQueue = partition.backlogs.get(header.publisher());
        PublisherQueue.Request rival =
                publisherQueue == null ? null : publisherQueue.byFirstSequence.get(header.firstSequence());
        if (rival != null && !replaces(request, rival)) {
            return;
        }
        if (!(isLocal(request)
                ? partitions.rateQuotas.admitsFromClient(header)
                : partitions.rateQuotas.admitsFor(partition.leader(), header))) {
            refuse(request, Refusal.THROTTLED);
            return;
        }
        boolean isNext = isNext(partition, request);
        if (!requestMemory.hasRoom(request, isNext)) {
            refuse(request, Refusal.BUSY);
            return;
        }
        if (!gates.tryTakeUp(request, partition.leader() == context.self(), isNext)) {
            return;
        }
        if (isLocal(request)) {
            partitions.rateQuotas.onTaken(request.submission().slice());
        }
        if (publisherQueue == null) {
            publisherQueue = new PublisherQueue();
            publisherQueue.restartTimer(context.now);
            partition.backlogs.put(header.publisher(), publisherQueue);
        } else if (rival != null) {
            release(rival);
        } else if (isNext) {
            publisherQueue.restartTimer(context.now);
        }
        publisherQueue.wasHeldBack |= !isNext && publisherQueue.byFirstSequence.isEmpty();
        publisherQueue.byFirstSequence.put(header.firstSequence(), request);
        requestMemory.take(request);
        partition.drainedAt = -1;
        // What is passed on counts against this node at the leader, so a peer's slice goes only if it can be logged.
        if (request.origin() != partition.leader() && (isNext || isLocal(request))) {
            relaySender.send(partition.leader(), request.submission());
        }
        partition.markChanged();
    }

    /** Of two slices for one sequence number only one can be logged, and its proof answers both. */
    private boolean replaces(PublisherQueue.Request request, PublisherQueue.Request rival) {
        int bySession = Long.compare(request.header().session(), rival.header().session());
        if (bySession != 0) {
            return bySession > 0;
        }
        boolean isSame =
                rival.slice().learnFrom(request.slice()) && request.slice().learnFrom(rival.slice());
        if (isLocal(request) != isLocal(rival)) {
            return isLocal(request);
        }
        return !isSame && request.isSigned() && !rival.isSigned();
    }

    private void keepEarly(PublisherQueue.Request request) {
        if (isLocal(request)) {
            refuse(request, Refusal.UNKNOWN_PARTITION);
            return;
        }
        early.add(request);
        earlyBytes += request.submission().sizeBytes();
        while (earlyBytes > MAX_EARLY_BYTES) {
            earlyBytes -= early.removeFirst().submission().sizeBytes();
        }
    }

    void retryEarly() {
        List<PublisherQueue.Request> again = List.copyOf(early);
        early.clear();
        earlyBytes = 0;
        again.forEach(this::add);
    }

    /**
     * Drops the slices of that member's apps whose signatures are unchecked. The good ones are sent again, and checked then.
     * Returns true if any slice of that member's was waiting.
     */
    boolean dropUnsigned(Partition partition, int issuer) {
        boolean hadSlices = false;
        for (Iterator<PublisherQueue> backlogs = partition.backlogs.values().iterator(); backlogs.hasNext(); ) {
            PublisherQueue publisherQueue = backlogs.next();
            if (publisherQueue.first().issuer() != issuer) {
                continue;
            }
            hadSlices = true;
            for (PublisherQueue.Request request : List.copyOf(publisherQueue.byFirstSequence.values())) {
                if (!request.isSigned()) {
                    publisherQueue.byFirstSequence.remove(request.header().firstSequence());
                    release(request);
                    refuse(request, Refusal.BUSY);
                }
            }
            if (publisherQueue.byFirstSequence.isEmpty()) {
                backlogs.remove();
            }
        }
        return hadSlices;
    }

    /** Drops the slices whose credentials a change of the roster has voided. Returns true if there were any. */
    boolean dropVoid(Partition partition) {
        return drop(partition, this::isVoid, Refusal.FORBIDDEN);
    }

    /**
     * A slice may have been waiting since before its app ran into debt. Followers would refuse any batch that holds it.
     */
    void dropIndebted(Partition partition) {
        if (partitions.rateQuotas.mayRefusePeers()) {
            Sequences sequences = partition.chain.sequences();
            drop(
                    partition,
                    request -> !partitions.rateQuotas.admitsFor(partition.leader(), request.header())
                            && !sequences.atTip(request.header().publisher()).hasPassed(request.header()),
                    Refusal.THROTTLED);
        }
    }

    /** A slice may have been waiting since before its member's share was full. Its home sends it again, and that wakes the leader. */
    void dropOverDiskShare(Partition partition) {
        if (context.diskShares.isAnyFull()) {
            drop(partition, request -> !context.diskShares.mayPropose(request.header()), Refusal.OVER_DISK_SHARE);
        }
    }

    private boolean drop(Partition partition, Predicate<PublisherQueue.Request> isUnwanted, Refusal reason) {
        boolean hadAny = false;
        for (Iterator<PublisherQueue> backlogs = partition.backlogs.values().iterator(); backlogs.hasNext(); ) {
            PublisherQueue publisherQueue = backlogs.next();
            for (PublisherQueue.Request request : List.copyOf(publisherQueue.byFirstSequence.values())) {
                if (isUnwanted.test(request)) {
                    hadAny = true;
                    publisherQueue.byFirstSequence.remove(request.header().firstSequence());
                    release(request);
                    refuse(request, reason);
                }
            }
            if (publisherQueue.byFirstSequence.isEmpty()) {
                backlogs.remove();
                partition.markChanged();
            }
        }
        return hadAny;
    }

    private boolean isVoid(PublisherQueue.Request request) {
        return request.slice().isVoidIn(context.epochs.roster().epoch());
    }

    /** Drops what may no longer be logged, so that no leader is timed for it. */
    void dropForbidden() {
        for (Partition partition : partitions.all()) {
            drop(partition, request -> !isAllowed(partition, request), Refusal.FORBIDDEN);
        }
    }

    private boolean isAllowed(Partition partition, PublisherQueue.Request request) {
        return partitions.publishRights.allowsNow(
                partition, request.submission().slice());
    }

    boolean isOverItsRate(Partition partition, PublisherQueue publisherQueue) {
        return partitions.rateQuotas.excuses(
                partition.leader(), publisherQueue.first().header());
    }

    void onCertified(Partition partition, List<Batch> batches) {
        for (int i = 0; i < batches.size() && !partition.backlogs.isEmpty(); i++) {
            for (Slice slice : batches.get(i).slices()) {
                PublisherQueue publisherQueue =
                        partition.backlogs.get(slice.header().publisher());
                if (publisherQueue != null) {
                    dropPassed(partition, publisherQueue, slice);
                }
            }
        }
    }

    /** After a jump to a trim point, any of the waiting slices may turn out to be logged. */
    void reconsider(Partition partition) {
        var waiting = new ArrayList<PublisherQueue.Request>();
        partition.backlogs.values().forEach(publisherQueue -> waiting.addAll(publisherQueue.byFirstSequence.values()));
        partition.backlogs.clear();
        waiting.forEach(this::release);
        waiting.forEach(this::add);
    }

    private void dropPassed(Partition partition, PublisherQueue publisherQueue, Slice logged) {
        SequenceState state = SequenceState.after(logged.header());
        // Any other slice may have been waiting for its publisher, who can make that as long as it likes.
        boolean wasAwaited =
                publisherQueue.first().submission().slice().digest().equals(logged.digest());
        boolean isTimedFromTheStart = wasAwaited && publisherQueue.isFresh && isLocal(publisherQueue.first());
        while (!publisherQueue.byFirstSequence.isEmpty()
                && state.hasPassed(publisherQueue.first().header())) {
            PublisherQueue.Request request =
                    publisherQueue.byFirstSequence.pollFirstEntry().getValue();
            release(request);
            if (isLocal(request) && !request.submission().slice().digest().equals(logged.digest())) {
                context.effects.passed(request.header());
            }
        }
        if (publisherQueue.byFirstSequence.isEmpty()) {
            partition.backlogs.remove(logged.header().publisher());
        }
        leaderTimeout.onCertified(partition, wasAwaited ? publisherQueue.since : context.now, isTimedFromTheStart);
        publisherQueue.isFresh = false;
        publisherQueue.restartTimer(context.now);
    }

    /** True if nothing but the leader keeps it out of the log. */
    boolean isNext(Partition partition, PublisherQueue.Request request) {
        PublisherId publisher = request.header().publisher();
        return partition.chain.certifiedSequence(publisher).isFollowedBy(request.header())
                && isValidForEveryLeader(publisher)
                && !isOverQuota(partition, request);
    }

    /**
     * An honest leader's clock may differ from this one, and a liar may have moved the chain's time ahead of that. Without this
     * margin an app could have honest leaders blamed, by sending slices that expire between two clocks.
     */
    private boolean isValidForEveryLeader(PublisherId publisher) {
        long marginMillis = 2 * context.tuning.clockToleranceMillis();
        return publisher.isValidAt(context.wallMillis - marginMillis)
                && publisher.isValidAt(context.wallMillis + marginMillis);
    }

    private boolean isFull(Partition partition, PublisherQueue.Request request) {
        return partition.chain.sequences().isFullFor(request.header(), partitions.governanceHeightToPropose());
    }

    /** The governance log's shares are judged by the slowest clock that an honest leader may have, so that none is blamed. */
    private boolean isOverQuota(Partition partition, PublisherQueue.Request request) {
        return isFull(partition, request)
                || !partitions
                        .governanceSharesFor(partition, context.wallMillis - context.tuning.clockToleranceMillis())
                        .test(request.submission().slice());
    }

    /**
     * The age of the oldest slice that is next in line. While a quorum of honest members is well, no liar can keep such a slice
     * waiting (P6), so this shows whether batches are being certified. A slice that waits for its own publisher shows nothing.
     */
    long longestWaitMicros() {
        long longest = 0;
        for (Partition partition : partitions.all()) {
            for (PublisherQueue publisherQueue : partition.backlogs.values()) {
                if (context.since(publisherQueue.since) > longest && isNext(partition, publisherQueue.first())) {
                    longest = context.since(publisherQueue.since);
                }
            }
        }
        return longest;
    }

    void sendToNewLeader(Partition partition) {
        for (PublisherQueue publisherQueue : partition.backlogs.values()) {
            publisherQueue.pushedAt = Context.NEVER;
            publisherQueue.resentAt = Context.NEVER;
            sendLocal(partition.leader(), publisherQueue);
        }
    }

    /** In case the relay was lost. */
    void resendToLeader(Partition partition, PublisherQueue publisherQueue) {
        publisherQueue.resentAt = context.now;
        sendLocal(partition.leader(), publisherQueue);
    }

    /**
     * A late slice goes to every replica, so that a leader that ignores it is seen by all to do so (P6). They check its
     * signature, unless the leader is down, which needs no witness. A replica that got it that way tells only the leader
     * at first. If the slice still waits, a liar may have shown it to this replica alone, whose lone complaint would never end.
     */
    void pushLate(Partition partition, PublisherQueue publisherQueue, boolean isLeaderDown) {
        publisherQueue.pushedAt = context.now;
        PublisherQueue.Request first = publisherQueue.first();
        if (!isLocal(first)) {
            relaySender.send(partition.leader(), first.submission());
        }
        if (isLocal(first)
                || partition.leader() == context.self()
                || (!first.isSigned() && !isLeaderDown)
                || context.since(Math.max(publisherQueue.since, partition.partitionTimes.leaderSince))
                        >= SHOW_TO_ALL_MICROS) {
            for (int member = 0; member < context.seat.size(); member++) {
                if (member != partition.leader()) {
                    relaySender.send(member, first.submission(), !isLeaderDown);
                }
            }
        }
    }

    private void sendLocal(int member, PublisherQueue publisherQueue) {
        for (PublisherQueue.Request request : publisherQueue.byFirstSequence.values()) {
            if (isLocal(request)) {
                relaySender.send(member, request.submission());
            }
        }
    }

    /** The caller removes the backlog from its partition. */
    void giveUp(Partition partition, PublisherQueue publisherQueue) {
        for (PublisherQueue.Request request : publisherQueue.byFirstSequence.values()) {
            release(request);
            refuse(request, reasonToGiveUp(partition, request));
        }
    }

    private Refusal reasonToGiveUp(Partition partition, PublisherQueue.Request request) {
        if (context.diskShares.isFullFor(request.header())) {
            return Refusal.OVER_DISK_SHARE;
        } else if (isOverQuota(partition, request)) {
            return Refusal.OVER_QUOTA;
        }
        return isValidForEveryLeader(request.header().publisher()) ? Refusal.SEQUENCE_GAP : Refusal.BUSY;
    }

    /** Call once a turn, after its certificates. */
    void takeUpWhatWaits() {
        gates.resume(this::add);
    }

    private void release(PublisherQueue.Request request) {
        requestMemory.release(request);
        gates.release(request);
    }

    private void refuse(PublisherQueue.Request request, Refusal reason) {
        if (isLocal(request)) {
            context.effects.refused(request.header(), reason);
        }
    }

    private boolean isLocal(PublisherQueue.Request request) {
        return request.origin() == context.self();
    }
}
