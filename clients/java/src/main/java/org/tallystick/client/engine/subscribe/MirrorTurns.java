package org.tallystick.client.engine.subscribe;

import static org.tallystick.client.engine.time.ClientTimings.QUIET_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.TIMEOUT_MICROS;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.engine.verify.Cursor;
import org.tallystick.client.engine.verify.TrustedRoster;
import org.tallystick.config.MirrorAddress;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;

/** Gives errands their turns at one mirror, and holds a connection to it only while there are any. */
final class MirrorTurns {
    /** What all open requests may bring together, beside the last range of each. */
    private static final int WINDOW_BYTES = 8 * Limits.MIB;

    private final Scheduler scheduler;
    private final TrustedRoster trusted;
    private final Fetcher fetcher;
    private final MirrorAddress mirror;
    private final Scheduler.DeferredTask step;
    private final Set<MirrorErrand> waiting = new LinkedHashSet<>(0);
    private @Nullable MirrorLink link;
    private long openedAtMicros;

    /** Of the ranges on this connection that have moved a cursor. */
    private long takenBytes;

    private boolean awaitsQuorum;

    MirrorTurns(Scheduler scheduler, TrustedRoster trusted, Fetcher fetcher, MirrorAddress mirror) {
        this.scheduler = scheduler;
        this.trusted = trusted;
        this.fetcher = fetcher;
        this.mirror = mirror;
        this.step = scheduler.deferred(this::step);
    }

    void add(MirrorErrand errand) {
        waiting.add(errand);
        proceed();
    }

    void forget(MirrorErrand errand) {
        waiting.remove(errand);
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
            onFailed(open);
        } else if (fetcher.isPaused() || awaitsQuorum) {
            return;
        } else if (open != null && !fetcher.recoveryCheck.isFresh()) {
            // No connection need have broken at a recovery, least of all while the application or its process stood
            // still.
            awaitsQuorum = true;
            fetcher.recoveryCheck.askAnew(() -> {
                awaitsQuorum = false;
                proceed();
            });
        } else if (open != null) {
            takeNext(open);
            askForMore(open);
        } else if (!waiting.isEmpty()) {
            link = new MirrorLink(scheduler, trusted, fetcher.route, mirror, step::request);
            openedAtMicros = scheduler.now();
            takenBytes = 0;
        }
    }

    private void takeNext(MirrorLink open) {
        for (MirrorLink.Request request : open.requests()) {
            CertifiedRange range = request.nextRange();
            if (range != null) {
                take(open, request, range);
                step.request();
                return;
            }
            if (request.isOver()) {
                open.remove(request);
                request.report();
            }
        }
    }

    private void take(MirrorLink open, MirrorLink.Request request, CertifiedRange range) {
        Cursor cursor = request.errand.assignment.cursor;
        long heightBefore = cursor.height();
        try {
            if (!request.errand.take(range, open.member())) {
                request.dropTheRest();
            }
            takenBytes += cursor.height() > heightBefore ? range.sizeBytes() : 0;
        } catch (InvalidProofException e) {
            open.fail(request, "it sent damaged or forged data: " + e.getMessage());
        }
    }

    private void askForMore(MirrorLink open) {
        if (open.failure() == null && waiting.isEmpty() && open.requests().isEmpty()) {
            close();
            return;
        }
        int errands = Math.max(1, waiting.size() + open.requests().size());
        int bytes = Math.max(MirrorLink.LEAST_BYTES, Math.min(MirrorLink.MOST_BYTES, WINDOW_BYTES / errands));
        for (Iterator<MirrorErrand> next = waiting.iterator();
                next.hasNext() && open.isReady() && open.askedBytes() + bytes <= WINDOW_BYTES; ) {
            open.ask(next.next(), bytes);
            next.remove();
        }
    }

    /** A broken connection, or one damaged partition, says little about the rest. */
    private void onFailed(MirrorLink open) {
        fetcher.route.mirrors().onFailed(mirror, String.valueOf(open.failure()));
        long wastedMicros = takenBytes >= MirrorLink.PROGRESS_BYTES
                ? 0
                : Math.min(TIMEOUT_MICROS, QUIET_MICROS + scheduler.now() - openedAtMicros);
        var errands = new ArrayList<MirrorErrand>();
        open.requests().forEach(request -> errands.add(request.errand));
        errands.addAll(waiting);
        close();
        for (MirrorErrand errand : errands) {
            if (!errand.isEnded()) {
                errand.onMirrorFailed(open.mightHaveServed(errand), wastedMicros);
            }
        }
    }

    void close() {
        waiting.clear();
        if (link != null) {
            link.close();
            link = null;
        }
    }
}
