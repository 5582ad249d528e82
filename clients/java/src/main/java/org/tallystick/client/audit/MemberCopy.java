package org.tallystick.client.audit;

import static org.tallystick.ledger.proof.InvalidProofException.check;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.audit.AuditedLog;
import org.tallystick.ledger.audit.ChainAudit;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** One member's copy of one log, verified as it is read. */
final class MemberCopy {
    private static final int RANGE_BYTES = Limits.MIB;
    static final long RETRY_MILLIS = 100;

    /** Why the copy cannot be read further. */
    static final class Flaw extends Exception {
        private static final long serialVersionUID = 1;

        /** True if the member is away or behind, and so would be for other logs too. */
        final boolean isAbsence;

        /** True if that is what an honest member says of a topic that is closed to the app. */
        final boolean isDenial;

        Flaw(String what, boolean isAbsence) {
            this(what, isAbsence, false);
        }

        private Flaw(String what, boolean isAbsence, boolean isDenial) {
            super(what);
            this.isDenial = isDenial;
            this.isAbsence = isAbsence;
        }
    }

    final int member;

    private final Auditor auditor;
    private final AuditedLog log;
    private ChainAudit chain;
    private long height;
    private long ranges;
    private @Nullable ChainHead trimPoint;

    /** @param after the batch that it reads on from, if that is known */
    MemberCopy(Auditor auditor, AuditedLog log, int member, long height, @Nullable ChainHead after) {
        this.auditor = auditor;
        this.log = log;
        this.member = member;
        this.height = height;
        chain = auditor.chainOf(log, after);
    }

    long height() {
        return height;
    }

    /** How many it has served. */
    long ranges() {
        return ranges;
    }

    /** Since the last jump. */
    ChainAudit.@Nullable Extent extent() {
        return chain.extent();
    }

    /** Where it last jumped to, on proof that the batches before had expired. */
    @Nullable
    ChainHead trimPoint() {
        return trimPoint;
    }

    /**
     * The next range, or null after a jump to the trim point.
     *
     * @param patience how long the member may be behind or busy. Members learn of a batch at slightly different times.
     */
    @Nullable
    CertifiedRange next(long untilHeight, Duration patience) throws Flaw, InterruptedException {
        long deadline = System.nanoTime() + patience.toNanos();
        while (true) {
            ToClient answer = auditor.await(
                    log, member, id -> new ToNode.Fetch(id, log.partition(), height, untilHeight, RANGE_BYTES));
            Flaw refusal;
            try {
                if (answer instanceof ToClient.Fetched fetched && fetched.range() != null) {
                    return take(fetched.range());
                } else if (answer instanceof ToClient.Trimmed trimmed) {
                    jumpTo(trimmed.proof());
                    return null;
                }
                refusal = refusalIn(answer, untilHeight);
            } catch (InvalidProofException e) {
                // An honest member may still be waiting for the checkpoint that anchors its certificates.
                refusal = e.isOutdated()
                        ? new Flaw("has only retired keys' word for height " + (height + 1), true)
                        : new Flaw("serves false data: " + e.getMessage(), false);
            }
            if (!refusal.isAbsence || System.nanoTime() - deadline >= 0) {
                throw refusal;
            }
            Thread.sleep(RETRY_MILLIS);
        }
    }

    private CertifiedRange take(CertifiedRange range) throws InvalidProofException {
        check(
                range.first().height() == height + 1,
                ChainAudit.placeOf(range.first().header()) + " comes where height " + (height + 1) + " should");
        log.checkHolds(range.first().header());
        requireKeysInUse(range);
        chain.add(range);
        ranges++;
        height = range.last().height();
        return range;
    }

    /** A file may be older than a change of keys, so {@link ChainAudit} only marks that. A live member can show an anchor, and must. */
    private void requireKeysInUse(CertifiedRange range) throws InvalidProofException {
        try {
            auditor.verifierOf(log).verify(range);
        } catch (InvalidProofException e) {
            if (!e.isOutdated()) {
                // It says where the flaw is.
                chain.add(range);
            }
            throw e;
        }
    }

    private void jumpTo(CertifiedCheckpoint proof) throws InvalidProofException, Flaw {
        log.checkHolds(proof.batch().header());
        ChainHead start = proof.checkpoint().start().head();
        check(
                start.height() > height,
                "it says that height " + (height + 1) + " has expired, which its own checkpoint keeps");
        auditor.verifierOf(log).verify(proof);
        if (auditor.mayBeLost(log, proof.batch().certificate())) {
            throw new Flaw(
                    "says that height " + (height + 1) + " has expired, by a checkpoint that a recovery gave up",
                    false);
        }
        chain = auditor.chainOf(log, start);
        height = start.height();
        trimPoint = start;
    }

    private Flaw refusalIn(ToClient answer, long untilHeight) {
        if (!(answer instanceof ToClient.Failed failed)) {
            return new Flaw("has it only up to height " + height + ", and others prove height " + untilHeight, true);
        }
        return switch (failed.problem()) {
            case DAMAGED -> new Flaw("says that its copy is damaged at height " + (height + 1) + offset(), false);
            case FORBIDDEN -> new Flaw("says that this app may not read it", false, true);
            case UNKNOWN_PARTITION -> new Flaw("does not know it", true, true);
            case UNAVAILABLE -> new Flaw("is catching up, or cannot reach its cold history", true);
            case BUSY -> new Flaw("is too busy to serve it", true);
        };
    }

    private String offset() {
        ChainAudit.Extent good = chain.extent();
        return good == null ? "" : ", from offset " + good.last().nextOffset();
    }
}
