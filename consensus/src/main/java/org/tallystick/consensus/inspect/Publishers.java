package org.tallystick.consensus.inspect;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.Seat;
import org.tallystick.ledger.crypto.AgreementSecret;
import org.tallystick.ledger.crypto.PublicKeys;
import org.tallystick.ledger.crypto.SignatureCache;
import org.tallystick.ledger.crypto.TagKey;
import org.tallystick.ledger.crypto.VerifyingKey;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.log.Authorship;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.roster.Credential;

/** Decides whether a slice comes from its publisher. Remembers credentials, because a new one is costly. Thread-safe. */
final class Publishers {
    private static final int REMEMBERED_CREDENTIALS = 100_000;

    /** Keeps the key object too, because its first use is slow. */
    private record Known(VerifyingKey key, Optional<TagKey> tagKey) {}

    private final Seat seat;
    private final AgreementSecret secret;
    private final SignatureCache signatures;
    // Keyed by the whole credential, signature and all, so that the verdict never depends on what is remembered.
    private final Cache<Credential, Known> known = Caffeine.newBuilder()
            .maximumSize(REMEMBERED_CREDENTIALS)
            .executor(Runnable::run)
            .build();

    Publishers(Seat seat, AgreementSecret secret, SignatureCache signatures) {
        this.seat = seat;
        this.secret = secret;
        this.signatures = signatures;
    }

    /** The check that every honest member is sure to agree with. */
    boolean isSigned(Submission submission) {
        Known app = lookUp(submission);
        return app != null && isSignedBy(app, submission.slice());
    }

    /** The cheap check. Only the app and this node know the tag's key, so it proves as much to this node. */
    boolean isTaggedOrSigned(Submission submission) {
        Known app = lookUp(submission);
        if (app == null) {
            return false;
        }
        Slice slice = submission.slice();
        return (app.tagKey().isPresent()
                        && submission
                                .admission()
                                .hasValidTag(seat.member(), app.tagKey().get(), slice))
                || isSignedBy(app, slice);
    }

    private boolean isSignedBy(Known app, Slice slice) {
        Authorship authorship = slice.authorship();
        return signatures.verifies(
                app.key(), authorship.signedMessage(seat.roster().exchange(), slice.header()), authorship.signature());
    }

    /** Null if no credential entitles anyone to this slice. */
    private @Nullable Known lookUp(Submission submission) {
        Records records = submission.slice().records();
        if (submission.header().partition() == Catalog.GOVERNANCE_PARTITION
                && records.sizeBytes() > records.count() * Catalog.MAX_COMMAND_BYTES) {
            return null;
        }
        Credential credential = submission.credential();
        Known app = known.getIfPresent(credential);
        if (app == null && credential.isValidIn(seat.roster())) {
            PublicKeys keys = credential.app().keys();
            app = new Known(
                    keys.signing(), secret.agree(keys.agreement(), seat.roster().exchange(), credential.app()));
            known.put(credential, app);
        }
        return app;
    }
}
