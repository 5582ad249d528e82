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

/**
 * The apps whose credentials this node has checked, with their keys. A new one costs a signature check and a key
 * agreement. The whole credential is compared, signature and all, so no verdict depends on what is remembered. Thread-safe.
 */
final class KnownApps {
    private static final int REMEMBERED_CREDENTIALS = 100_000;
    private static final int RECENT_PUBLISHERS = 1 << 17;

    static final class App {
        final int issuer;
        /** The epoch in which the key that issued its credential came in. */
        final int firstEpoch;
        /** The object is kept because its first use is slow. */
        final VerifyingKey key;
        /** Null if the app's key is one that would make the shared secret public. */
        private final @Nullable TagKey tagKey;

        private final VerifyingKey authority;

        /** An epoch in which that key's credentials were found to count. A lost update only costs a second look. */
        private int validIn = -1;

        private App(int issuer, int firstEpoch, VerifyingKey authority, VerifyingKey key, @Nullable TagKey tagKey) {
            this.authority = authority;
            this.issuer = issuer;
            this.firstEpoch = firstEpoch;
            this.key = key;
            this.tagKey = tagKey;
        }

        boolean hasTagged(Digest slice, Authenticator authenticator, int member) {
            return tagKey != null && authenticator.hasValidTag(member, tagKey, slice);
        }
    }

    private record Recent(PublisherId publisher, Signature issuerSignature, App app) {}

    private final Supplier<Roster> rosters;
    private final AgreementSecret secret;
    private final LongAdder checks = new LongAdder();

    /** In front of the cache, and shared without locks: entries are immutable, and a lost one is only made again. */
    private final @Nullable Recent[] recent = new Recent[RECENT_PUBLISHERS];

    private final Cache<Credential, App> byCredential = Caffeine.newBuilder()
            .maximumSize(REMEMBERED_CREDENTIALS)
            .executor(Runnable::run)
            .build();

    KnownApps(Supplier<Roster> rosters, AgreementSecret secret) {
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
        return find(slice.header().publisher(), slice.issuerSignature());
    }

    @Nullable
    App find(PublisherId publisher, Signature issuerSignature) {
        App app = remembered(publisher, issuerSignature);
        return app != null ? app : check(new Credential(publisher.app(), issuerSignature));
    }

    /** Null if finding out would take public-key work. */
    @Nullable
    App remembered(Slice slice) {
        return remembered(slice.header().publisher(), slice.issuerSignature());
    }

    private @Nullable App remembered(PublisherId publisher, Signature issuerSignature) {
        int slot = publisher.hashCode() & (RECENT_PUBLISHERS - 1);
        // Two places for each, or a few busy publishers would keep pushing each other out.
        for (int way = 0; way < 2; way++) {
            Recent entry = recent[slot ^ way];
            if (entry != null && entry.publisher.equals(publisher) && entry.issuerSignature.equals(issuerSignature)) {
                return entry.app;
            }
        }
        App app = byCredential.getIfPresent(new Credential(publisher.app(), issuerSignature));
        if (app != null) {
            recent[recent[slot] == null || recent[slot ^ 1] != null ? slot : slot ^ 1] =
                    new Recent(publisher, issuerSignature, app);
        }
        return app;
    }

    private @Nullable App check(Credential credential) {
        checks.increment();
        Roster roster = rosters.get();
        VerifyingKey authority = credential.issuerIn(roster);
        if (authority == null) {
            return null;
        }
        var id = credential.app();
        var app = new App(
                id.member(),
                roster.seatHistory().firstEpochOf(id.member(), authority),
                authority,
                id.keys().signing(),
                secret.agree(id.keys().agreement(), roster.exchange(), id).orElse(null));
        byCredential.put(credential, app);
        return app;
    }
}
