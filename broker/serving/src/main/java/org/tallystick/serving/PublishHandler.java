package org.tallystick.serving;

import java.util.LinkedHashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.inspect.AuthenticSlice;
import org.tallystick.consensus.inspect.SliceVerdict;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.wire.QueryError;
import org.tallystick.ledger.wire.Refusal;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.ledger.wire.ToClient;

/** One connection's slices on their way to the replica, and the answers to those that the replica did not take. */
final class PublishHandler {
    static final int MAX_PUBLISHERS = 1024;
    /** So many take nothing from the {@link MemoryQuotas}, so that nobody can keep an ordinary app or a courier from publishing. */
    private static final int UNCHARGED_PUBLISHERS = 4;

    /**
     * A connection is dropped after more than this many forgeries, because each may cost a signature check, and
     * handshakes are paced. A slice that was turned away unchecked is none: it cost no check, and may well be honest.
     */
    static final int MAX_FORGERIES = 8;

    final AdmissionQueue admissionQueue;
    private final Session session;
    private final Shard shard;
    private final AppId app;

    /** In the order of their last use. */
    private final LinkedHashSet<PublisherId> publishers = new LinkedHashSet<>();

    /** The last of those, unless it is null. */
    private @Nullable PublisherId lastPublisher;

    private int forgeries;
    private boolean isPaused;
    private long pongDueMicros = Long.MIN_VALUE;

    PublishHandler(Session session, AppId app) {
        this.session = session;
        this.shard = session.shard;
        this.app = app;
        this.admissionQueue = shard.admission.newQueue(app);
    }

    void publish(List<Submission> submissions) {
        Refusal refusal = null;
        for (Submission submission : submissions) {
            // After a refusal the rest is not tried: it would leave a gap, or cost a signature check for each forgery.
            if (refusal == null) {
                refusal = submit(submission);
            }
            if (refusal != null) {
                refuse(submission.header(), refusal);
                refusal = refusal == Refusal.NOT_AUTHENTIC ? Refusal.BUSY : refusal;
            }
        }
        if (forgeries > MAX_FORGERIES) {
            session.drop("the client keeps sending slices that are not authentic");
        } else if (!isPaused && shard.admission.isBackedUp(admissionQueue)) {
            setPaused(true);
        }
    }

    private void setPaused(boolean pauses) {
        isPaused = pauses;
        session.setPaused(pauses);
        if (pauses) {
            // A long queue may drain in a moment, and only a few connections can have one.
            shard.thread.schedule(
                    shard.admission.isLong(admissionQueue) ? NodeDurations.TURN_MICROS : NodeDurations.QUIET_MICROS,
                    this::whilePaused);
        }
    }

    /** A connection that is not being read would get no answer to its pings, so it is answered unasked. */
    private void whilePaused() {
        if (!session.isClosed()) {
            setPaused(shard.admission.isBackedUp(admissionQueue));
            shard.readClock();
            if (session.isWritable() && shard.nowMicros >= pongDueMicros) {
                pongDueMicros = shard.nowMicros + NodeDurations.QUIET_MICROS;
                session.send(new ToClient.Pong(0));
                shard.settle();
            }
        }
    }

    private @Nullable Refusal submit(Submission submission) {
        PublisherId publisher = submission.slice().publisher();
        boolean isKnown = publisher.equals(lastPublisher) || publishers.contains(publisher);
        if (!isKnown && !publisher.app().equals(app)) {
            return Refusal.NOT_AUTHENTIC;
        }
        if (session.isRevoked()) {
            return Refusal.FORBIDDEN;
        }
        if (shard.standing != Standing.CURRENT) {
            return Refusal.UNAVAILABLE;
        }
        if (!isKnown) {
            makeRoomFor(publisher);
            shard.acknowledgements.add(publisher, session);
        }
        if (!publisher.equals(lastPublisher)) {
            publishers.addLast(publisher);
        }
        lastPublisher = publisher;
        SliceVerdict sliceVerdict = shard.inspector.inspect(
                submission, shard.heights.checksSignatures(submission.slice().partition()));
        if (sliceVerdict instanceof AuthenticSlice slice) {
            return shard.admission.offer(admissionQueue, slice) ? null : Refusal.BUSY;
        }
        if (sliceVerdict == SliceVerdict.Declined.UNCHECKED) {
            return Refusal.BUSY;
        }
        forgeries++;
        return Refusal.NOT_AUTHENTIC;
    }

