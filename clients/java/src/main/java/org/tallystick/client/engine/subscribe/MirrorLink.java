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
    /** For all open requests, with their proofs. It has room for a first and a last range of the largest batches in each. */
    private static final int MOST_HELD_BYTES = 96 * Limits.MIB;

    /** A {@link ToNode.Fetch}, which a mirror answers with any number of ranges, and then with none. */
    final class Request {
        final Assignment assignment;
        /** What still comes for it is dropped. */
        boolean isWithdrawn;

        private final int askedBytes;
        private final long dueMicros = scheduler.now() + TIMEOUT_MICROS;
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

        private Request(Assignment assignment, int askedBytes) {
            this.assignment = assignment;
            this.askedBytes = askedBytes;
            reachedHeight = assignment.cursor.height();
        }

        /** P2: as at the gate of a member's link, a proof that rests on a retired key waits until a quorum has answered after it came. */
        @Nullable
        CertifiedRange nextRange() {
            if (confirmed == 0 && !isWithdrawn && trusted.retiredKeys.vouchFor(ranges.peek())) {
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
                    if (!isCurrent) {
                        fail("its proofs rest on a retired key, and no quorum has confirmed the roster");
                    }
                    onNews.run();
                });
            }
        }

        boolean isOver() {
            return hasEnded && ranges.isEmpty();
        }

        boolean isFull() {
            return newBytes >= askedBytes / 2;
        }

        /** Only the first range may begin below the batch that comes next, so a mirror cannot send the same again and again. */
        private boolean add(CertifiedRange range) {
            long next = reachedHeight + 1;
            if (hasEnded
                    || chargedBytes >= askedBytes
                    || range.last().height() < next
                    || (newBytes == 0
                            ? range.first().height() > next
                            : range.first().height() != next)) {
                return false;
            }
            for (Batch batch : range.batches()) {
                newBytes += batch.height() >= next ? batch.sizeBytes() : 0;
            }
            chargedBytes += range.first().height() == next ? range.sizeBytes() : 0;
            heldBytes += range.sizeBytes() + range.certificate().sizeBytes();
            reachedHeight = range.last().height();
            return ranges.add(range);
        }
    }

    final MirrorAddress mirror;
    private final Scheduler scheduler;
    private final TrustedRoster trusted;
    private final Route route;
    private final Runnable onNews;
    private final Network.Connection connection;
    private final Scheduler.Alarm deadline;
    private final Map<Long, Request> requests = new LinkedHashMap<>();
    private @Nullable String failure;
    private boolean isReady;

    /** @param onNews is called when there may be something to take, or the link has failed */
    MirrorLink(Scheduler scheduler, TrustedRoster trusted, Route route, Runnable onNews) {
        this.scheduler = scheduler;
        this.trusted = trusted;
        this.route = route;
        this.onNews = onNews;
        mirror = route.mirrors().choose();
        deadline = scheduler.alarm(this::checkTime);
        deadline.setIn(CONFIRMATION_MICROS);
        connection = route.mirrors().connect(mirror, this);
    }

    /** The seat of the member whose app it is. */
    int member() {
        return Math.max(0, trusted.roster().memberNames().indexOf(mirror.member()));
    }

    boolean isReady() {
        return isReady && requests.size() < ToNode.MAX_MIRROR_REQUESTS;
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

    void ask(Assignment assignment, int bytes) {
        long id = route.nextId();
        var request = new Request(assignment, bytes);
        requests.put(id, request);
        connection.send(
                new ToNode.Fetch(id, assignment.cursor.partition, request.reachedHeight, request.reachedHeight, bytes));
        deadline.setIn(TIMEOUT_MICROS);
    }

    void remove(Request request) {
        requests.values().remove(request);
    }

    void withdraw(Assignment assignment) {
        requests.values().forEach(request -> request.isWithdrawn |= request.assignment.equals(assignment));
    }

    private void checkTime() {
        long dueMicros = requests.values().stream()
                .filter(request -> !request.hasEnded)
                .mapToLong(request -> request.dueMicros)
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
            if (range == null) {
                request.hasEnded = true;
            } else if (!request.add(range)) {
                fail("it sent other batches than were asked for");
            } else if (heldBytes() > MOST_HELD_BYTES) {
                fail("it sent far more than was asked for");
            }
        } else if (request != null && message instanceof ToClient.Failed failed) {
            fail("it cannot serve " + request.assignment.cursor.name + ": " + failed.problem());
        } else {
            fail("it sent what was not asked for");
        }
        onNews.run();
    }

    @Override
    public void onMalformed(String problem) {
        fail("it sent damaged, forged or outdated data: " + problem);
    }

    @Override
    public void onClosed(String reason) {
        fail(reason);
    }

    private void fail(String why) {
        if (failure == null) {
            close();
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
