package org.tallystick.client.engine.subscribe;

import static org.tallystick.client.engine.time.ClientTimings.SLOW_RETRY_MICROS;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.route.Mirrors;
import org.tallystick.client.engine.subscribe.GapSources.Source;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.engine.verify.Cursor;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.wire.ToNode;

/**
 * Takes from the mirrors what the members have dropped. It always asks the one that may have the earliest batch, and passes over messages
 * only once every mirror has said that it lacks them, or has failed. What is left of the gap then is the subscription's to report.
 */
final class GapSearch extends MirrorErrand {
    /** It asks a mirror for its next batch, however far on that lies. */
    private static final long ANY_HEIGHT = 1L << 61;

    private final Scheduler scheduler;
    private final Mirrors mirrors;
    private final Cursor cursor;
    private final GapSources sources;
    private final CertifiedCheckpoint proof;
    private final long trimHeight;
    private boolean isUnconfirmed;

    // The open request.
    private @Nullable Source asked;
    private long askedAfterHeight;
    private long heightBefore;
    private long placeBeforeMillis;
    private boolean isProbe;
    private boolean hasCome;
    private boolean passesAFalseRange;

    /** @param isUnconfirmed whether the proof, which has been verified, rests on a retired key for which no quorum has answered */
    GapSearch(
            MirrorReader reader,
            Scheduler scheduler,
            Assignment assignment,
            GapSources sources,
            CertifiedCheckpoint proof,
            boolean isUnconfirmed) {
        super(reader, assignment);
        this.scheduler = scheduler;
        this.sources = sources;
        this.proof = proof;
        this.isUnconfirmed = isUnconfirmed;
        mirrors = assignment.fetcher.route.mirrors();
        cursor = assignment.cursor;
        trimHeight = proof.checkpoint().start().height();
    }

    void proceed() {
        Source next = sources.earliest(cursor.height(), trimHeight);
        boolean isOver = next == null || !cursor.missesSomeBefore(proof);
        sources.awaitsQuorum = !isOver && isInDoubt() && Objects.requireNonNull(next).nextHeight != GapSources.UNASKED;
        if (next == null || isOver) {
            giveBack();
        } else if (sources.awaitsQuorum) {
            // To go on would lose those messages for good. The member's next word of the gap brings the next question
            // to a quorum.
            scheduler.alarm(this::giveBack).setIn(SLOW_RETRY_MICROS);
        } else {
            asked = next;
            reader.ask(next.mirror, this);
        }
    }

    private boolean isInDoubt() {
        return isUnconfirmed || !reader.isBeyondDoubt(assignment);
    }

    private Source asked() {
        return Objects.requireNonNull(asked);
    }

    /** A mirror knows only heights, so a start at an offset or a time is found by halving. */
    @Override
    ToNode.Fetch question(long id, int bytes) {
        Source source = asked();
        heightBefore = cursor.height();
        placeBeforeMillis = cursor.placeMillis();
        hasCome = false;
        long from = Math.max(heightBefore, source.uselessUpToHeight);
        long middle = (from + Math.min(source.startsByHeight, trimHeight)) / 2;
        isProbe = cursor.isBeforeItsStart() && source.nextHeight != GapSources.UNASKED && middle > from;
        askedAfterHeight = isProbe ? middle : from;
        boolean wantsOneRange = cursor.isBeforeItsStart() || isInDoubt();
        return new ToNode.Fetch(id, cursor.partition, askedAfterHeight, ANY_HEIGHT, wantsOneRange ? 1 : bytes);
    }

    @Override
    boolean take(CertifiedRange range, int mirrorsMember) throws InvalidProofException {
        Source source = asked();
        long firstHeight = range.first().height();
        boolean losesNothing =
                firstHeight <= cursor.height() + 1 || (firstHeight <= trimHeight && cursor.wantsNothingBefore(range));
        if (isProbe && !losesNothing) {
            return false;
        }
        hasCome = true;
        source.nextHeight = Math.max(firstHeight, cursor.height() + 1);
        if (isInDoubt()
                || !(losesNothing || (firstHeight <= trimHeight && sources.noneMayHaveABatchBefore(firstHeight)))) {
            return false;
        }
        try {
            assignment.fetcher.takeMirrored(assignment, range, mirrorsMember);
        } catch (InvalidProofException e) {
            if (!e.isOutdated()) {
                // One rotten range need not cost the rest of a copy.
                passesAFalseRange = !isProbe;
                source.uselessUpToHeight =
                        isProbe ? source.uselessUpToHeight : range.last().height();
                throw e;
            }
            if (source.uselessUpToHeight == 0) {
                mirrors.tell(
                        source.mirror, "this reader cannot use some of its " + cursor.name + ": " + e.getMessage());
            }
            // What lies before a probe's answer has yet to be looked at.
            hasCome = !isProbe;
            if (isProbe) {
                return false;
            }
            source.uselessUpToHeight = range.last().height();
        }
        source.nextHeight = range.last().height() + 1;
        return true;
    }

    /** The only source of a message may be slow. But short answers must keep up with the log, or a liar could trickle for ever. */
    @Override
    void onAnswered(boolean isFull, long tookMicros) {
        Source source = asked();
        source.slowMicros = tookMicros > SLOW_RETRY_MICROS ? tookMicros : 0;
        if (!hasCome && isProbe) {
            source.startsByHeight = askedAfterHeight;
            source.nextHeight = cursor.height() + 1;
        } else if (!hasCome) {
            source.nextHeight = GapSources.NOTHING;
        }
        if (isFull && cursor.height() > heightBefore) {
            source.lost.forgive();
        } else {
            source.lost.add(tookMicros, cursor.placeMillis() - placeBeforeMillis);
        }
        if (source.lost.isTooMuch()) {
            source.nextHeight = GapSources.NOTHING;
            mirrors.tell(source.mirror, "it brings " + cursor.name + " more slowly than that was written");
        }
        proceed();
    }

    @Override
    void onUnconfirmed() {
        isUnconfirmed = true;
        asked().nextHeight = cursor.height() + 1;
        proceed();
    }

    @Override
    void onMirrorFailed(boolean mayRetry, long wastedMicros) {
        LostTime lost = asked().lost;
        if (wastedMicros == 0) {
            lost.forgive();
        }
        lost.add(wastedMicros, 0);
        if (!(mayRetry || passesAFalseRange) || lost.isTooMuch()) {
            asked().nextHeight = GapSources.NOTHING;
        }
        passesAFalseRange = false;
        proceed();
    }

    private void giveBack() {
        if (!isEnded()) {
            sources.searchedAtMicros = scheduler.now();
            reader.giveBack(this);
        }
    }
}
