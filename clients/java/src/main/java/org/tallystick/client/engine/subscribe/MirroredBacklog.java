package org.tallystick.client.engine.subscribe;

import static org.tallystick.client.engine.time.ClientTimings.MEMORY_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.SLOW_RETRY_MICROS;
import static org.tallystick.client.engine.time.Scheduler.MILLIS;

import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.route.Link;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.engine.verify.Cursor;
import org.tallystick.config.MirrorAddress;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/**
 * Takes from a mirror what the members have too. So it goes back to them at any doubt, if the mirror is slower than the log grows, and
 * well before they would drop its place. It takes the member's word for the log's end and its retention, since those only choose the source.
 */
final class MirroredBacklog extends MirrorErrand {
    /** Fewer batches are not worth a mirror's round trips. */
    private static final int LEAST_BATCHES = 4;

    /** The members get a place back so long before they may drop it. */
    private static final long MARGIN_MILLIS = MEMORY_MICROS / MILLIS;

    private final Scheduler scheduler;
    private final Cursor cursor;
    private final LostTime lost = new LostTime();
    private final Scheduler.Alarm memberIsLate;
    private long endHeight;
    private long keptMillis = Retention.UNLIMITED;
    private long lastPlaceMillis;

    MirroredBacklog(MirrorReader reader, Scheduler scheduler, Assignment assignment) {
        super(reader, assignment);
        this.scheduler = scheduler;
        cursor = assignment.cursor;
        lastPlaceMillis = cursor.placeMillis();
        // A member that does not answer must not keep the standbys from judging it.
        memberIsLate = scheduler.alarm(this::giveBack);
        memberIsLate.setIn(SLOW_RETRY_MICROS);
    }

    /** @param height 0 if the member has named none */
    void onHead(Link member, long height) {
        endHeight = height;
        if (isEnded() || height - cursor.height() <= LEAST_BATCHES) {
            giveBack();
            return;
        }
        memberIsLate.cancel();
        memberIsLate.setIn(SLOW_RETRY_MICROS);
        member.ask(id -> new ToNode.CheckpointQuery(id, cursor.partition, 0), this::onCheckpoint);
    }

    private void onCheckpoint(@Nullable ToClient answer) {
        memberIsLate.cancel();
        if (isEnded() || !(answer instanceof ToClient.LatestCheckpoint latest)) {
            giveBack();
            return;
        }
        Checkpoint checkpoint = latest.proof() == null ? null : latest.proof().checkpoint();
        keptMillis = checkpoint == null ? Retention.UNLIMITED : keptMillisBy(checkpoint);
        if (checkpoint != null && checkpoint.start().height() > cursor.height()) {
            giveBack();
        } else if (!leavesBeforeItExpires()) {
            reader.afterAQuorum(this, this::askForMore);
        }
    }

    /** Under a limit by size, only the trim point's age shows how long a message lasts. */
    private long keptMillisBy(Checkpoint checkpoint) {
        Retention retention = checkpoint.retention();
        return retention.bytes() == Retention.UNLIMITED
                ? retention.millis()
                : Math.min(
                        retention.millis(),
                        scheduler.wallMillis() - checkpoint.start().head().timeMillis());
    }

    /** The log's very beginning has no age. The members keep the partition until it is well clear of the margin. */
    private boolean leavesBeforeItExpires() {
        long ageMillis = cursor.placeMillis() == 0 ? MARGIN_MILLIS : scheduler.wallMillis() - cursor.placeMillis();
        if (ageMillis + MARGIN_MILLIS < keptMillis) {
            return false;
        }
        assignment.mirrorFromMillis = scheduler.wallMillis() - keptMillis + 2 * MARGIN_MILLIS;
        reader.giveBack(this);
        return true;
    }

    /** The wait for its turn counts too. */
    void onWaited(long micros) {
        lost.add(micros, cursor.placeMillis() - lastPlaceMillis);
        lastPlaceMillis = cursor.placeMillis();
        if (lost.isTooMuch()) {
            giveBack();
        } else {
            leavesBeforeItExpires();
        }
    }

    private void askForMore() {
        MirrorAddress mirror = reader.isBeyondDoubt(assignment) ? reader.mirrorForBacklogs() : null;
        if (mirror == null) {
            giveBack();
        } else {
            reader.ask(mirror, this);
        }
    }

    @Override
    ToNode.Fetch question(long id, int bytes) {
        return new ToNode.Fetch(id, cursor.partition, cursor.height(), cursor.height(), bytes);
    }

    @Override
    boolean take(CertifiedRange range, int mirrorsMember) throws InvalidProofException {
        if (reader.isBeyondDoubt(assignment)
                && InvalidProofException.isConclusive(
                        () -> assignment.fetcher.takeMirrored(assignment, range, mirrorsMember))) {
            return true;
        }
        giveBack();
        return false;
    }

    /** A short answer means that the mirror has no more. So a mirror that trickles keeps no partition. */
    @Override
    void onAnswered(boolean isFull, long tookMicros) {
        if (isFull && cursor.height() < endHeight) {
            askForMore();
        } else {
            giveBack();
        }
    }

    @Override
    void onUnconfirmed() {
        giveBack();
    }

    @Override
    void onMirrorFailed(boolean mayRetry, long wastedMicros) {
        askForMore();
    }

    private void giveBack() {
        memberIsLate.cancel();
        if (!isEnded()) {
            assignment.mirrorAgainAtMicros = scheduler.now() + MEMORY_MICROS;
            reader.giveBack(this);
        }
    }
}
