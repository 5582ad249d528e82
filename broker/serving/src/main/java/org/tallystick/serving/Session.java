package org.tallystick.serving;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Revocations;
import org.tallystick.ledger.governance.Right;
import org.tallystick.ledger.log.FormatLevel;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.proof.SliceProof;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.wire.ProofFrame;
import org.tallystick.ledger.wire.QueryError;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/**
 * One client's connection. It is unrelated to the session number in a slice's header. Use it only on its shard's
 * thread.
 */
public final class Session {
    private static final int FRAME_OVERHEAD_BYTES = 128;
    /** A larger frame would save little more, and the client could not begin on it as soon. */
    private static final int MAX_GATHERED_BYTES = 32 * Limits.KIB;

    /** About what an acknowledgement takes besides its records' hashes. */
    private static final int PROOF_BYTES = 1536;

    private static final long EXPIRY_STEP_MILLIS = 1000;

    final Shard shard;
    final AppId app;
    final MemoryQuotas.Account quota;
    final SessionReads reads;
    final PublishHandler publishHandler;
    final Subscriptions subscriptions;
    final boolean readsSlimFrames;
    final boolean knowsOfSteppingDown;
    /** For {@link WriteCoalescer}: whether the session is in its queue, since when, and when it last wrote what had gathered. */
    boolean awaitsWrite;

    long awaitsWriteSinceMicros;
    long writtenAtMicros = Long.MIN_VALUE / 2;
    private List<ToClient> gathered = List.of();
    private @Nullable Runnable afterGathered;
    private int gatheredBytes;
    private boolean hasGatheredAcknowledgement;
    private final QueryHandler queryHandler;
    final String member;
    private long revokedAtHeight;
    private boolean isExpired;
    private final ClientLink link;
    private boolean isOverrun;
    private boolean isUnsettled;
    private boolean isClosed;

    Session(Shard shard, AppId app, ClientLink link) {
        this.shard = shard;
        this.app = app;
        this.member = shard.permissions.memberOf(app);
        this.revokedAtHeight = shard.permissions.revokedAt(member, app);
        this.link = link;
        this.readsSlimFrames = link.level() >= FormatLevel.FOURTH;
        this.knowsOfSteppingDown = link.level() >= FormatLevel.FIFTH;
        this.quota = shard.memoryQuotas.accountOf(app);
        this.reads = new SessionReads(this);
        this.publishHandler = new PublishHandler(this, app);
        this.subscriptions = new Subscriptions(this);
        this.queryHandler = new QueryHandler(this);
        if (app.isGuest()) {
            isExpired = app.hasExpiredBy(shard.host.dateMillis());
            awaitExpiry();
        }
    }

    /** In short steps, since the date may leap, and a timer keeps a closed session in memory. */
    private void awaitExpiry() {
        long leftMillis = Math.clamp(app.guestUntilMillis() - shard.host.dateMillis(), 1, EXPIRY_STEP_MILLIS);
        shard.thread.schedule(leftMillis * 1000, () -> {
            if (!isClosed && !isRevoked() && app.hasExpiredBy(shard.host.dateMillis())) {
                isExpired = true;
                subscriptions.endForbidden();
                link.onRevoked();
                shard.settle();
            } else if (!isClosed && !isRevoked()) {
                awaitExpiry();
            }
        });
    }