    /**
     * Publishers renew their IDs, so a connection that lasts would otherwise fill up with expired ones. An ID goes when it expires
     * a whole life before the new one, or when there is no room and it was used the longest ago. Its next slice or resend brings it back.
     */
    private void makeRoomFor(PublisherId newId) {
        long overByMillis = newId.expiresAtMillis() - Limits.MAX_PUBLISHER_ID_LIFE_MILLIS;
        publishers.stream()
                .filter(id -> id.isExpiredAt(overByMillis))
                // The new ID may be for one partition that is dated far ahead, while the usual one is still in use.
                .filter(id -> id.instance() == newId.instance() || id.isExpiredAt(shard.host.dateMillis()))
                .toList()
                .forEach(this::forget);
        if (publishers.size() < UNCHARGED_PUBLISHERS
                || (publishers.size() < MAX_PUBLISHERS && session.quota.tryTake(MemoryQuotas.PUBLISHER_ID_BYTES))) {
            return;
        }
        // The new one takes over its part of the share.
        shard.acknowledgements.remove(publishers.removeFirst(), session);
    }

    private void forget(PublisherId publisher) {
        if (publishers.size() > UNCHARGED_PUBLISHERS) {
            session.quota.release(MemoryQuotas.PUBLISHER_ID_BYTES);
        }
        publishers.remove(publisher);
        lastPublisher = null;
        shard.acknowledgements.remove(publisher, session);
    }

    /**
     * P4: the client gets the slice that holds the sequence number, and with it the original offset. The publisher's
     * latest slice follows, to prove how far the log has come and which session owns it.
     */
    void onPassed(SliceHeader slice) {
        long likelyHeight = shard.acknowledgements.recent.heightOf(slice);
        session.reads.lookUp(
                slice.partition(),
                (log, _) -> log.whatPassed(slice, likelyHeight),
                found -> {
                    if (found.isEmpty()) {
                        refuse(slice, Refusal.UNAVAILABLE);
                    } else {
                        shard.servingCounters.resendsAnswered.increment();
                        found.forEach(proof -> show(slice, proof));
                    }
                },
                error -> refuse(slice, error == QueryError.BUSY ? Refusal.BUSY : Refusal.UNAVAILABLE));
    }

    void onRefused(SliceHeader slice, Refusal reason) {
        refuse(slice, reason);
        if (reason == Refusal.SEQUENCE_GAP) {
            session.reads.lookUp(
                    slice.partition(),
                    (log, _) -> log.latestOf(slice.partition(), slice.publisher()),
                    latest -> latest.ifPresent(proof -> show(slice, proof)),
                    _ -> {});
        } else if (reason == Refusal.ID_EXPIRED) {
            // It may have been logged in time. With its row gone, only the stored log still knows.
            session.reads.lookUp(
                    slice.partition(),
                    (log, _) -> log.whatPassed(slice, RecentSlices.UNKNOWN),
                    found -> found.forEach(proof -> show(slice, proof)),
                    _ -> {});
        }
    }

    private void show(SliceHeader slice, ToClient proof) {
        if (session.mayBeShown(proof, slice.partition())) {
            session.send(proof);
        } else {
            refuse(slice, Refusal.FORBIDDEN);
        }
    }

    private void refuse(SliceHeader slice, Refusal reason) {
        shard.servingCounters.slicesRefused.increment();
        session.send(ToClient.Refused.of(slice, reason));
    }

    /** A copy that still waits here would take credits, and then a read of the log to answer. */
    void onLogged(Slice slice) {
        if (shard.admission.isAwaited()) {
            shard.admission.drop(admissionQueue, slice.digest());
        }
    }

    /** P5: a node without a quorum takes no publishes. */
    void refuseWaiting() {
        shard.admission.dropWaiting(admissionQueue).forEach(slice -> refuse(slice, Refusal.UNAVAILABLE));
    }

    void close() {
        shard.admission.dropWaiting(admissionQueue);
        List.copyOf(publishers).forEach(this::forget);
    }
}
