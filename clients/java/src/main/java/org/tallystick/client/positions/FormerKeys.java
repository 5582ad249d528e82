package org.tallystick.client.positions;

import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.crypto.VerifyingKey;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.PublisherRules;
import org.tallystick.ledger.log.RowKey;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Credential;
import org.tallystick.ledger.roster.SeatHistory;

/** The keys behind an app's other credentials, each as its {@link RowKey#signerOf short hash}. */
public final class FormerKeys {
    private FormerKeys() {}

    /** The app's key and its issuer's, since a thief of either could have written under it. None if they are the client's own keys. */
    public static List<Long> of(@Nullable Credential writer, PositionsClient client) {
        return writer == null || writer.app().equals(client.app())
                ? List.of()
                : Stream.of(
                                writer.issuerIn(client.roster()),
                                writer.app().keys().signing())
                        .filter(Objects::nonNull)
                        .map(RowKey::signerOf)
                        .toList();
    }

    public static CompletableFuture<Set<Long>> revokedAmong(Set<Long> keys, AppId app, PositionsClient client) {
        return keys.isEmpty()
                ? CompletableFuture.completedFuture(Set.of())
                : client.readProvenCatalog(catalog -> revokedAmong(keys, app, catalog));
    }

    /** Tells, of lists among these keys that have written a position, whether a thief may have had one of them. */
    static CompletableFuture<Predicate<List<Long>>> suspicionAmong(Set<Long> keys, PositionsClient client) {
        return keys.isEmpty()
                ? CompletableFuture.completedFuture(writers -> false)
                : client.readProvenCatalog(catalog -> suspicionAmong(keys, client.app(), catalog));
    }

    /**
     * A revoked key is suspect unless its member has said that it was only replaced. The thief of an authority key could have issued itself
     * a key, and said the same of that. So beside a void issuer, each needs that word from after the voiding.
     */
    private static Predicate<List<Long>> suspicionAmong(Set<Long> keys, AppId app, Catalog catalog) {
        SeatHistory seats = catalog.roster().seatHistory();
        Set<Long> voidIssuers = hashesOf(seats.voidIssuersOf(app.member()));
        var appKeys = new HashSet<>(keys);
        appKeys.removeAll(hashesOf(seats.authoritiesOf(app.member())));
        appKeys.removeAll(List.of(RowKey.signerOf(app.keys().signing()), FirstLevelChoice.LOWEST_OF_SEVERAL));
        long name = RowKey.nameOf(app.member(), app.name());
        var leaked = new HashSet<>(revokedAmong(appKeys, app, catalog));
        leaked.removeIf(key -> catalog.publisherRules().isRevokedAsReplaced(name, key, 0));
        var unvouched = new HashSet<>(appKeys);
        unvouched.removeIf(key -> catalog.publisherRules().isRevokedAsReplaced(name, key, voidIssuers.size()));
        return writers -> !Collections.disjoint(writers, leaked)
                || (!Collections.disjoint(writers, voidIssuers) && !Collections.disjoint(writers, unvouched));
    }

    private static Set<Long> hashesOf(Collection<VerifyingKey> keys) {
        return keys.stream().map(RowKey::signerOf).collect(Collectors.toSet());
    }

    private static Set<Long> revokedAmong(Set<Long> keys, AppId app, Catalog catalog) {
        Set<Long> voidIssuers = hashesOf(catalog.roster().seatHistory().voidIssuersOf(app.member()));
        long name = RowKey.nameOf(app.member(), app.name());
        return keys.stream()
                .filter(key -> voidIssuers.contains(key)
                        || catalog.publisherRules().revokedAt(name, key) != PublisherRules.NEVER)
                .collect(Collectors.toSet());
    }
}
