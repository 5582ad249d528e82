package org.tallystick.client.positions;

import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.positions.StoredValue.Version;
import org.tallystick.client.positions.TableLayers.Found;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.roster.AppId;

/**
 * Keeps one {@link GroupTable} in the exchange, for {@link PositionKeeper} and for the Kafka gateway. Its register is app-wide, so the
 * table outlives the app's keys. Every write is a compare-and-set. Thread-safe, but make one write at a time.
 */
public final class PositionStore implements AutoCloseable {
    /** With the usual retention, that is a little more often than daily. */
    private static final int RENEWALS_PER_RETENTION = 32;

    /** The most by which the certified times of two partitions differ. */
    private static final long CLOCKS_APART_MILLIS = 60_000;

    private static final int MAX_TAKEOVER_ATTEMPTS = 16;
    private static final SecureRandom RANDOM = new SecureRandom();

    /** The table as of one write. */
    public static final class StoredTable {
        private final Version version;
        private final Found found;
        private final long seenAtMillis;

        /** Only its own writes are built on, so that all the layers of a table are by one key. */
        private final TableLayers ownLayers;

        private StoredTable(Version version, Found found, TableLayers ownLayers, long seenAtMillis) {
            this.seenAtMillis = seenAtMillis;
            this.version = version;
            this.found = found;
            this.ownLayers = ownLayers;
        }

        public GroupTable table() {
            return found.table();
        }

        /** How many writes the store had had. */
        public long writes() {
            return version.writes();
        }

        /** The certified time of the write. */
        public long timeMillis() {
            return version.timeMillis();
        }

        /** When it was read or written. If the table has doubts, that is by the members' clocks. */
        long seenAtMillis() {
            return seenAtMillis;
        }

        /** Tells the stores that have written apart, or is 0 if none has. */
        long process() {
            return found.process();
        }
    }

    final long process = RANDOM.nextLong() | 1;

    private final PositionsClient client;
    private final String name;
    private final StoredValue register;
    private final Supplier<CompletableFuture<Optional<GroupTable>>> ofFirstLevel;
    private volatile long renewalMillis = Retention.DEFAULT.millis() / RENEWALS_PER_RETENTION;

    private PositionStore(PositionsClient client, FirstLevelPositions firstLevel, AppId app, String name) {
        this.client = client;
        this.name = name;
        this.register = client.register(app, name, StoredValue.Kind.APP_WIDE);
        this.ofFirstLevel = () -> firstLevel.in(app, name);
    }

    /** Where the native reader of that name saves. */
    public static PositionStore ofReader(PositionsClient client, String group) {
        return new PositionStore(
                client, client.history().firstLevelPositions, client.app(), FirstLevelPositions.READER_PREFIX + group);
    }

    /** Where the Kafka consumer groups with that {@link GroupTable#indexOf index} commit. */
    public static PositionStore ofKafkaGroups(PositionsClient client, int index) {
        return new PositionStore(
                client, client.history().firstLevelPositions, client.app(), FirstLevelPositions.TABLE_PREFIX + index);
    }

    /** Any app's of the client's member, by its register's name. */
    static CompletableFuture<GroupTable> positionsOf(
            PositionsClient client, FirstLevelPositions firstLevel, AppId app, String name) {
        return new PositionStore(client, firstLevel, app, name).readPositions();
    }

    /** As a quorum can prove it. */
    public CompletableFuture<StoredTable> read() {
        return register.peek().thenCompose(version -> open(version, true));
    }

    /** Like {@link #read}, but it may overlook that positions have expired, which spares a question. */
    public CompletableFuture<GroupTable> readPositions() {
        return register.peek().thenCompose(version -> open(version, false)).thenApply(StoredTable::table);
    }

    /** How many writes a quorum can prove. It is the cheapest way to see whether a table is still the latest. */
    public CompletableFuture<Long> countWrites() {
        return register.peekAtWrites();
    }

    /** A doubt about positions ends with time, so a machine with a wrong clock must neither date one nor judge its age. */
    private CompletableFuture<StoredTable> open(Version version, boolean looksForExpiry) {
        long ownMillis = System.currentTimeMillis();
        return open(version, looksForExpiry, ownMillis).thenCompose(stored -> {
            if (!looksForExpiry || !stored.table().hasDoubts()) {
                return CompletableFuture.completedFuture(stored);
            }
            return register.group()
                    .thenCompose(group -> dateIn(group, client))
                    .thenCompose(nowMillis -> Math.abs(nowMillis - ownMillis) <= CLOCKS_APART_MILLIS
                            ? CompletableFuture.completedFuture(stored)
                            : open(version, true, nowMillis));
        });
    }

