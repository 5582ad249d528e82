package org.tallystick.gateway.claim;

import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.tallystick.gateway.app.KnownTopics;
import org.tallystick.ledger.roster.Address;

/**
 * The last growths that the other gateways have seen. P2: a gateway that reaches no quorum of group 0 gives no count of partitions that may be lower than
 * one which a peer has given. Thread-safe.
 */
public final class PeerSights {
    private record Report(long grownAtHeight, long atNanos) {}

    private final Map<Address, Report> reports = new ConcurrentHashMap<>();
    private final Map<Address, CompletableFuture<Void>> nextProbes = new ConcurrentHashMap<>();

    PeerSights() {}

    /** A peer that has restarted reports none, though its clients still have its counts. */
    public void onReported(Address peer, long grownAtHeight) {
        if (grownAtHeight > 0) {
            reports.put(peer, new Report(grownAtHeight, System.nanoTime()));
        }
    }

    void onProbeEnded(Address peer) {
        CompletableFuture<Void> awaited = nextProbes.remove(peer);
        if (awaited != null) {
            awaited.complete(null);
        }
    }

    /** Completes with a probe that began after this call. */
    CompletableFuture<Void> whenProbedAgain(Address peer) {
        return nextProbeOf(peer).thenCompose(_ -> nextProbeOf(peer));
    }

    private CompletableFuture<Void> nextProbeOf(Address peer) {
        return nextProbes.computeIfAbsent(peer, _ -> new CompletableFuture<>());
    }

    /** A quorum's later answer overrules a report, since a recovery may have lost a growth. */
    public boolean isAnyBeyond(KnownTopics.Sight own) {
        OptionalLong confirmedAtNanos = own.confirmedAtNanos();
        return reports.values().stream()
                .anyMatch(report -> report.grownAtHeight > own.grownAtHeight()
                        && (confirmedAtNanos.isEmpty() || report.atNanos - confirmedAtNanos.getAsLong() > 0));
    }
}
