package org.tallystick.client.model;

import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.LevelRule;
import org.tallystick.ledger.proof.KeptHead;
import org.tallystick.ledger.roster.LeaderSchedule;

/**
 * The offsets that Kafka's clients are given in one partition. None is used twice, so a bare one says which log it is of (P3).
 *
 * <p>The low 48 bits are the record's offset in the log. The bits above are its <i>mark</i>: the number of the last recovery before its batch
 * was logged. A batch from before level 4 has the mark 0, since its bare offsets have been given out. Marks never fall along a log, so to a
 * Kafka client it is a log with gaps, and a reader of lost records goes on with the first record that has taken their place.
 *
 * @param kept what the recoveries have kept of the partition. Null if there has been none
 */
public record KafkaOffsets(@Nullable KeptHead kept) {
    public static final KafkaOffsets BEFORE_ANY_RECOVERY = new KafkaOffsets(null);

    private static final int BITS = 48;

    public static long of(int mark, long offset) {
        return ((long) mark << BITS) + offset;
    }

    /** False if no record can ever have it. */
    public static boolean isPossible(long kafkas) {
        return kafkas >>> BITS <= LeaderSchedule.MAX_RECOVERY;
    }

    /** 0 for an impossible one. */
    public static int markOf(long kafkas) {
        return isPossible(kafkas) ? (int) (kafkas >>> BITS) : 0;
    }

    /** Without its mark. A recovery may since have given that offset to another record. */
    public static long inTheLog(long kafkas) {
        return kafkas - of(markOf(kafkas), 0);
    }

    /** A certificate that rests on an anchor does not prove its own view. */
    public static long viewOf(Receipt receipt) {
        return receipt.proof().batch().certificate().anchorLeaf().view();
    }

    /** The last that it knows of, or 0. */
    public int lastRecovery() {
        return kept == null ? 0 : kept.recovery();
    }

    /** False if the view is of a later recovery. It cannot number what that view certifies. */
    public boolean covers(long view) {
        return LeaderSchedule.recoveryOf(view) <= lastRecovery();
    }

    public long of(Message message) {
        Position after = message.positionAfter();
        return of(markAt(message.level(), after.batch().height(), after.view()), message.offset());
    }

    public long of(Receipt receipt) {
        BatchHeader batch = receipt.proof().batch().header();
        return of(markAt(batch.level(), batch.height(), viewOf(receipt)), receipt.offset());
    }

    /** @param view that of any certificate which covers the batch */
    public int markAt(int level, long height, long view) {
        return LevelRule.KAFKA_OFFSETS_JUMP.holdsAt(level) ? recoveryAt(height, view) : 0;
    }

    /** The last recovery before the batch at this height of the present log was logged. */
    public int recoveryAt(long height) {
        return recoveryAt(height, LeaderSchedule.firstViewOf(lastRecovery(), 1));
    }

    /** A later recovery may have certified the batch again. */
    private int recoveryAt(long height, long view) {
        return (int) LeaderSchedule.recoveryOf(kept == null ? view : kept.earliestViewOf(view, height));
    }
}
