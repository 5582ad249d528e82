package org.tallystick.client;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.PublisherRules;
import org.tallystick.ledger.log.RowKey;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Credential;
import org.tallystick.ledger.roster.SeatHistory;

/** The keys behind an app's other credentials, each as its {@link RowKey#signerOf short hash}. */
final class FormerKeys {
    private FormerKeys() {}

    /** The app's key and its issuer's, since a thief of either could have written under it. None if they are the client's own keys. */
    static List<Long> of(@Nullable Credential writer, TallyClient client) {
        return writer == null || writer.app().equals(client.app())
                ? List.of()
                : Stream.of(
                                writer.issuerIn(client.roster()),
                                writer.app().keys().signing())
                        .filter(Objects::nonNull)
                        .map(RowKey::signerOf)
                        .toList();
    }

    static CompletableFuture<Set<Long>> revokedAmong(Set<Long> keys, AppId app, TallyClient client) {
        return keys.isEmpty()
                ? CompletableFuture.completedFuture(Set.of())
                : client.governance().readProven(catalog -> revokedAmong(keys, app, catalog));
    }

    /** Those that are revoked, unless their member has said that they were only replaced. */
    static CompletableFuture<Set<Long>> suspectAmong(Set<Long> keys, TallyClient client) {
        long name = RowKey.nameOf(client.app().member(), client.app().name());
        return keys.isEmpty()
                ? CompletableFuture.completedFuture(Set.of())
                : client.governance()
                        .readProven(catalog -> revokedAmong(keys, client.app(), catalog).stream()
                                .filter(key -> !catalog.publisherRules().isRevokedAsReplaced(name, key))
                                .collect(Collectors.toSet()));
    }

    private static Set<Long> revokedAmong(Set<Long> keys, AppId app, Catalog catalog) {
        SeatHistory seats = catalog.roster().seatHistory();
        var voidIssuers = new HashSet<Long>();
        seats.authoritiesOf(app.member()).forEach(key -> voidIssuers.add(RowKey.signerOf(key)));
        seats.issuersOf(app.member()).forEach(key -> voidIssuers.remove(RowKey.signerOf(key)));
        long name = RowKey.nameOf(app.member(), app.name());
        return keys.stream()
                .filter(key -> voidIssuers.contains(key)
                        || catalog.publisherRules().revokedAt(name, key) != PublisherRules.NEVER)
                .collect(Collectors.toSet());
    }
}
