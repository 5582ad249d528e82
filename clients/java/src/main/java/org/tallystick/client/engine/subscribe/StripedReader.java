package org.tallystick.client.engine.subscribe;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.route.Link;
import org.tallystick.client.engine.time.ClientTimings;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.engine.verify.TrustedRoster;
import org.tallystick.client.engine.verify.VerifiedRange;
import org.tallystick.client.model.Message;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.roster.Group;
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
    /** Each range of a stripe takes a round trip, which a subscription does not. So beyond this, the subscription is the faster. */
    private static final long MAX_ROUND_TRIP_MICROS = 20 * Scheduler.MILLIS;

    private static final long PATIENCE_MICROS = ClientTimings.RETRY_MICROS;
    private static final long LOOK_AGAIN_MICROS = ClientTimings.RETRY_MICROS;
    private static final long COOL_OFF_MICROS = ClientTimings.MEMORY_MICROS / 2;

    /** Members can trickle just in time, and no race judges them here. So stripes must bring this much in each trial. */
    private static final long LEAST_BYTES_IN_A_TRIAL = 40L * Limits.MIB;

    private static final long TRIAL_MICROS = ClientTimings.TIMEOUT_MICROS;
    /** After a failed trial, the subscription has the partition for long enough to judge two members. */
    private static final long AFTER_FAILED_TRIAL_MICROS = 3 * ClientTimings.MEMORY_MICROS;

    private record Fetched(VerifiedRange range, int bytes, Message.Source source) {}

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

    private final Scheduler scheduler;
    private final TrustedRoster trusted;
    private final Fetcher fetcher;
    private final Scheduler.DeferredTask step;
    private final Scheduler.Alarm check;
    private final Scheduler.Alarm trial;
    private final Deque<Stripe> stripes = new ArrayDeque<>(1);

    /** By member, how long its answers take. Slow and failing members get no more requests than they deserve. */
    private final long[] answerMicros;

    private @Nullable Assignment assignment;
    private long plannedHeight;
    private long claimedHeight;
    private long batchBytes;
    private long heldBytes;
    private long trialBytes;
    private long lookAtMicros = Long.MIN_VALUE;

    StripedReader(Scheduler scheduler, TrustedRoster trusted, Fetcher fetcher) {
        this.scheduler = scheduler;
        this.trusted = trusted;
        this.fetcher = fetcher;
        this.step = scheduler.deferred(this::step);
        this.check = scheduler.alarm(this::check);
        this.trial = scheduler.alarm(this::endTrial);
        this.answerMicros = new long[Group.MAX_SIZE];
    }

    /** Call with each large range that a subscription delivers. A false claim of a backlog only ends in an empty answer. */
    void consider(Link link, Assignment behind, long typicalBytes) {
        if (assignment != null || scheduler.now() < lookAtMicros || link.roundTripMicros() > MAX_ROUND_TRIP_MICROS) {
            return;
        }
        lookAtMicros = scheduler.now() + LOOK_AGAIN_MICROS;
        link.ask(id -> new ToNode.HeadQuery(id, List.of(behind.cursor.partition)), answer -> {
            if (answer instanceof ToClient.Heads heads && !heads.heights().isEmpty()) {
                long height = heads.heights().get(0).height();
                if (height - behind.cursor.height() > WORTHWHILE_BYTES / typicalBytes) {
                    begin(behind, height, typicalBytes);
                }
            }
        });
    }

    private void begin(Assignment behind, long height, long typicalBytes) {
        if (assignment == null && fetcher.holds(behind) && behind.isSubscribed) {
            fetcher.suspend(behind);
            assignment = behind;
            plannedHeight = behind.cursor.height();
            claimedHeight = height;
            batchBytes = typicalBytes;
            beginTrial();
        }
    }

    /** Every member gets a new chance, because one slow answer may have been a busy moment. */
    private void beginTrial() {
        Arrays.fill(answerMicros, Scheduler.MILLIS);
        trialBytes = 0;
        trial.setIn(TRIAL_MICROS);
        proceed();
    }

    /** An application that is itself too slow for that gains nothing from stripes either. */
    private void endTrial() {
        if (trialBytes >= LEAST_BYTES_IN_A_TRIAL) {
            beginTrial();
        } else {
            end(AFTER_FAILED_TRIAL_MICROS);
        }
    }

    boolean reads(Assignment other) {
        return other.equals(assignment);
    }

    void proceed() {
        if (assignment != null) {
            step.request();
        }
    }

    /** Hands over one range at a time, so that the application can pause between them. */
    private void step() {
        Assignment reading = assignment;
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
        if (next != null && reading.cursor.mayBeLost(next.range)) {
            end(COOL_OFF_MICROS);
        } else if (next != null) {
            heldBytes -= next.bytes;
            trialBytes += next.bytes;
            fetcher.take(reading, next.range, next.bytes, next.source);
            step.request();
        } else if (first.afterHeight >= first.untilHeight) {
            stripes.remove();
            step.request();
        }
    }

    private void fetch(Assignment reading, Stripe stripe) {
        check.setIn(PATIENCE_MICROS / 4);
        fetcher.route.readableLinks().stream()
                .min(Comparator.comparingLong(this::expectedWaitMicros))
                .ifPresent(link -> {
                    var request = new Request(link, stripe.afterHeight, scheduler.now());
                    stripe.request = request;
                    link.ask(
                            id -> new ToNode.Fetch(
                                    id, reading.cursor.partition, request.afterHeight, stripe.untilHeight, RANGE_BYTES),
                            answer -> onAnswer(reading, stripe, request, answer));
                });
    }

    private long expectedWaitMicros(Link link) {
        long waiting = stripes.stream()
                .filter(stripe -> stripe.request != null && stripe.request.link.equals(link))
                .count();
        return (waiting + 1) * answerMicros[link.member];
    }

    private void onAnswer(Assignment reading, Stripe stripe, Request request, @Nullable ToClient answer)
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
                    range.partition() == reading.cursor.partition
                            && range.first().height() == request.afterHeight + 1,
                    "the batches do not start where they were asked to");
            reading.cursor.verifyIsKept(range.certificate());
            VerifiedRange verified = trusted.verify(range);
            int bytes = range.sizeBytes();
            stripe.fetched.add(new Fetched(verified, bytes, link.source()));
            stripe.afterHeight = range.last().height();
            heldBytes += bytes;
            batchBytes = (3 * batchBytes + bytes / range.batches().size()) / 4;
            // By the time for a full range, or a member could win every request with tiny ones. A stripe's last may be
            // short.
            long times = stripe.afterHeight >= stripe.untilHeight ? 1 : Math.max(1, RANGE_BYTES / bytes);
            answerMicros[link.member] =
                    1 + (3 * answerMicros[link.member] + times * (scheduler.now() - request.atMicros)) / 4;
        } else if (answer instanceof ToClient.Trimmed trimmed) {
            // What is held lies before the trim point, and is dropped with the rest: the gap begins at the assignment.
            // If a mirror may have some of it, the subscription hears of it again.
            fetcher.skip(reading, trimmed.proof(), request.afterHeight, false);
            end(0);
        } else {
            giveUpOn(link);
        }
    }

    private void check() {
        for (Stripe stripe : List.copyOf(stripes)) {
            Request request = stripe.request;
            if (request != null && scheduler.now() - request.atMicros > PATIENCE_MICROS) {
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
        Assignment ended = assignment;
        if (ended == null) {
            return;
        }
        assignment = null;
        stripes.forEach(stripe -> stripe.request = null);
        stripes.clear();
        heldBytes = 0;
        check.cancel();
        trial.cancel();
        lookAtMicros = scheduler.now() + coolOffMicros;
        if (fetcher.holds(ended)) {
            fetcher.add(ended);
        }
    }
}
