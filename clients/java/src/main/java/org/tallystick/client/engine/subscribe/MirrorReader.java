package org.tallystick.client.engine.subscribe;

import static org.tallystick.client.engine.time.ClientTimings.MEMORY_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.SLOW_RETRY_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.TIMEOUT_MICROS;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.route.Link;
import org.tallystick.client.engine.route.Mirrors;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.engine.verify.TrustedRoster;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.wire.PartitionHeight;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/**
 * Takes the backlog of all of a fetcher's partitions that are far behind from one mirror, by turns. None of them is subscribed to
 * meanwhile. A mirror's word never counts: whatever goes wrong, a partition goes back to its subscription as far as it has been verified.
 */
final class MirrorReader {
    /** Fewer batches are not worth a mirror's round trips. */
    private static final int LEAST_BATCHES = 4;
    /** What all open requests may bring together, beside the last range of each. */
    private static final int WINDOW_BYTES = 8 * Limits.MIB;

    private final Scheduler scheduler;
    private final TrustedRoster trusted;
    private final Fetcher fetcher;
    private final Mirrors mirrors;
    private final Scheduler.DeferredTask step;
    /** Those that it reads, each with the height that the member in use has claimed, or null until that has answered. */
    private final Map<Assignment, @Nullable Long> ends = new LinkedHashMap<>(0);
    /** Those among them that wait for their turn. */
    private final Set<Assignment> waiting = new LinkedHashSet<>(0);

    private @Nullable MirrorLink link;

    MirrorReader(Scheduler scheduler, TrustedRoster trusted, Fetcher fetcher) {
        this.scheduler = scheduler;
        this.trusted = trusted;
        this.fetcher = fetcher;
        this.mirrors = fetcher.route.mirrors();
        this.step = scheduler.deferred(this::step);
    }

    /** The clock only says whether to ask how far behind it is. Whatever is in doubt is left to the members. */
    boolean mayHelp(Assignment assignment) {
        return mirrors.areAvailable()
                && scheduler.now() >= assignment.mirrorAgainAtMicros
                && (scheduler.wallMillis() - assignment.cursor.placeMillis()) > TIMEOUT_MICROS / Scheduler.MILLIS
                && isBeyondDoubt(assignment);
    }

    private boolean isBeyondDoubt(Assignment assignment) {
        return fetcher.recoveryCheck.known.isSure()
                && !assignment.isTopicUnconfirmed
                && !assignment.unconfirmed.exist();
    }

    boolean reads(Assignment assignment) {
        return !ends.isEmpty() && ends.containsKey(assignment);
    }

    /** Takes over these, which are located and not subscribed to, and gives back at once those that are not far behind. */
    void consider(Link member, List<Assignment> some) {
        some.forEach(assignment -> ends.put(assignment, null));
        // A member that does not answer must not keep the standbys from judging it.
        scheduler.alarm(() -> onHeads(some, List.of())).setIn(SLOW_RETRY_MICROS);
        List<Integer> partitions =
                some.stream().map(one -> one.cursor.partition).toList();
        member.ask(
                id -> new ToNode.HeadQuery(id, partitions),
                answer -> onHeads(some, answer instanceof ToClient.Heads heads ? heads.heights() : List.of()));
    }

    private void onHeads(List<Assignment> asked, List<PartitionHeight> heads) {
        for (int i = 0; i < asked.size(); i++) {
            Assignment assignment = asked.get(i);
            if (!ends.containsKey(assignment) || ends.get(assignment) != null) {
                continue;
            }
            if (i < heads.size() && heads.get(i).height() - assignment.cursor.height() > LEAST_BATCHES) {
                ends.put(assignment, heads.get(i).height());
                waiting.add(assignment);
            } else {
                giveBack(assignment);
            }
        }
        proceed();
    }

    void proceed() {
        if (link != null || !waiting.isEmpty()) {
            step.request();
        }
    }

    /** Hands over one range at a time, so that the application can pause between them. */
    private void step() {
        MirrorLink open = link;
        if (open != null && open.failure() != null) {
            fail(open, Objects.requireNonNull(open.failure()));
        } else if (fetcher.isPaused()) {
            return;
        } else if (open == null && !mirrors.areAvailable()) {
            List.copyOf(waiting).forEach(this::giveBack);
        } else if (open == null && !waiting.isEmpty()) {
            link = new MirrorLink(scheduler, trusted, fetcher.route, step::request);
        } else if (open != null) {
            try {
                takeNext(open);
                askForMore(open);
            } catch (InvalidProofException e) {
                fail(open, "it sent damaged, forged or outdated data: " + e.getMessage());
            }
        }
    }

    private void takeNext(MirrorLink open) throws InvalidProofException {
        for (MirrorLink.Request request : open.requests()) {
            Assignment assignment = request.assignment;
            if (reads(assignment) && !isBeyondDoubt(assignment)) {
                giveBack(assignment);
            }
            CertifiedRange range = request.nextRange();
            if (range != null && !request.isWithdrawn) {
                fetcher.takeMirrored(assignment, range, open.member());
            }
            if (range != null) {
                step.request();
                return;
            }
            if (request.isOver()) {
                open.remove(request);
                onAnswered(request);
            }
        }
    }

    /** A short answer means that the mirror has no more. So a mirror that trickles keeps no partition. */
    private void onAnswered(MirrorLink.Request request) {
        Assignment assignment = request.assignment;
        if (request.isWithdrawn) {
            return;
        }
        if (request.isFull() && assignment.cursor.height() < Objects.requireNonNull(ends.get(assignment))) {
            waiting.add(assignment);
        } else {
            giveBack(assignment);
        }
    }

    private void askForMore(MirrorLink open) {
        if (waiting.isEmpty() && open.requests().isEmpty()) {
            close();
            return;
        }
        int bytes = Math.max(
                MirrorLink.LEAST_BYTES, Math.min(MirrorLink.MOST_BYTES, WINDOW_BYTES / Math.max(1, ends.size())));
        for (Iterator<Assignment> next = waiting.iterator();
                next.hasNext() && open.isReady() && open.askedBytes() + bytes <= WINDOW_BYTES; ) {
            open.ask(next.next(), bytes);
            next.remove();
        }
    }

    private void fail(MirrorLink open, String why) {
        mirrors.onFailed(open.mirror, why);
        open.requests().stream()
                .filter(request -> !request.isWithdrawn)
                .forEach(request -> waiting.add(request.assignment));
        close();
        proceed();
    }

    private void close() {
        if (link != null) {
            link.close();
            link = null;
        }
    }

    private void giveBack(Assignment assignment) {
        forget(assignment);
        assignment.mirrorAgainAtMicros = scheduler.now() + MEMORY_MICROS;
        fetcher.add(assignment);
    }

    void forget(Assignment assignment) {
        if (reads(assignment)) {
            ends.remove(assignment);
            waiting.remove(assignment);
            if (link != null) {
                link.withdraw(assignment);
            }
            proceed();
        }
    }

    /** For when the fetcher subscribes to all anew, or to none. */
    void forgetAll() {
        ends.clear();
        waiting.clear();
        close();
    }
}
