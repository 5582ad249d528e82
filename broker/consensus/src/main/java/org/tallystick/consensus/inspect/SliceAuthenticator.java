package org.tallystick.consensus.inspect;

import static org.tallystick.ledger.proof.InvalidProofException.check;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.tallystick.consensus.env.Timings;
import org.tallystick.consensus.inspect.KnownApps.App;
import org.tallystick.consensus.message.BadSignature;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Relay;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.crypto.SignatureCache;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Courier;
import org.tallystick.ledger.log.Authenticator;
import org.tallystick.ledger.log.Authorship;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.rate.TokenBucket;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.Seat;

/**
 * Decides whether a slice comes from its publisher (P6): by this node's tag if that will do, and else by the signature. Only
 * the app and this node know the tag's key, so it proves as much, but to this node alone. Thread-safe.
 */
final class SliceAuthenticator {
    private static final long UNSUSPECTED = Long.MIN_VALUE;

    /** The slices of one request share a signature, and arrive together. */
    private static final int REMEMBERED_SIGNATURES = 1 << 14;

    /** A member's apps may take about a twentieth of a core with slices that lack this node's tag. */
    private static final int UNTAGGED_PER_SECOND = 1_000;

    /** These run on the replica's thread. Each is enough to judge one partition's leader. */
    private static final int LATE_CHECKS_PER_SECOND = 50;

    private static final int CHARTERS_PER_SECOND = 10;

    private final Seat seat;
    private final Supplier<Roster> rosters;
    private final KnownApps apps;
    private final LongSupplier clockMicros;
    private final SignatureCache signatures = new SignatureCache(REMEMBERED_SIGNATURES);
    // One for each member, so that none can use up another's.
    private final TokenBucket[] untaggedByIssuer;
    private final TokenBucket[] lateChecksByIssuer;
    private final TokenBucket[] chartersByIssuer;
    private final TokenBucket[] chartersByCourier;
    private final AtomicLongArray suspectedUntil;
    private final LongAdder signatureChecks = new LongAdder();

    SliceAuthenticator(Seat seat, Supplier<Roster> rosters, KnownApps apps, LongSupplier clockMicros) {
        this.seat = seat;
        this.apps = apps;
        this.rosters = rosters;
        this.clockMicros = clockMicros;
        untaggedByIssuer = TokenBucket.several(seat.size(), 1_000_000 / UNTAGGED_PER_SECOND, UNTAGGED_PER_SECOND);
        lateChecksByIssuer =
                TokenBucket.several(seat.size(), 1_000_000 / LATE_CHECKS_PER_SECOND, LATE_CHECKS_PER_SECOND / 2);
        chartersByIssuer = TokenBucket.several(seat.size(), 1_000_000 / CHARTERS_PER_SECOND, CHARTERS_PER_SECOND);
        chartersByCourier = TokenBucket.several(seat.size(), 1_000_000 / CHARTERS_PER_SECOND, CHARTERS_PER_SECOND);
        suspectedUntil = new AtomicLongArray(seat.size());
        for (int member = 0; member < seat.size(); member++) {
            suspectedUntil.set(member, UNSUSPECTED);
        }
    }

    long signatureChecks() {
        return signatureChecks.sum();
    }

