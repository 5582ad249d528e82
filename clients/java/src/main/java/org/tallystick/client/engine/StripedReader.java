package org.tallystick.client.engine;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.Message;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/**
 * Reads one partition's long backlog in stripes, from every member that the subscriber has a link to. Each range carries
 * its own certificate, so it is checked as it arrives, and linked to the chain when its turn comes. On any trouble with the
 * member in use, the partition goes back to its subscription, which has the means to judge that member.
 */
final class StripedReader {
    /** A smaller backlog is read as fast by the subscription alone. */
    private static final long WORTHWHILE_BYTES = 64L * Limits.MIB;

    /** A member that sends ranges this large is probably working through a backlog. */
    static final int TELLING_RANGE_BYTES = 64 * Limits.KIB;

    private static final int STRIPE_BYTES = 2 * Limits.MIB;
    private static final int RANGE_BYTES = 512 * Limits.KIB;
    private static final int MAX_STRIPES = 8;
    private static final long PATIENCE_MICROS = Scheduler.SECONDS;
    private static final long LOOK_AGAIN_MICROS = Scheduler.SECONDS;
    private static final long COOL_OFF_MICROS = 30 * Scheduler.SECONDS;

    private record Fetched(CertifiedRange range, int bytes, Message.Source source) {}

    private static final class Stripe {
        final long untilHeight;
        final Deque<Fetched> fetched = new ArrayDeque<>();
        long afterHeight;

        @Nullable
        Request request;

        Stripe(long afterHeight, long untilHeight) {
            this.afterHeight = afterHeight;
            this.untilHeight = untilHeight;
        }
    }

    private record Request(Link link, long afterHeight, long atMicros) {}

    private final ClientContext clientContext;
    private final Fetcher fetcher;
    private final Scheduler.DeferredTask step;
    private final Scheduler.Alarm check;
    private final Deque<Stripe> stripes = new ArrayDeque<>(1);

    /** By member, how long its answers take. Slow and failing members get no more requests than they deserve. */
    private final long[] answerMicros;

    private @Nullable Cursor cursor;
    private long plannedHeight;
    private long claimedHeight;
    private long batchBytes;
    private long heldBytes;
    private long lookAtMicros = Long.MIN_VALUE;

    StripedReader(ClientContext clientContext, Fetcher fetcher) {
        this.clientContext = clientContext;
        this.fetcher = fetcher;
        this.step = clientContext.scheduler.deferred(this::step);
        this.check = clientContext.scheduler.alarm(this::check);
        this.answerMicros = new long[clientContext.roster.members().size()];
    }

    /** Call with each large range that a subscription delivers. A false claim of a backlog only ends in an empty answer. */
    void consider(Link link, Cursor behind, long typicalBytes) {
        if (cursor != null || clientContext.now() < lookAtMicros) {
            return;
        }
        lookAtMicros = clientContext.now() + LOOK_AGAIN_MICROS;
        link.ask(id -> new ToNode.HeadQuery(id, List.of(behind.partition)), answer -> {
            if (answer instanceof ToClient.Heads heads && !heads.heights().isEmpty()) {
                long height = heads.heights().get(0).height();
                if (height - behind.height() > WORTHWHILE_BYTES / typicalBytes) {
                    begin(behind, height, typicalBytes);
                }
            }
        });
    }

    private void begin(Cursor behind, long height, long typicalBytes) {
        if (cursor == null && fetcher.holds(behind) && behind.isSubscribed) {
            fetcher.suspend(behind);
            cursor = behind;
            plannedHeight = behind.height();
            claimedHeight = height;
            batchBytes = typicalBytes;
            Arrays.fill(answerMicros, Scheduler.MILLIS);
            proceed();
        }
    }

    void proceed() {
        if (cursor != null) {
            step.request();
        }
    }

