package org.tallystick.client.positions;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.tallystick.client.model.Bookmarks;
import org.tallystick.client.positions.FirstLevelChoice.OfKey;
import org.tallystick.client.positions.FirstLevelRegisters.LastValue;
import org.tallystick.client.positions.FirstLevelRegisters.RegisterOfKeys;
import org.tallystick.client.positions.GroupTable.Row;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.RowKey;
import org.tallystick.ledger.roster.AppId;

/**
 * Reads the positions that were stored at format level 1, from which a {@link PositionStore} starts. They belonged to a pair of keys,
 * so an app may have several for one group. {@link FirstLevelChoice} picks one.
 */
final class FirstLevelPositions {
    // The registers' names begin with these, at every level.
    static final String READER_PREFIX = "group/";
    static final String TABLE_PREFIX = "groups/";

    /** One group's positions under one pair of keys. */
    private record GroupOfKeys(AppId app, String group) {}

    /** @param registers the names of those that have a value under any key */
    private record Inherited(Map<String, Row> byGroup, Set<String> kafkaGroups, Set<String> registers) {}

    private final PositionsClient client;
    private final FirstLevelRegisters registers;
    private final Map<AppId, CompletableFuture<Inherited>> inherited = new HashMap<>();

    FirstLevelPositions(PositionsClient client, FirstLevelRegisters registers) {
        this.client = client;
        this.registers = registers;
    }

    /** What the register of that name starts from, under these keys. Empty if no key has written it. */
    CompletableFuture<Optional<GroupTable>> in(AppId app, String register) {
        return inheritedBy(app).thenApply(all -> {
            if (!all.registers.contains(register)) {
                return Optional.empty();
            }
            if (register.startsWith(READER_PREFIX)) {
                return Optional.of(GroupPositions.tableOfReader(
                        all.byGroup.getOrDefault(register.substring(READER_PREFIX.length()), Row.NONE)));
            }
            var rows = new TreeMap<>(all.byGroup);
            rows.keySet()
                    .removeIf(group -> !all.kafkaGroups.contains(group)
                            || !register.equals(TABLE_PREFIX + GroupTable.indexOf(group)));
            return Optional.of(new GroupTable(rows));
        });
    }

    private synchronized CompletableFuture<Inherited> inheritedBy(AppId app) {
        inherited.values().removeIf(CompletableFuture::isCompletedExceptionally);
        return inherited.computeIfAbsent(
                app,
                any -> registers.all().thenCompose(all -> {
                    var values = new HashMap<>(all);
                    values.keySet()
                            .removeIf(register -> !register.app().name().equals(app.name())
                                    || !(register.name().startsWith(READER_PREFIX)
                                            || register.name().startsWith(TABLE_PREFIX)));
                    return FormerKeys.revokedAmong(otherKeysIn(values.keySet(), app), app, client)
                            .thenApply(revoked -> choose(values, revoked, app));
                }));
    }

    private static Set<Long> otherKeysIn(Set<RegisterOfKeys> registers, AppId app) {
        return registers.stream()
                .filter(register -> !register.app().equals(app))
                .map(register -> keyOf(register.app()))
                .collect(Collectors.toSet());
    }

    private static long keyOf(AppId app) {
        return RowKey.signerOf(app.keys().signing());
    }

    private static Inherited choose(Map<RegisterOfKeys, LastValue> values, Set<Long> revoked, AppId app) {
        var committed = new HashMap<GroupOfKeys, Bookmarks>();
        var saved = new HashMap<GroupOfKeys, Bookmarks>();
        var all = new Inherited(new HashMap<>(), new HashSet<>(), new HashSet<>());
        values.forEach((register, value) -> {
            all.registers.add(register.name());
            try {
                if (register.name().startsWith(READER_PREFIX)) {
                    saved.put(
                            new GroupOfKeys(register.app(), register.name().substring(READER_PREFIX.length())),
                            Bookmarks.decode(value.bytes()));
                } else {
                    groupsIn(value.bytes())
                            .forEach(row ->
                                    committed.put(new GroupOfKeys(register.app(), row.getKey()), row.getValue()));
                }
            } catch (MalformedException | IllegalArgumentException noPositions) {
                // A takeover before the first save wrote no value, and a stolen key may have written anything.
            }
        });
        long timeMillis =
                values.values().stream().mapToLong(LastValue::timeMillis).max().orElse(0);
        var groups = new HashSet<>(committed.keySet());
        groups.forEach(one -> all.kafkaGroups.add(one.group));
        groups.addAll(saved.keySet());
        var rivals = new HashMap<String, List<OfKey>>();
        for (GroupOfKeys one : groups) {
            Bookmarks its = committed
                    .getOrDefault(one, Bookmarks.NONE)
                    .unlessFollowedBy(saved.getOrDefault(one, Bookmarks.NONE));
            List<LastValue> writes = Stream.of(READER_PREFIX + one.group, TABLE_PREFIX + GroupTable.indexOf(one.group))
                    .map(name -> values.get(new RegisterOfKeys(one.app, name)))
                    .filter(Objects::nonNull)
                    .toList();
            rivals.computeIfAbsent(one.group, any -> new ArrayList<>())
                    .add(new OfKey(
                            keyOf(one.app),
                            one.app.equals(app),
                            its,
                            writes.stream()
                                    .mapToLong(LastValue::firstMillis)
                                    .min()
                                    .orElse(0),
                            writes.stream()
                                    .mapToLong(LastValue::timeMillis)
                                    .max()
                                    .orElse(0)));
        }
        rivals.forEach((group, ofKeys) -> all.byGroup.put(group, FirstLevelChoice.among(ofKeys, revoked, timeMillis)));
        return all;
    }

    private static List<Map.Entry<String, Bookmarks>> groupsIn(byte[] table) {
        return ByteReader.decode(
                table,
                in -> in.list(Limits.MIB, row -> {
                    String group = row.string(Limits.KIB);
                    row.skip(Long.BYTES);
                    return Map.entry(group, Bookmarks.decode(row.bytes(Limits.MIB)));
                }));
    }
}