    /** The connection has shown that the app itself is sending this. */
    SliceVerdict fromClient(Submission submission, boolean topicChecksSignatures) {
        int epoch = rosters.get().epoch();
        Slice slice = submission.slice();
        Authenticator authenticator = submission.authenticator();
        App app = apps.find(slice);
        if (app != null && isGovernance(slice) && Catalog.holdsACharter(slice)) {
            TokenBucket[] budgets = Courier.carriesGovernance(slice.header()) ? chartersByCourier : chartersByIssuer;
            if (!trySpend(budgets[app.issuer])) {
                return SliceVerdict.Declined.UNCHECKED;
            }
        }
        if (app == null || apps.isVoid(app) || isOversizedCommand(slice)) {
            return SliceVerdict.Declined.NOT_AUTHENTIC;
        }
        boolean isTagged = app.hasTagged(slice.digest(), authenticator, seat.member());
        if (isTagged && !topicChecksSignatures && !isGovernance(slice) && !suspects(app.issuer)) {
            return new AuthenticSlice(this, submission, epoch, true, false);
        }
        if (!isTagged && !trySpend(untaggedByIssuer[app.issuer])) {
            return SliceVerdict.Declined.UNCHECKED;
        }
        if (!isSigned(app, slice.header(), slice.authorship())) {

            return SliceVerdict.Declined.NOT_AUTHENTIC;
        }
        // Without tags, every other replica has to check the signature too.
        return new AuthenticSlice(
                this,
                topicChecksSignatures ? new Submission(slice, authenticator.withoutTags()) : submission,
                epoch,
                false,
                true);
    }

    /**
     * True if every slice is vouched for by its tag, and nothing in the message calls for a publisher's signature. In
     * the normal case this is the only check of authorship (P6), because {@link #admits} is then not called.
     */
    boolean tagsSuffice(PeerMessage message) {
        return switch (message) {
            case Relay relay -> !relay.isLate() && tagsSuffice(relay);
            case Proposal proposal -> tagsSuffice(proposal);
            case BadSignature _ -> false;
            default -> true;
        };
    }

    private boolean tagsSuffice(Relay relay) {
        for (Submission submission : relay.submissions()) {
            App app = apps.remembered(submission.slice());
            if (app == null
                    || apps.isVoid(app)
                    || suspects(app.issuer)
                    || !isVouchedByTag(app, submission.slice(), submission.authenticator())) {
                return false;
            }
        }
        return true;
    }

    private boolean tagsSuffice(Proposal proposal) {
        for (Proposal.Entry entry : proposal.entries()) {
            List<Slice> slices = entry.batch().slices();
            int count = Math.min(slices.size(), entry.authenticators().size());
            for (int i = 0; i < count; i++) {
                Authenticator authenticator = entry.authenticators().get(i);
                App app = apps.remembered(slices.get(i));
                if (app == null
                        || !countsIn(entry.batch(), app)
                        || !isVouchedByTag(app, slices.get(i), authenticator)) {
                    return false;
                }
            }
        }
        return true;
    }

    /** A late slice may get a leader blamed, so it must be one that every honest member would accept. */
    void inspect(Relay relay, boolean tagsSuffice, InspectedMessage result) throws InvalidProofException {
        int epoch = result.roster().epoch();
        var slices = new ArrayList<AuthenticSlice>(relay.submissions().size());
        for (Submission submission : relay.submissions()) {
            if (tagsSuffice) {
                slices.add(new AuthenticSlice(this, submission, epoch, true, false));
                continue;
            }
            Slice slice = submission.slice();
            App app = appOf(slice);
            if (apps.isVoid(app)) {
                continue;
            }
            boolean isTagged = isVouchedByTag(app, slice, submission.authenticator());
            if (isTagged && !relay.isLate() && !suspects(app.issuer)) {
                slices.add(new AuthenticSlice(this, submission, epoch, true, false));
            } else if (isSignedElseNote(app, slice, submission.authenticator(), result)) {
                slices.add(new AuthenticSlice(this, submission, epoch, isTagged, true));
            }
        }
        result.slices = slices;
    }

    /** A follower takes even a suspect's tag. To refuse what the leader took would only leave the batch stuck. */
    boolean admits(Proposal.Entry entry, InspectedMessage result) throws InvalidProofException {
        List<Slice> slices = entry.batch().slices();

        for (int i = 0; i < slices.size(); i++) {
            Slice slice = slices.get(i);
            Authenticator authenticator = entry.authenticators().get(i);
            App app = appOf(slice);
            if (!countsIn(entry.batch(), app)
                    || (!isVouchedByTag(app, slice, authenticator)
                            && !isSignedElseNote(app, slice, authenticator, result))) {
                return false;
            }
        }
        return true;
    }