    /** By a quorum of that group of nodes. */
    static CompletableFuture<Long> dateIn(int group, PositionsClient client) {
        return client.clock(group).thenApply(clock -> {
            if (clock.possiblyStale()) {
                throw new ClientException(
                        Failure.UNAVAILABLE,
                        "Too few members answered to tell the date. Check their status, then try again.");
            }
            return clock.value().millis();
        });
    }

    private CompletableFuture<StoredTable> open(Version version, boolean looksForExpiry, long nowMillis) {
        byte[] value = version.value();
        CompletableFuture<Found> found = value != null
                ? client.knownTopic(register.topic())
                        .thenAccept(this::follow)
                        .thenCompose(known -> decode(value, version, nowMillis))
                : version.writes() > 0
                        ? CompletableFuture.completedFuture(lost(nowMillis))
                        : inherit(looksForExpiry, nowMillis);
        return found.thenApply(contents -> new StoredTable(version, contents, TableLayers.NONE, nowMillis));
    }

    private static Found lost(long nowMillis) {
        return new Found(GroupTable.EMPTY.withLossAt(nowMillis), 0, 0);
    }

    private CompletableFuture<Found> inherit(boolean looksForExpiry, long nowMillis) {
        return ofFirstLevel.get().thenCompose(table -> {
            var found = new Found(table.orElse(GroupTable.EMPTY), 0, 0);
            return table.isPresent() || !looksForExpiry
                    ? CompletableFuture.completedFuture(found)
                    : client.register(client.app(), name, StoredValue.Kind.OF_THE_KEYS)
                            .peekAtWrites()
                            .thenApply(writes -> writes > 0 ? lost(nowMillis) : found);
        });
    }

    /** Nonsense that a stolen key has written counts as a loss once that key is revoked, or it would shut the app out for good. */
    private CompletableFuture<Found> decode(byte[] value, Version version, long nowMillis) {
        List<Long> keys = FormerKeys.of(version.writer(), client);
        return CompletableFuture.completedFuture(value)
                .thenCompose(bytes -> TableLayers.read(bytes, version, this::earlierWrite, nowMillis))
                .thenApply(found -> new Found(
                        found.table().writtenUnder(keys, version.timeMillis(), nowMillis),
                        found.process(),
                        found.baseMillis()))
                .exceptionallyCompose(error -> causeOf(error) instanceof MalformedException
                                || causeOf(error) instanceof IllegalArgumentException
                        ? FormerKeys.revokedAmong(Set.copyOf(keys), client.app(), client)
                                .thenApply(revoked -> {
                                    if (revoked.isEmpty()) {
                                        throw unreadable(causeOf(error));
                                    }
                                    return lost(nowMillis);
                                })
                        : CompletableFuture.failedFuture(error));
    }

    private ClientException unreadable(Throwable cause) {
        return new ClientException(
                Failure.BAD_DATA,
                "The positions in '" + name + "' cannot be read: " + cause.getMessage()
                        + ". Nothing was changed. Use the"
                        + " release that wrote them. If a stolen key did, revoke it.");
    }

    /** A conflict says that another register's write lies at that offset. */
    private CompletableFuture<Optional<byte[]>> earlierWrite(long offset) {
        return register.valueAt(offset)
                .exceptionallyCompose(error -> isOvertaken(error)
                        ? CompletableFuture.completedFuture(Optional.empty())
                        : CompletableFuture.failedFuture(error));
    }

    /**
     * Writes the whole table, as {@code change} makes it of the latest one. That proves that it has read the latest, and makes any write
     * fail that an earlier process still has under way, or makes later.
     */
    public CompletableFuture<StoredTable> takeOver(Function<StoredTable, GroupTable> change) {
        return takeOverAsync(change.andThen(CompletableFuture::completedFuture));
    }

    /** For a change that may have to read something first. */
    public CompletableFuture<StoredTable> takeOverAsync(Function<StoredTable, CompletableFuture<GroupTable>> change) {
        return takeOver(change, MAX_TAKEOVER_ATTEMPTS);
    }

