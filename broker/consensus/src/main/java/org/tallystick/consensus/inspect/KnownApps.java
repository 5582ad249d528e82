package org.tallystick.consensus.inspect;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.crypto.AgreementSecret;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.crypto.TagKey;
import org.tallystick.ledger.crypto.VerifyingKey;
import org.tallystick.ledger.log.Authenticator;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.roster.Credential;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.Seat;

/**
 * The apps whose credentials this node has checked, with their keys. A new one costs a signature check and a key
 * agreement. The whole credential is compared, signature and all, so no verdict depends on what is remembered. Thread-safe.
 */
final class KnownApps {
    private static final int REMEMBERED_CREDENTIALS = 100_000;
    private static final int RECENT_CREDENTIALS = 1 << 17;

    static final class App {
        final int issuer;
        /** The epoch in which the key that issued its credential came in. */
        final int firstEpoch;
        /** The object is kept because its first use is slow. */
        final VerifyingKey key;
        /** Null if the app's key is one that would make the shared secret public. */
        private final @Nullable TagKey tagKey;

        private final VerifyingKey authority;

        /** Its byte form, which a slice can compare without decoding its own. */
        private final byte[] credential;

        /** An epoch in which that key's credentials were found to count. A lost update only costs a second look. */
        private int validIn = -1;

        private App(Credential credential, int firstEpoch, VerifyingKey authority, @Nullable TagKey tagKey) {
            this.credential = credential.encode();
            this.authority = authority;
            this.issuer = credential.app().member();
            this.firstEpoch = firstEpoch;
            this.key = credential.app().keys().signing();
            this.tagKey = tagKey;
        }

        boolean hasTagged(Digest slice, Authenticator authenticator, int member) {
            return tagKey != null && authenticator.hasValidTag(member, tagKey, slice);
        }
    }

    private final Seat seat;
    private final Supplier<Roster> rosters;
    private final AgreementSecret secret;
    private final LongAdder checks = new LongAdder();

    /** In front of the cache, and shared without locks: what identifies an entry is final, and a lost one is only found again. */
    private final @Nullable App[] recent = new App[RECENT_CREDENTIALS];

    private final Cache<Credential, App> byCredential = Caffeine.newBuilder()
            .maximumSize(REMEMBERED_CREDENTIALS)
            .executor(Runnable::run)
            .build();

    KnownApps(Seat seat, Supplier<Roster> rosters, AgreementSecret secret) {
        this.seat = seat;
        this.rosters = rosters;
        this.secret = secret;
    }

    long credentialChecks() {
        return checks.sum();
    }

    /** True if the key that issued its credential has been retired with all that it issued. */
    boolean isVoid(App app) {
        Roster roster = rosters.get();
        if (app.validIn != roster.epoch()) {
            if (!roster.seatHistory().issuersOf(app.issuer).contains(app.authority)) {
                return true;
            }
            app.validIn = roster.epoch();
        }
        return false;
    }

    /** Null if no authority of its seat ever issued the credential. */
    @Nullable
    App find(Slice slice) {
        App app = remembered(slice);
        return app != null ? app : find(slice.publisher(), slice.issuerSignature());
    }

    @Nullable
    App find(PublisherId publisher, Signature issuerSignature) {
        return find(new Credential(publisher.app(), issuerSignature));
    }

    boolean remembers(Credential credential) {
        return byCredential.getIfPresent(credential) != null;
    }

    @Nullable
    App find(Credential credential) {
        App app = byCredential.getIfPresent(credential);
        return app != null ? app : check(credential);
    }

    /** Null if finding out would take public-key work. */
    @Nullable
    App remembered(Slice slice) {
        int slot = slice.credentialHashCode() & (RECENT_CREDENTIALS - 1);
        // Two places for each, or a few busy apps would keep pushing each other out.
        for (int way = 0; way < 2; way++) {
            App app = recent[slot ^ way];
            if (app != null && slice.hasCredential(app.credential)) {
                return app;
            }
        }
        App app = byCredential.getIfPresent(new Credential(slice.publisher().app(), slice.issuerSignature()));
        if (app != null) {
            recent[recent[slot] == null || recent[slot ^ 1] != null ? slot : slot ^ 1] = app;
        }
        return app;
    }

    private @Nullable App check(Credential credential) {
        checks.increment();
        Roster roster = rosters.get();
        VerifyingKey authority = credential.issuerIn(roster);
        // A new seat's apps wait until the node has started again with room for them.
        if (authority == null || credential.app().member() >= seat.size()) {
            return null;
        }
        var id = credential.app();
        var app = new App(
                credential,
                roster.seatHistory().firstEpochOf(id.member(), authority),
                authority,
                secret.agree(id.keys().agreement(), roster.exchange(), id).orElse(null));
        byCredential.put(credential, app);
        return app;
    }
}