    /** Hands over one range at a time, so that the application can pause between them. */
    private void step() {
        Cursor reading = cursor;
        if (reading == null || fetcher.isPaused()) {
            return;
        }
        while (stripes.size() < MAX_STRIPES && plannedHeight < claimedHeight) {
            long untilHeight = Math.min(claimedHeight, plannedHeight + Math.max(1, STRIPE_BYTES / batchBytes));
            stripes.add(new Stripe(plannedHeight, untilHeight));
            plannedHeight = untilHeight;
        }
        Stripe first = stripes.peek();
        if (first == null || !fetcher.holds(reading)) {
            end(0);
            return;
        }
        for (Stripe stripe : stripes) {
            boolean hasRoom = stripe.equals(first) || heldBytes < (long) MAX_STRIPES * STRIPE_BYTES;
            if (stripe.request == null && stripe.afterHeight < stripe.untilHeight && hasRoom) {
                fetch(reading, stripe);
            }
        }
        Fetched next = first.fetched.poll();
        if (next != null) {
            heldBytes -= next.bytes;
            fetcher.take(reading, next.range, next.bytes, next.source);
            step.request();
        } else if (first.afterHeight >= first.untilHeight) {
            stripes.remove();
            step.request();
        }
    }

    private void fetch(Cursor reading, Stripe stripe) {
        check.setIn(PATIENCE_MICROS / 4);
        fetcher.route.readableLinks().stream()
                .min(Comparator.comparingLong(this::expectedWaitMicros))
                .ifPresent(link -> {
                    var request = new Request(link, stripe.afterHeight, clientContext.now());
                    stripe.request = request;
                    link.ask(
                            id -> new ToNode.Fetch(
                                    id, reading.partition, request.afterHeight, stripe.untilHeight, RANGE_BYTES),
                            answer -> onAnswer(reading, stripe, request, answer));
                });
    }

    private long expectedWaitMicros(Link link) {
        long waiting = stripes.stream()
                .filter(stripe -> stripe.request != null && stripe.request.link.equals(link))
                .count();
        return (waiting + 1) * answerMicros[link.member];
    }

    private void onAnswer(Cursor reading, Stripe stripe, Request request, @Nullable ToClient answer)
            throws InvalidProofException {
        if (!request.equals(stripe.request) || !fetcher.holds(reading)) {
            proceed();
            return;
        }
        stripe.request = null;
        proceed();
        Link link = request.link;
        CertifiedRange range = answer instanceof ToClient.Fetched fetched ? fetched.range() : null;
        if (range != null) {
            InvalidProofException.check(
                    range.partition() == reading.partition && range.first().height() == request.afterHeight + 1,
                    "the batches do not start where they were asked to");
            reading.verifyIsKept(range.certificate().leaf());
            clientContext.verifier.verify(range);
            int bytes = range.sizeBytes();
            stripe.fetched.add(new Fetched(range, bytes, link.source()));
            stripe.afterHeight = range.last().height();
            heldBytes += bytes;
            batchBytes = (3 * batchBytes + bytes / range.batches().size()) / 4;
            answerMicros[link.member] =
                    1 + (3 * answerMicros[link.member] + clientContext.now() - request.atMicros) / 4;
        } else if (answer instanceof ToClient.Trimmed trimmed) {
            // What is held lies before the trim point, and is dropped with the rest: the gap begins at the cursor.
            fetcher.skip(reading, trimmed.proof(), request.afterHeight);
            end(0);
        } else {
            giveUpOn(link);
        }
    }

    private void check() {
        for (Stripe stripe : List.copyOf(stripes)) {
            Request request = stripe.request;
            if (request != null && clientContext.now() - request.atMicros > PATIENCE_MICROS) {
                stripe.request = null;
                giveUpOn(request.link);
            } else if (request != null) {
                check.setIn(PATIENCE_MICROS / 4);
            }
        }
        proceed();
    }

    private void giveUpOn(Link link) {
        answerMicros[link.member] = COOL_OFF_MICROS;
        if (fetcher.readsFrom(link)) {
            end(COOL_OFF_MICROS);
        }
    }

    /** Gives the partition back to its subscription. */
    void end(long coolOffMicros) {
        Cursor ended = cursor;
        if (ended == null) {
            return;
        }
        cursor = null;
        stripes.forEach(stripe -> stripe.request = null);
        stripes.clear();
        heldBytes = 0;
        check.cancel();
        lookAtMicros = clientContext.now() + coolOffMicros;
        if (fetcher.holds(ended)) {
            fetcher.add(ended);
        }
    }
}
