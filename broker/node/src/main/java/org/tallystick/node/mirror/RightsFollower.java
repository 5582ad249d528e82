package org.tallystick.node.mirror;

import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.trust.LatestRoster;
import org.tallystick.serving.ReadRights;

/** Keeps a mirror's rights up with the governance log. Thread-safe. */
public final class RightsFollower {
    /** A mirror that is cut off from the members cannot hear of a revocation, so it serves for no longer than this. */
    static final Duration TRUST = Duration.ofMinutes(1);

    static final Duration PERIOD = Duration.ofSeconds(1);

    /** The mirror's own client. */
    public interface Source {
        /** Works the rights out from the latest catalog, on the catalog's thread. Empty unless a quorum has confirmed that catalog. */
        CompletableFuture<Optional<ReadRights>> read(Function<Catalog, ReadRights> reader);
    }

    private record Confirmed(ReadRights rights, long askedAtNanos) {}

    private final Source source;
    private final Supplier<Roster> provenRoster;
    private final LatestRoster rosters;
    private final LongSupplier nanos;
    private volatile @Nullable Confirmed confirmed;

    RightsFollower(Source source, Supplier<Roster> provenRoster, LatestRoster rosters, LongSupplier nanos) {
        this.source = source;
        this.provenRoster = provenRoster;
        this.rosters = rosters;
        this.nanos = nanos;
    }

    /** Waits for the members. Returns what kept them from confirming the log, or null if they have. */
    @Nullable
    String renew() {
        long askedAtNanos = nanos.getAsLong();
        try {
            Optional<ReadRights> read = source.read(this::rightsBy).join();
            // The catalog's roster lacks the proofs of its changes. A member sends those ahead of any answer.
            rosters.learn(provenRoster.get());
            read.ifPresent(rights -> confirmed = new Confirmed(rights, askedAtNanos));
            return read.isPresent() ? null : "Too few members have answered. Check their status.";
        } catch (CompletionException e) {
            return String.valueOf(Objects.requireNonNullElse(e.getCause(), e).getMessage());
        }
    }

    private ReadRights rightsBy(Catalog catalog) {
        rosters.learn(catalog.roster());
        Confirmed last = confirmed;
        return last != null && last.rights.head.equals(catalog.head()) ? last.rights : new ReadRights(catalog, rosters);
    }

    /** Null if no quorum has confirmed them lately. */
    @Nullable
    ReadRights current() {
        Confirmed last = confirmed;
        return last != null && nanos.getAsLong() - last.askedAtNanos < TRUST.toNanos() ? last.rights : null;
    }
}
