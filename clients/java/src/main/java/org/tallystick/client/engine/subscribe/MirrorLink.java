package org.tallystick.client.engine.subscribe;

import static org.tallystick.client.engine.time.ClientTimings.CONFIRMATION_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.TIMEOUT_MICROS;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.route.Network;
import org.tallystick.client.engine.route.Route;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.engine.verify.TrustedRoster;
import org.tallystick.config.MirrorAddress;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** One connection to a mirror. It holds the ranges that have come, unverified, and bounds their size and the time that they take. */
final class MirrorLink implements Network.Receiver {
    static final int MOST_BYTES = ToNode.MAX_MIRRORED_BYTES;
    static final int LEAST_BYTES = 512 * Limits.KIB;
    /** So much gives all open requests their time anew, since they share one line. */
    static final int PROGRESS_BYTES = LEAST_BYTES / 2;
    /** For all open requests, with their proofs. It has room for a first and a last range of the largest batches in each. */
    private static final int MOST_HELD_BYTES = 96 * Limits.MIB;

    /** A {@link ToNode.Fetch}, which a mirror answers with any number of ranges, and then with none. */
    final class Request {
        final MirrorErrand errand;

        private final int askedBytes;
        private final long latestStartHeight;
        private final long askedAtMicros = scheduler.now();
        private final Deque<CertifiedRange> ranges = new ArrayDeque<>();
        private long reachedHeight;
        /** Of the batches that it had not had. */
        private int newBytes;

        /** The same, but for a first range that begins earlier. A mirror cannot tell how much of that is new. */
        private int chargedBytes;

        /** Of all that has come, the proofs included. */
        private int heldBytes;

        private boolean hasEnded;
        /** So many of its ranges came before a quorum last confirmed the roster. */
        private int confirmed;

        private boolean awaitsQuorum;

        private boolean isUnconfirmed;
        private boolean dropsTheRest;
        private long tookMicros;

        private Request(MirrorErrand errand, ToNode.Fetch fetch) {
            this.errand = errand;
            askedBytes = fetch.softLimitBytes();
            reachedHeight = fetch.afterHeight();
            latestStartHeight = Math.max(fetch.afterHeight() + 1, fetch.untilHeight());
        }

        void dropTheRest() {
            dropsTheRest = true;
        }

        /** P2: as at the gate of a member's link, a proof that rests on a retired key waits until a quorum has answered after it came. */
        @Nullable
        CertifiedRange nextRange() {
            if (dropsTheRest || errand.isEnded()) {
                ranges.clear();
                return null;
            }
            if (confirmed == 0 && trusted.retiredKeys.vouchFor(ranges.peek())) {
                confirmRoster();
                return null;
            }
            confirmed = Math.max(0, confirmed - 1);
            return ranges.poll();
        }

        private void confirmRoster() {
            if (!awaitsQuorum) {
                awaitsQuorum = true;
                int covered = ranges.size();
                route.rosterCheck.run(isCurrent -> {
                    awaitsQuorum = false;
                    confirmed = isCurrent ? covered : 0;
                    isUnconfirmed |= !isCurrent;
                    dropsTheRest |= !isCurrent;
                    onNews.run();
                });
            }
        }

        boolean isOver() {
            return hasEnded && ranges.isEmpty();
        }

        /** Call it once it is over. */
        void report() {
            if (errand.isEnded()) {
                return;
            }
            if (isUnconfirmed) {
                errand.onUnconfirmed();
            } else {
                errand.onAnswered(!dropsTheRest && isFull(), tookMicros);
            }
        }

        /** One range is no full answer, even if no more was asked for. */
        private boolean isFull() {
            return askedBytes >= LEAST_BYTES && newBytes >= askedBytes / 2;
        }

        /** Only the first range may begin elsewhere than at the batch that comes next, so a mirror cannot send the same again and again. */
        private boolean add(CertifiedRange range) {
            long next = reachedHeight + 1;
            if (hasEnded
                    || chargedBytes >= askedBytes
                    || range.last().height() < next
                    || (newBytes == 0
                            ? range.first().height() > latestStartHeight
                            : range.first().height() != next)) {
                return false;
            }
            int bytesBefore = newBytes;
            for (Batch batch : range.batches()) {
                newBytes += batch.height() >= next ? batch.sizeBytes() : 0;
            }
            onNewBytes(newBytes - bytesBefore);
            chargedBytes += range.first().height() >= next ? range.sizeBytes() : 0;
            heldBytes += range.sizeBytes() + range.certificate().sizeBytes();
            reachedHeight = range.last().height();
            return ranges.add(range);
        }
    }

