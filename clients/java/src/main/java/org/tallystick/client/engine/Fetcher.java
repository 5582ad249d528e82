package org.tallystick.client.engine;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.MemberChange.Reason;
import org.tallystick.client.model.Message;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.wire.PartitionHeight;
import org.tallystick.ledger.wire.QueryError;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** One subscriber's subscriptions in one group, kept up through every change of member. */
final class Fetcher implements RouteUser {
    /** Bounds what a member may have on its way, plus what waits for a paused application. */
    private static final int MIN_WINDOW_BYTES = 4 * Limits.MIB;

    /** The window doubles up to this while half of it is used within {@link #FAST_MICROS}, and halves otherwise. */
    private static final int MAX_WINDOW_BYTES = 16 * Limits.MIB;

    private static final long FAST_MICROS = 100 * Scheduler.MILLIS;

    /** A node still sends the few reads that it had begun when the credit ran out. */
    private static final int MAX_OVERDRAFTS = 8;

    private static final long RETRY_MICROS = 200 * Scheduler.MILLIS;

    /** A member may lag a moment behind the one that a new topic was learnt from. */
    private static final int REFUSALS_TOLERATED = 8;

    final Route route;

    private final ClientContext clientContext;
    private final SubscriberEngine subscriber;
    private final NavigableMap<Integer, Cursor> cursors = new TreeMap<>();

    /** The same again, for the look-up that each delivery needs. */
    private final Int2ObjectHashMap<Cursor> cursorIndex = new Int2ObjectHashMap<>();

    private final Set<Cursor> unsubscribed = new LinkedHashSet<>();
    private final Set<Cursor> refused = new LinkedHashSet<>();
    private final Map<Long, List<Cursor>> unconfirmed = new HashMap<>(2);
    private final Scheduler.DeferredTask subscribe;
    private final Scheduler.Alarm retry;
    private final WithholdingDetector watch;
    private final StripedReader stripedReader;
    private @Nullable Link link;
    private int windowBytes = MIN_WINDOW_BYTES;
    private long grantedAtMicros;
    private long receivedBytes;
    private long freeSinceMicros;

    Fetcher(ClientContext clientContext, Route route, SubscriberEngine subscriber) {
        this.clientContext = clientContext;
        this.route = route;
        this.subscriber = subscriber;
        this.subscribe = clientContext.scheduler.deferred(this::subscribe);
        this.retry = clientContext.scheduler.alarm(this::retry);
        this.watch = new WithholdingDetector(clientContext, this);
        this.stripedReader = new StripedReader(clientContext, this);
        route.add(this);
    }

    NavigableMap<Integer, Cursor> cursors() {
        return cursors;
    }

    long receivedBytes() {
        return receivedBytes;
    }

    /** Whether one member has been in use, and free to deliver, ever since. Only then does it answer for a delay. */
    boolean hasBeenFreeSince(long micros) {
        return link != null && link.equals(route.reader()) && !subscriber.isPaused() && freeSinceMicros <= micros;
    }

    boolean readsFrom(Link other) {
        return other.equals(link);
    }

    boolean holds(Cursor cursor) {
        return cursor.equals(cursorIndex.get(cursor.partition));
    }

    boolean isPaused() {
        return subscriber.isPaused();
    }

    /** Subscribes after the cursor's height. */
    void add(Cursor cursor) {
        cursors.put(cursor.partition, cursor);
        cursorIndex.put(cursor.partition, cursor);
        unsubscribed.add(cursor);
        subscribe.request();
        watch.start();
    }

    void remove(Cursor cursor) {
        if (cursors.remove(cursor.partition, cursor)) {
            cursorIndex.remove(cursor.partition);
            suspend(cursor);
            stripedReader.proceed();
        }
    }

