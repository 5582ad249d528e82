package org.tallystick.serving;

import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.wire.Problem;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** The conversation with one client. Use it only on its shard's thread. */
public final class Session {
    /** What a client may leave unread beyond its link's own queue. Deliveries wait instead, so these are answers. */
    static final int MAX_UNREAD_BYTES = 16 * Limits.MIB;

    final Shard shard;
    final SessionReads reads;
    final Publishing publishing;
    final Subscriptions subscriptions;
    private final Queries queries;
    private final ClientLink link;
    private long unreadBytes;
    private boolean isOverrun;
    private boolean isUnsettled;
    private boolean isClosed;

    Session(Shard shard, AppId app, ClientLink link) {
        this.shard = shard;
        this.link = link;
        this.reads = new SessionReads(this);
        this.publishing = new Publishing(this, app);
        this.subscriptions = new Subscriptions(this);
        this.queries = new Queries(this);
    }

    public void onRequest(ToNode request) {
        if (isClosed) {
            return;
        }
        switch (request) {
            case ToNode.Publish publish -> publishing.publish(publish.submissions());
            case ToNode.Subscribe subscribe -> subscriptions.subscribe(subscribe);
            case ToNode.Unsubscribe unsubscribe -> unsubscribe.partitions().forEach(subscriptions::unsubscribe);
            case ToNode.Credit credit -> subscriptions.addCredit(credit.bytes());
            case ToNode.SequenceQuery query -> queries.answer(query);
            case ToNode.Locate query -> queries.answer(query);
            case ToNode.LocateTime query -> queries.answer(query);
            case ToNode.CheckpointQuery query -> queries.answer(query);
            case ToNode.Fetch query -> queries.answer(query);
            case ToNode.HeadQuery query -> queries.answer(query);
            case ToNode.HeadProofQuery query -> queries.answer(query);
            case ToNode.StatusQuery query -> queries.answer(query);
            case ToNode.Ping ping -> send(new ToClient.Pong(ping.id()));
        }
        shard.settle();
    }

    /** The link's queue has drained. */
    public void onWritable() {
        if (!isClosed && link.isWritable()) {
            clearUnread();
            reads.resume();
            subscriptions.catchUp();
            shard.settle();
        }
    }

    /** The connection has ended, for whatever reason. It may be called more than once. */
    public void onClosed() {
        if (!isClosed) {
            isClosed = true;
            clearUnread();
            reads.close();
            publishing.close();
            subscriptions.close();
            shard.forget(this);
        }
    }

    void send(ToClient message) {
        send(new Reply(message));
    }

    void send(Reply reply) {
        if (isClosed || isOverrun) {
            return;
        }
        settleLater();
        if (!link.isWritable()) {
            // The shard's bound spares a client that has only just fallen behind: others have filled it.
            isOverrun = unreadBytes > MAX_UNREAD_BYTES
                    || (shard.unreadBytes > Shard.MAX_UNREAD_BYTES && unreadBytes > 64 * Limits.KIB);
            if (isOverrun) {
                return;
            }
            // A queued frame costs memory beyond its bytes, which matters for tiny ones.
            int cost = reply.bytes().length + 128;
            unreadBytes += cost;
            shard.unreadBytes += cost;
        }
        link.send(reply);
    }

    boolean isWritable() {
        return !isClosed && !isOverrun && link.isWritable();
    }

    /** Why this node can say nothing about the partition, or null if it can. */
    @Nullable
    Problem problemWith(int partition) {
        if (!shard.mayAnswer()) {
            return Problem.UNAVAILABLE;
        }
        return shard.heights.isHosted(partition) ? null : Problem.UNKNOWN_PARTITION;
    }

    void settleLater() {
        if (!isUnsettled) {
            isUnsettled = true;
            shard.settleLater(this);
        }
    }

    void settle() {
        subscriptions.catchUp();
        isUnsettled = false;
        if (isOverrun) {
            drop("the client has stopped reading its answers");
        } else if (!isClosed) {
            link.flush();
        }
    }

    void drop(String reason) {
        if (!isClosed) {
            shard.counters.clientsDropped.increment();
            onClosed();
            link.close(reason);
        }
    }

    private void clearUnread() {
        shard.unreadBytes -= unreadBytes;
        unreadBytes = 0;
    }
}