    private final MirrorAddress mirror;
    private final Scheduler scheduler;
    private final TrustedRoster trusted;
    private final Route route;
    private final Runnable onNews;
    private final Network.Connection connection;
    private final Scheduler.Alarm deadline;
    private final Map<Long, Request> requests = new LinkedHashMap<>();
    private @Nullable String failure;
    private @Nullable Request failedOver;
    private boolean isReady;
    private boolean hasSentARange;
    private long progressAtMicros;
    private int bytesSinceProgress;

    /** @param onNews is called when there may be something to take, or the link has failed */
    MirrorLink(Scheduler scheduler, TrustedRoster trusted, Route route, MirrorAddress mirror, Runnable onNews) {
        this.scheduler = scheduler;
        this.trusted = trusted;
        this.route = route;
        this.onNews = onNews;
        this.mirror = mirror;
        progressAtMicros = scheduler.now();
        deadline = scheduler.alarm(this::checkTime);
        deadline.setIn(CONFIRMATION_MICROS);
        connection = route.mirrors().connect(mirror, this);
    }

    /** The seat of the member whose app it is. */
    int member() {
        return Math.max(0, trusted.roster().memberNames().indexOf(mirror.member()));
    }

    boolean isReady() {
        return isReady && failure == null && requests.size() < ToNode.MAX_MIRROR_REQUESTS;
    }

    /** Null while it is of use. */
    @Nullable
    String failure() {
        return failure;
    }

    List<Request> requests() {
        return List.copyOf(requests.values());
    }

    int askedBytes() {
        return requests.values().stream()
                .mapToInt(request -> request.askedBytes)
                .sum();
    }

    private int heldBytes() {
        return requests.values().stream().mapToInt(request -> request.heldBytes).sum();
    }

    void ask(MirrorErrand errand, int bytes) {
        ToNode.Fetch fetch = errand.question(route.nextId(), bytes);
        requests.put(fetch.id(), new Request(errand, fetch));
        connection.send(fetch);
        deadline.setIn(TIMEOUT_MICROS);
    }

    void remove(Request request) {
        requests.values().remove(request);
    }

    /** Once it has failed: true if that was over another errand's request, or in the midst of its service. */
    boolean mightHaveServed(MirrorErrand errand) {
        return failedOver == null ? hasSentARange : !failedOver.errand.equals(errand);
    }

    private void onNewBytes(int bytes) {
        bytesSinceProgress += bytes;
        if (bytesSinceProgress >= PROGRESS_BYTES) {
            bytesSinceProgress = 0;
            progressAtMicros = scheduler.now();
        }
    }

    private void checkTime() {
        long dueMicros = requests.values().stream()
                .filter(request -> !request.hasEnded)
                .mapToLong(request -> Math.max(request.askedAtMicros, progressAtMicros) + TIMEOUT_MICROS)
                .min()
                .orElse(Scheduler.NEVER);
        if (!isReady || dueMicros <= scheduler.now()) {
            fail("it has not answered in time");
        } else if (dueMicros != Scheduler.NEVER) {
            deadline.setIn(dueMicros - scheduler.now());
        }
    }

    @Override
    public void onMessage(ToClient message) {
        if (failure != null) {
            return;
        }
        trusted.refresh();
        Request request = message instanceof ToClient.Answer answer ? requests.get(answer.id()) : null;
        if (!isReady && message instanceof ToClient.StandingIs) {
            isReady = true;
        } else if (request != null && message instanceof ToClient.Fetched fetched) {
            CertifiedRange range = fetched.range();
            hasSentARange |= range != null;
            if (range == null) {
                request.hasEnded = true;
                request.tookMicros = scheduler.now() - request.askedAtMicros;
            } else if (!request.add(range)) {
                fail(request, "it sent other batches than were asked for");
            } else if (heldBytes() > MOST_HELD_BYTES) {
                fail("it sent far more than was asked for");
            }
        } else if (request != null && message instanceof ToClient.Failed failed) {
            fail(request, "it cannot serve " + request.errand.assignment.cursor.name + ": " + failed.problem());
        } else {
            fail("it sent what was not asked for");
        }
        onNews.run();
    }

    @Override
    public void onMalformed(String problem) {
        fail("it sent damaged or forged data: " + problem);
    }

    @Override
    public void onClosed(String reason) {
        fail(reason);
    }

    private void fail(String why) {
        fail(null, why);
    }

    /** @param request the one at fault, if it is one */
    void fail(@Nullable Request request, String why) {
        if (failure == null) {
            close();
            failedOver = request;
            failure = why;
            onNews.run();
        }
    }

    void close() {
        if (failure == null) {
            failure = "it was closed";
            deadline.cancel();
            connection.close();
        }
    }
}