    public void onRequest(ToNode request) {
        if (isClosed) {
            return;
        }
        switch (request) {
            case ToNode.Publish publish -> publishHandler.publish(publish.submissions());
            case ToNode.Subscribe subscribe -> subscriptions.subscribe(subscribe);
            case ToNode.Unsubscribe unsubscribe -> unsubscribe.partitions().forEach(subscriptions::unsubscribe);
            case ToNode.Credit credit -> subscriptions.addCredit(credit.bytes());
            case ToNode.SequenceQuery query -> queryHandler.answer(query);
            case ToNode.FinalSequenceQuery query -> queryHandler.answer(query);
            case ToNode.Locate query -> queryHandler.answer(query);
            case ToNode.LocateTime query -> queryHandler.answer(query);
            case ToNode.CheckpointQuery query -> queryHandler.answer(query);
            case ToNode.Fetch query -> queryHandler.answer(query);
            case ToNode.HeadQuery query -> queryHandler.answer(query);
            case ToNode.OwedHeadQuery query -> queryHandler.answer(query);
            case ToNode.Watch watch -> queryHandler.answer(watch);
            case ToNode.HeadProofQuery query -> queryHandler.answer(query);
            case ToNode.StatusQuery query -> queryHandler.answer(query);
            case ToNode.RecoveryQuery query -> queryHandler.answer(query);
            case ToNode.PlacementQuery query -> queryHandler.answer(query);
            case ToNode.GrowthQuery query -> queryHandler.answer(query);
            case ToNode.StandingsQuery query -> queryHandler.answer(query);
            case ToNode.EndsQuery query -> queryHandler.answer(query);
            case ToNode.ExcerptQuery query -> queryHandler.answer(query);
            case ToNode.KeyRequest query -> queryHandler.answer(query);
            case ToNode.Accuse accusation -> queryHandler.answer(accusation);
            case ToNode.StandBy standBy -> {
                publishHandler.close();
                subscriptions.close();
                shard.standbys.add(this, standBy.member());
            }
            case ToNode.Ping ping -> send(new ToClient.Pong(ping.id()));
            case ToNode.ClockQuery query ->
                send(new ToClient.ClockReading(query.id(), Math.max(0, shard.host.dateMillis())));
        }
        shard.settle();
    }

    /** The link's queue has drained. */
    public void onWritable() {
        if (!isClosed && link.isWritable()) {
            shard.unread.clear(this);
            reads.resume();
            subscriptions.catchUp();
            shard.settle();
        }
    }

    /** The connection has ended, for whatever reason. It may be called more than once. */
    public void onClosed() {
        if (!isClosed) {
            isClosed = true;
            shard.unread.clear(this);
            reads.close();
            publishHandler.close();
            subscriptions.close();
            shard.forget(this);
        }
    }

    void send(ToClient message) {
        send(new Reply(message));
    }

    void send(Reply reply) {
        sendGathered();
        write(reply);
    }

    /** Like {@link #send}, but a small one may wait for others, as {@link WriteCoalescer} decides. Only within a turn. */
    void sendSoon(Reply delivery) {
        ToClient message = delivery.messages().getFirst();
        if (delivery.isWorthSharing() || !ProofFrame.canHold(message)) {
            send(delivery);
        } else {
            gather(message, delivery.sizeBytes());
            shard.writeCoalescer.add(this);
        }
    }

    /** It leaves when the shard settles, with all else that the turn has for this client. */
    void acknowledge(Slice slice, ToClient.Logged logged) {
        publishHandler.onLogged(slice);
        if (ProofFrame.canHold(logged)) {
            gather(logged, PROOF_BYTES + Digest.BYTES * logged.recordHashes().size());
            hasGatheredAcknowledgement = true;
            settleLater();
        } else {
            send(logged);
        }
    }

    private void gather(ToClient message, int bytes) {
        if (gatheredBytes + bytes > MAX_GATHERED_BYTES) {
            sendGathered();
        }
        if (gatheredBytes == 0) {
            gathered = new ArrayList<>();
        }
        gathered.add(message);
        gatheredBytes += bytes;
    }

    void sendGathered() {
        if (gatheredBytes > 0) {
            var frame = new Reply(new ProofFrame(gathered));
            gathered = List.of();
            gatheredBytes = 0;
            hasGatheredAcknowledgement = false;
            write(frame);
            if (afterGathered != null) {
                afterGathered.run();
                afterGathered = null;
            }
        }
    }

    /** Runs the task once all that {@link #sendSoon} was given has been sent. It is for samples, so a later task replaces it. */
    void afterGathered(Runnable task) {
        if (gatheredBytes > 0) {
            afterGathered = task;
        } else {
            task.run();
        }
    }

    private void write(Reply reply) {
        if (isClosed || isOverrun) {
            return;
        }
        settleLater();
        link.send(reply);
        if (!link.isWritable()) {
            // A queued frame costs memory beyond its bytes, which matters for tiny ones.
            shard.unread.add(this, reply.sizeBytes() + FRAME_OVERHEAD_BYTES);
        }
    }