    /** Ends the cursor's subscription, but keeps watching its partition. */
    void suspend(Cursor cursor) {
        if (link != null && cursor.subscriptionId != 0) {
            link.send(new ToNode.Unsubscribe(List.of(cursor.partition)));
        }
        forgetSubscription(cursor);
    }

    private static void forgetSubscription(Cursor cursor) {
        cursor.isSubscribed = false;
        cursor.subscriptionId = 0;
    }

    void onResumed() {
        freeSinceMicros = clientContext.now();
        subscribe.request();
        stripedReader.proceed();
    }

    private void subscribe() {
        route.wake();
        Link reader = route.reader();
        if (!Objects.equals(reader, link)) {
            moveTo(reader);
        }
        if (reader == null) {
            return;
        }
        var request = new ArrayList<Cursor>();
        for (Cursor cursor : unsubscribed) {
            if (holds(cursor) && !cursor.isLocated()) {
                new StartLocator(clientContext, reader, cursor).start();
            } else if (holds(cursor)) {
                request.add(cursor);
            }
        }
        unsubscribed.clear();
        for (int from = 0; from < request.size(); from += ToNode.MAX_ITEMS) {
            send(reader, request.subList(from, Math.min(request.size(), from + ToNode.MAX_ITEMS)));
        }
        grantCredit();
    }

    private void moveTo(@Nullable Link reader) {
        link = reader;
        freeSinceMicros = clientContext.now();
        unconfirmed.clear();
        refused.clear();
        stripedReader.end(0);
        for (Cursor cursor : cursors.values()) {
            forgetSubscription(cursor);
            cursor.refusals = 0;
            cursor.forgetClaim();
            unsubscribed.add(cursor);
        }
    }

    private void send(Link reader, List<Cursor> request) {
        long id = clientContext.nextId();
        request.forEach(cursor -> cursor.subscriptionId = id);
        unconfirmed.put(id, request);
        reader.send(new ToNode.Subscribe(
                id,
                request.stream()
                        .map(cursor -> new PartitionHeight(cursor.partition, cursor.height()))
                        .toList()));
    }

    void onRefused(Cursor cursor, ToClient answer) {
        QueryError queryError = answer instanceof ToClient.Failed failed ? failed.problem() : QueryError.UNAVAILABLE;
        forgetSubscription(cursor);
        if (queryError == QueryError.DAMAGED && clientContext.options.homeOnly()) {
            subscriber.stop(
                    cursor,
                    new ClientException(
                            Failure.BAD_DATA,
                            clientContext.roster.memberName(clientContext.home) + "'s copy of " + cursor.name
                                    + " is damaged at or"
                                    + " after offset " + cursor.nextOffset() + ". None of the damaged data was"
                                    + " accepted. Read from another member."));
            return;
        }
        if (queryError == QueryError.FORBIDDEN) {
            subscriber.stopIfForbidden(cursor);
        }
        if (queryError == QueryError.DAMAGED || ++cursor.refusals > REFUSALS_TOLERATED) {
            route.suspect(this, Reason.CANNOT_SERVE, "it cannot serve " + cursor.name + ": " + queryError);
        }
        refused.add(cursor);
        retry.setIn(clientContext.jittered(RETRY_MICROS));
    }

    private void retry() {
        unsubscribed.addAll(refused);
        refused.clear();
        subscribe.request();
    }

    private void grantCredit() {
        if (link != null && !subscriber.isPaused() && link.creditBytes <= windowBytes / 2) {
            boolean isFast = receivedBytes > 0 && clientContext.now() - grantedAtMicros < FAST_MICROS;
            windowBytes =
                    isFast ? Math.min(2 * windowBytes, MAX_WINDOW_BYTES) : Math.max(windowBytes / 2, MIN_WINDOW_BYTES);
            grantedAtMicros = clientContext.now();
            link.send(new ToNode.Credit((int) (windowBytes - link.creditBytes)));
            link.creditBytes = windowBytes;
        }
    }

