package org.tallystick.consensus.message;

import static org.tallystick.ledger.codec.MalformedException.requireAtMost;
import static org.tallystick.ledger.codec.MalformedException.requireU64;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.governance.ApprovedRecovery;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.governance.SignedRecovery;
import org.tallystick.ledger.log.Retention;

/**
 * Shows that a node is alive, and how far its partitions have come.
 *
 * @param boot a random number chosen at each start
 * @param number counts up from each start, so that a loss shows
 * @param fitToLead false while the sender is catching up or may not vote
 * @param wantsSurvey asks the receiver to make its next heartbeat a survey
 * @param opinion what the sender makes of its peers
 * @param heights those that changed since the last heartbeat, or all of them in a survey
 */
public record Heartbeat(
        long boot,
        long number,
        boolean fitToLead,
        boolean wantsSurvey,
        @Nullable Survey survey,
        Opinion opinion,
        List<Height> heights)
        implements PeerMessage {
    static final int TYPE = 4;

    /**
     * Marks a heartbeat as a full answer.
     *
     * @param askerBoot shows that it was made after the asker started
     * @param lastSeen the highest counter that the asker signed before that start
     * @param recovery the last that the sender has enacted
     * @param approved the authorities' signatures of that recovery, if the sender has them
     */
    public record Survey(
            long askerBoot,
            @Nullable Signed<Statement.Progress> lastSeen,
            RecoveryBases recovery,
            @Nullable ApprovedRecovery approved)
            implements Encodable {
        /** From a node that knows of no recovery. */
        public Survey(long askerBoot, @Nullable Signed<Statement.Progress> lastSeen) {
            this(askerBoot, lastSeen, RecoveryBases.NONE, null);
        }

        public @Nullable SignedRecovery signedRecovery() {
            return approved == null ? null : new SignedRecovery(approved, recovery);
        }

        static Survey read(ByteReader in) {
            return new Survey(
                    in.i64(),
                    in.optional(rest -> Signed.read(rest, Statement.Progress.class)),
                    RecoveryBases.read(in),
                    in.optional(ApprovedRecovery::read));
        }

        @Override
        public void write(ByteWriter out) {
            out.i64(askerBoot).optional(lastSeen).put(recovery).optional(approved);
        }
    }

    /**
     * @param accused bit m is set if the sender thinks that member m should lead nothing
     * @param missed bit m is set if member m has fallen silent while the rest of a quorum goes on
     * @param isStopping the sender is about to stop, and wants to be handed no partition
     * @param strainMicros how much the sender's own disk and processor delay a slice at present
     * @param queueMicros how much the queues on its links delay a slice at present
     * @param clockMicros the sender's monotonic time
     * @param echoMicros the receiver's last such time, plus how long the sender has had it, which shows the round trip
     * @param heard the boot of the receiver's last heartbeat that the sender has had, plus that heartbeat's number. It shows
     *     without any clock that this one was sent later. The number is negative if the sender does not confirm its heights by it
     * @param storedStart the start number in the receiver's latest envelope on the sender's disk, or 0
     * @param hasSteppedDown the sender votes, although it is too short of disk speed or CPU to lead. It is only for operators
     * @param unheard bit m is set if the sender does not hear member m. It is only for operators too
     */
    public record Opinion(
            long accused,
            long missed,
            boolean isStopping,
            long strainMicros,
            long queueMicros,
            long clockMicros,
            long echoMicros,
            long heard,
            Fitness fitness,
            long storedStart,
            boolean hasSteppedDown,
            int unheard)
            implements Encodable {
        /** The last two travel in the upper half of {@code accused}, which names no member, and which level 2 ignores. */
        private static final long STEPPED_DOWN = 1L << 63;

        public Opinion {
            accused &= 0xffff_ffffL;
            unheard &= Integer.MAX_VALUE;
            requireU64(strainMicros);
            requireU64(queueMicros);
        }

        /** From a node that has had no heartbeat of the receiver's, and says nothing of its links, its disk and its clock. */
        public Opinion(long accused, boolean isStopping, long strainMicros, long clockMicros, long echoMicros) {
            this(
                    accused,
                    0,
                    isStopping,
                    strainMicros,
                    0,
                    clockMicros,
                    echoMicros,
                    0,
                    new Fitness(true, 0, Retention.BRIEF_MILLIS),
                    0,
                    false,
                    0);
        }

        static Opinion read(ByteReader in) {
            long accused = in.i64();
            return new Opinion(
                    accused,
                    in.i64(),
                    in.bool(),
                    in.u64(),
                    in.u64(),
                    in.i64(),
                    in.i64(),
                    in.i64(),
                    Fitness.read(in),
                    in.i64(),
                    (accused & STEPPED_DOWN) != 0,
                    (int) (accused >> Integer.SIZE));
        }

        @Override
        public void write(ByteWriter out) {
            out.i64(accused | ((long) unheard << Integer.SIZE) | (hasSteppedDown ? STEPPED_DOWN : 0))
                    .i64(missed)
                    .bool(isStopping)
                    .i64(strainMicros)
                    .i64(queueMicros)
                    .i64(clockMicros)
                    .i64(echoMicros)
                    .i64(heard);
            out.put(fitness).i64(storedStart);
        }
    }

    /**
     * What else a node needs to vote for a batch.
     *
     * @param wallMillis its time of day, or 0 if it does not say
     * @param steadyMillis for how long that has not leapt. It is rounded down to fit 7 bits, and ends where it no longer matters
     */
    public record Fitness(boolean hasRoom, long wallMillis, long steadyMillis) implements Encodable {
        private static final long UNIT_MILLIS = 4000;

        public Fitness {
            MalformedException.require(steadyMillis >= 0, "a clock cannot have been steady for less than no time");
            steadyMillis = Math.min(steadyMillis, Retention.BRIEF_MILLIS) / UNIT_MILLIS * UNIT_MILLIS;
        }

        static Fitness read(ByteReader in) {
            int state = in.u8();
            return new Fitness((state & 1) != 0, in.i64(), Retention.BRIEF_MILLIS - (state >> 1) * UNIT_MILLIS);
        }

        @Override
        public void write(ByteWriter out) {
            int missingUnits = (int) ((Retention.BRIEF_MILLIS - steadyMillis) / UNIT_MILLIS);
            out.u8((missingUnits << 1) | (hasRoom ? 1 : 0)).i64(wallMillis);
        }
    }

    public Heartbeat {
        requireU64(number);
        requireAtMost(Catalog.MAX_HOSTED_PER_GROUP + 1, heights);
    }

    static Heartbeat readBody(ByteReader in) {
        return new Heartbeat(
                in.i64(),
                in.u64(),
                in.bool(),
                in.bool(),
                in.optional(Survey::read),
                Opinion.read(in),
                PackedHeights.read(in, Catalog.MAX_HOSTED_PER_GROUP + 1));
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(TYPE)
                .i64(boot)
                .i64(number)
                .bool(fitToLead)
                .bool(wantsSurvey)
                .optional(survey)
                .put(opinion)
                .put(PackedHeights.of(heights));
    }
}