    /**
     * Readers name the member that held the seat in the batch's epoch. So a credential must be of that epoch as well as of
     * this one, or a leader could log a successor's message under the name of the member that it replaced (P10).
     */
    private boolean countsIn(Batch batch, App app) {
        return app.firstEpoch <= batch.epoch() && !apps.isVoid(app);
    }

    /**
     * The tag covers the signature, and nobody else could have made it, so a good tag on a bad signature is the app's own
     * doing. Its member can issue any number of apps, so the suspicion falls on all of them.
     */
    boolean provesMalice(BadSignature badSignature) throws InvalidProofException {
        App app = apps.find(
                badSignature.header().publisher(), badSignature.authorship().issuerSignature());
        if (app == null) {
            throw new InvalidProofException("a slice that is called badly signed has no valid credential");
        }
        Digest slice = Slice.digestOf(badSignature.header(), badSignature.authorship());
        if (apps.isVoid(app)
                || suspects(app.issuer)
                || !app.hasTagged(slice, badSignature.authenticator(), seat.member())) {
            return false;
        }
        check(
                !isSigned(app, badSignature.header(), badSignature.authorship()),
                "a slice that is called badly signed is well signed");
        suspectedUntil.set(app.issuer, clockMicros.getAsLong() + Timings.SUSPICION_MICROS);
        return true;
    }

    boolean isIssuedAfter(int epoch, Submission submission) {
        App app = apps.find(submission.slice());
        return app == null || app.firstEpoch > epoch;
    }

    boolean isVoid(Submission submission) {
        App app = apps.find(submission.slice());
        return app == null || apps.isVoid(app);
    }

    /** For a slice that was taken on its tag. */
    boolean tryCheckSignature(Submission submission) {
        SliceHeader header = submission.header();
        if (!trySpend(lateChecksByIssuer[header.publisher().app().member()])) {
            return false;
        }
        App app = apps.find(submission.slice());
        return app != null && isSigned(app, header, submission.slice().authorship());
    }

    private synchronized boolean trySpend(TokenBucket budget) {
        return budget.trySpend(clockMicros.getAsLong());
    }

    boolean suspects(int member) {
        long until = suspectedUntil.get(member);
        return until != UNSUSPECTED && clockMicros.getAsLong() < until;
    }

    /** Every honest member judges a credential alike, so none passes on a slice that fails here. */
    private App appOf(Slice slice) throws InvalidProofException {
        App app = isOversizedCommand(slice) ? null : apps.find(slice);
        if (app == null) {
            throw new InvalidProofException("no credential entitles anyone to a slice");
        }
        return app;
    }

    private boolean isVouchedByTag(App app, Slice slice, Authenticator authenticator) {
        return !isGovernance(slice) && app.hasTagged(slice.digest(), authenticator, seat.member());
    }

    /**
     * The sender may be honest, and have been misled by a tag that was good for it. One bad signature settles the matter for
     * that member's apps in this message: an honest sender will learn of it, and send their good slices again.
     */
    private boolean isSignedElseNote(App app, Slice slice, Authenticator authenticator, InspectedMessage result) {
        if (result.hasBadSignatureOf(app.issuer)) {
            return false;
        }
        if (isSigned(app, slice.header(), slice.authorship())) {
            return true;
        }
        result.add(BadSignature.of(slice, authenticator));
        return false;
    }

    private boolean isSigned(App app, SliceHeader header, Authorship authorship) {
        byte[] message = authorship.signedMessage(seat.roster().exchange(), header);
        Signature signature = authorship.signature();
        signatureChecks.increment();
        return signatures.verifies(app.key, message, signature);
    }

    private static boolean isGovernance(Slice slice) {
        return slice.partition() == Catalog.GOVERNANCE_PARTITION;
    }

    private boolean isOversizedCommand(Slice slice) {
        return isGovernance(slice) && Catalog.isTooLong(slice, rosters.get());
    }
}