    /** The client holds up too much memory. It is sent no more, and dropped when the shard settles. */
    void overrun() {
        isOverrun = true;
        settleLater();
    }

    void setPaused(boolean pauses) {
        link.setPaused(pauses);
    }

    boolean isClosed() {
        return isClosed;
    }

    boolean isWritable() {
        return !isClosed && !isOverrun && link.isWritable();
    }

    /** Why this node can say nothing about the partition, or null if it can. */
    @Nullable
    QueryError errorFor(int partition) {
        if (!shard.mayAnswer()) {
            return QueryError.UNAVAILABLE;
        }
        return shard.heights.isHosted(partition) ? null : QueryError.UNKNOWN_PARTITION;
    }

    /**
     * Like {@link #errorFor}, for what only the topic's readers may learn. A header's hashes can give a message away
     * too.
     */
    @Nullable
    QueryError errorForReading(int partition) {
        QueryError error = errorFor(partition);
        if (error != null) {
            return error;
        } else if (!mayRead(partition)) {
            return QueryError.FORBIDDEN;
        }
        return shard.lostPartitions.contains(partition) ? QueryError.UNAVAILABLE : null;
    }

    /** The governance log names every topic, app and proposal, so a guest gets a {@link GuestExcerpt} in its place. */
    boolean mayRead(int partition) {
        return partition == Catalog.GOVERNANCE_PARTITION
                ? !app.isGuest()
                : !isRevoked() && shard.permissions.has(Right.READ, member, app, partition);
    }

    /** A guest is answered about any topic without one of these rights as if there were none of that name. */
    boolean mayKnowOf(String topic, Right... rights) {
        long height = shard.permissions.state().height();
        return !app.isGuest()
                || shard.placements.historyOf(topic).stream()
                        .anyMatch(history -> Stream.of(rights)
                                .anyMatch(right ->
                                        shard.permissions.guests().allows(member, app.name(), history, right, height)));
    }

    boolean mayPublish(int partition) {
        return !isRevoked() && shard.permissions.has(Right.PUBLISH, member, app, partition);
    }

    /**
     * The proof of a trimmed slice holds the latest checkpoint, with which a former publisher could follow the topic for ever. And the
     * row of an app-wide ID goes with the seat, so a slice under the app's own ID may be a former member's.
     */
    boolean mayBeShown(ToClient answer, int partition) {
        SliceProof slice = answer instanceof ToClient.Logged logged
                ? logged.proof()
                : answer instanceof ToClient.Latest latest ? latest.proof() : null;
        if (slice != null) {
            return mayRead(partition)
                    || (shard.permissions.isPublishedBy(member, slice) && (!app.isGuest() || mayPublish(partition)))
                    || slice.header().publisher().app().equals(app);
        }
        boolean holdsCheckpoint = answer instanceof ToClient.SliceTrimmed
                || (answer instanceof ToClient.Latest latest && latest.expired() != null);
        return !holdsCheckpoint || mayRead(partition) || mayPublish(partition);
    }

    /** A revoked app gets the log as far as its revocation, so that it has proof. */
    boolean mayReadGovernanceAfter(long height) {
        return height < revokedAtHeight;
    }

    /** An expired guest counts as revoked. */
    public boolean isRevoked() {
        return isExpired || revokedAtHeight != Revocations.NEVER;
    }

    boolean isExpired() {
        return isExpired;
    }

    void onRightsRevised() {
        boolean wasRevoked = isRevoked();
        revokedAtHeight = shard.permissions.revokedAt(member, app);
        subscriptions.endForbidden();
        if (isRevoked() && !wasRevoked) {
            link.onRevoked();
        }
    }

    void settleLater() {
        if (!isUnsettled) {
            isUnsettled = true;
            shard.settleLater(this);
        }
    }

    void settle() {
        subscriptions.catchUp();
        if (hasGatheredAcknowledgement) {
            sendGathered();
        }
        isUnsettled = false;
        if (isOverrun) {
            drop("the client has stopped reading, and the node needs the memory");
        } else if (!isClosed) {
            link.flush();
        }
    }

    void drop(String reason) {
        if (!isClosed) {
            shard.servingCounters.clientsDropped.increment();
            onClosed();
            link.close(reason);
        }
    }
}