    private CompletableFuture<StoredTable> takeOver(
            Function<StoredTable, CompletableFuture<GroupTable>> change, int attemptsLeft) {
        if (attemptsLeft == 0) {
            throw new ClientException(
                    Failure.UNAVAILABLE,
                    "Another process keeps saving the positions in '" + name + "'. Stop it, then try again.");
        }
        return latest().thenCompose(last -> change.apply(last)
                .thenCompose(table -> renew(last, table, process)
                        .exceptionallyCompose(error -> isOvertaken(error)
                                ? takeOver(change, attemptsLeft - 1)
                                : CompletableFuture.failedFuture(error))));
    }

    /**
     * Writes what differs from {@code last}, or all of the table if that is due. It fails with {@link Failure#FENCED} if another process
     * has written since. After any failure, go on with {@link #takeOver}.
     */
    public CompletableFuture<StoredTable> write(StoredTable last, GroupTable table) {
        return isDueForRenewal(last) ? renew(last, table, process) : write(last, last.ownLayers, table, process);
    }

    /** Writes the latest table again if that is due, in the name of the process that wrote it. So it takes nothing over. */
    CompletableFuture<StoredTable> renewForItsWriter() {
        return latest().thenCompose(last -> isDueForRenewal(last)
                ? renew(last, last.table(), last.process())
                : CompletableFuture.completedFuture(last));
    }

    /** Another process's write has fenced the register's publisher, so it takes a new one. */
    private CompletableFuture<StoredTable> latest() {
        register.close();
        return register.latest().thenCompose(version -> open(version, true));
    }

    private CompletableFuture<StoredTable> renew(StoredTable last, GroupTable table, long writer) {
        // Nothing waits for this, as the governance log may be in a group that is down.
        client.readProvenCatalog(catalog -> catalog.everCreated(register.topic()))
                .thenAccept(topic -> topic.ifPresent(this::follow));
        return write(last, TableLayers.NONE, table, writer);
    }

    /** The shortest retention counts, since a client keeps a topic as it first found it. */
    private void follow(Topic registers) {
        renewalMillis = Math.min(renewalMillis, registers.retention().millis() / RENEWALS_PER_RETENTION);
    }

    private CompletableFuture<StoredTable> write(StoredTable last, TableLayers below, GroupTable table, long writer) {
        TableLayers.NextLayer next = below.next(table, writer);
        long startMillis = System.currentTimeMillis();
        return register.replace(last.version, next.value)
                .exceptionallyCompose(error -> CompletableFuture.failedFuture(isOvertaken(error) ? fenced() : error))
                .thenCompose(version -> {
                    TableLayers layers = next.writtenAs(version);
                    // By this process's own clock, so that it renews on time however wrong that is.
                    long baseMillis = layers.isOneLayer() ? startMillis : last.found.baseMillis();
                    var written = new StoredTable(
                            version, new Found(table, writer, baseMillis), layers, version.timeMillis());
                    long aheadMillis = table.countsHoldFromMillis() - version.timeMillis();
                    if (aheadMillis > 0 && aheadMillis <= CLOCKS_APART_MILLIS) {
                        // The count follows a thief's in a partition whose time is ahead. The app's next key would cut
                        // it down.
                        return CompletableFuture.supplyAsync(
                                        () -> written,
                                        CompletableFuture.delayedExecutor(aheadMillis, TimeUnit.MILLISECONDS))
                                .thenCompose(early -> write(early, TableLayers.NONE, table, writer));
                    }
                    return layers.isSound(renewalMillis)
                            ? CompletableFuture.completedFuture(written)
                            : write(written, TableLayers.NONE, table, writer);
                });
    }

    ClientException fenced() {
        return new ClientException(
                Failure.FENCED,
                "Another process has taken over the positions in '" + name
                        + "', or the Kafka consumer group has committed since. So nothing was saved. Let one reader at a time use a group's name.");
    }

    static boolean isOvertaken(Throwable error) {
        return causeOf(error) instanceof ClientException known
                && (known.failure() == Failure.SEQUENCE_CONFLICT || known.isDueTo(Failure.FENCED));
    }

    private static Throwable causeOf(Throwable error) {
        return error instanceof CompletionException && error.getCause() != null ? error.getCause() : error;
    }

    /** A table expires with its oldest layer. So whoever uses it must write it when this says so, even if nothing has changed. */
    public boolean isDueForRenewal(StoredTable stored) {
        return Math.abs(System.currentTimeMillis() - stored.found.baseMillis()) >= renewalMillis;
    }

    /** Does not wait for writes. */
    @Override
    public void close() {
        register.close();
    }
}