    @Override
    public void onMessage(Link from, ToClient message) throws InvalidProofException {
        if (message instanceof ToClient.Deliver deliver) {
            if (deliver.range().partition() != Catalog.GOVERNANCE_PARTITION) {
                onRange(from, deliver.range());
            }
        } else if (message instanceof ToClient.Subscribed subscribed && from.equals(link)) {
            for (Cursor cursor : Objects.requireNonNullElse(unconfirmed.remove(subscribed.id()), List.<Cursor>of())) {
                cursor.isSubscribed |= cursor.subscriptionId == subscribed.id();
            }
        } else if (message instanceof ToClient.Failed failed && from.equals(link)) {
            Cursor cursor = cursorIndex.get(failed.partition());
            if (cursor != null && cursor.subscriptionId != 0 && cursor.subscriptionId == failed.id()) {
                onRefused(cursor, failed);
            }
        } else if (message instanceof ToClient.Trimmed trimmed && from.equals(link)) {
            Cursor cursor = cursorIndex.get(trimmed.proof().partition());
            if (cursor != null && cursor.isSubscribed && cursor.subscriptionId == trimmed.id()) {
                forgetSubscription(cursor);
                skip(cursor, trimmed.proof(), cursor.height());
                if (holds(cursor)) {
                    add(cursor);
                }
            }
        }
    }

    private void onRange(Link from, CertifiedRange range) throws InvalidProofException {
        from.overdrafts = from.creditBytes > 0 ? 0 : from.overdrafts + 1;
        InvalidProofException.check(from.overdrafts <= MAX_OVERDRAFTS, "it delivers more than it was asked for");
        int bytes = range.sizeBytes();
        from.creditBytes -= bytes;
        if (from.creditBytes <= windowBytes / 2) {
            subscribe.request();
        }
        Cursor cursor = cursorIndex.get(range.partition());
        if (!from.equals(link) || cursor == null || !cursor.isSubscribed) {
            return;
        }
        try {
            cursor.verify(range, from.member);
        } catch (ClientException diverged) {
            clientContext.forkReporter.investigate(route, range.first().height(), range);
            subscriber.stop(cursor, diverged);
            return;
        } catch (InvalidProofException e) {
            if (range.first().height() == cursor.height() + 1) {
                clientContext.forkReporter.investigate(route, cursor.height(), range);
            }
            throw e;
        }
        take(cursor, range, bytes, from.source());
        if (bytes >= StripedReader.TELLING_RANGE_BYTES) {
            stripedReader.consider(from, cursor, bytes / range.batches().size());
        }
    }

    /** Call only with a range whose certificate has been verified. */
    void take(Cursor cursor, CertifiedRange range, int bytes, Message.Source source) {
        try {
            MessageIterator wanted = cursor.advance(range.batches(), source);
            if (wanted != null) {
                subscriber.enqueue(cursor, wanted);
            }
            receivedBytes += bytes;
        } catch (ClientException diverged) {
            subscriber.stop(cursor, diverged);
        }
    }

    void skip(Cursor cursor, CertifiedCheckpoint proof, long askedAfter) throws InvalidProofException {
        try {
            cursor.skipTo(proof, askedAfter).ifPresent(gap -> subscriber.enqueue(cursor, gap));
        } catch (ClientException diverged) {
            subscriber.stop(cursor, diverged);
        }
    }

    @Override
    public boolean isWaiting() {
        return !cursors.isEmpty() && !subscriber.isPaused();
    }

    @Override
    public void onRouteChanged() {
        if (route.reader() == null) {
            moveTo(null);
        }
        subscribe.request();
    }

    @Override
    public void onBadData(ClientException error) {
        List.copyOf(cursors.values()).forEach(cursor -> subscriber.stop(cursor, error));
    }

    void close() {
        cursors.clear();
        cursorIndex.clear();
        stripedReader.end(0);
        unsubscribed.clear();
        refused.clear();
        route.remove(this);
    }
}
