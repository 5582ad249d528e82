package org.tallystick.node.recovery;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tallystick.cold.BackupUpdate;
import org.tallystick.cold.ColdStore;
import org.tallystick.cold.StrandedHistory;
import org.tallystick.config.ConfigException;
import org.tallystick.config.RosterFile;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.consensus.durable.Journal;
import org.tallystick.consensus.durable.RecoveredState;
import org.tallystick.consensus.recovery.RecoveryRefusedException;
import org.tallystick.consensus.recovery.StoppedReplica;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.node.FirstStart;
import org.tallystick.node.NodeConfig;
import org.tallystick.storage.DataFolder;
import org.tallystick.storage.FolderCopy;
import org.tallystick.storage.Store;
import org.tallystick.storage.device.StorageException;

/** Opens a stopped node's data folder, or a copy of one, together with its cold history. Each step throws {@link ConfigException} if refused. */
final class StoppedNode {
    interface Step<T> {
        T takeOn(StoppedReplica replica, Store store, RecoveredState state, @Nullable StrandedHistory inCold)
                throws IOException;
    }

    interface FolderStep<T> {
        T takeOn(Store store, @Nullable ColdStore cold) throws IOException;
    }

    private static final String WAIT_FOR_THE_STORE =
            " No file was written. Run this command again once cold history can be read."
                    + " Only if the store is lost for good, add --without-cold.";

    private final NodeConfig config;
    private final Seat seat;
    private final RecoveryFolder folder;
    private final boolean usesCold;
    private final Consumer<String> notes;

    StoppedNode(NodeConfig config, RecoveryFolder folder, boolean usesCold, Consumer<String> notes) {
        this.config = config;
        this.seat = config.seat();
        this.folder = folder;
        this.usesCold = usesCold;
        this.notes = notes;
    }

    boolean hasCold() {
        return usesCold && config.cold() != null;
    }

    /** @param hasCold true if cold history has just been added to the folder */
    <T> T onReplica(boolean hasCold, Step<T> step) throws IOException {
        return onDataFolder(asReplica(hasCold, step));
    }

    <T> FolderStep<T> asReplica(boolean hasCold, Step<T> step) {
        return (store, cold) -> {
            RecoveredState state = store.recovered();
            var replica = new StoppedReplica(seat, state, journalOf(store), store);
            if (!hasCold || cold == null) {
                return step.takeOn(replica, store, state, null);
            }
            StrandedHistory stranded =
                    cold.updateOf(store, journalOf(store), seat, notes).stranded();
            stranded.addTo(replica);
            return step.takeOn(replica, store, state, stranded);
        };
    }

    /** Returns false if there is none to be read. A folder that is neither restored nor empty holds all that its store does. */
    boolean addColdHistory(Store store, @Nullable ColdStore cold, RecoveredState state, StoppedReplica.Spares others) {
        try {
            if (cold != null) {
                BackupUpdate update = cold.updateOf(store, journalOf(store), seat, notes);
                requireRoster(update.latestRoster());
                update.addWhatFollows(state.recovery());
                update.bridgeGovernance(others);
            }
            return cold != null;
        } catch (IOException e) {
            if (state.hasAmnesia() || state.partitions().isEmpty()) {
                throw new ConfigException(
                        "Cold history cannot be read (" + e.getMessage()
                                + "), and may hold messages that this restored or"
                                + " empty data folder lacks." + WAIT_FOR_THE_STORE,
                        e);
            }
            noteOutage(e);
            return false;
        }
    }

    /** With no node running, the store may be all that still knows a change of the roster. Every member needs it in order to sign. */
    private void requireRoster(Roster stored) throws IOException {
        if (stored.epoch() > seat.roster().epoch()) {
            Path file = Files.createDirectories(folder.path()).resolve("roster-of-epoch-" + stored.epoch() + ".json");
            RosterFile own = RosterFile.readDraft(config.rosterFile());
            new RosterFile(own.roster().mergedWith(stored), own.signatures()).write(file);
            throw new ConfigException(
                    "Nothing was done. This node's roster is of epoch "
                            + seat.roster().epoch()
                            + ", and its cold history proves a later one, which is now in " + file
                            + ". Every member puts that in place of its own and its nodes' roster files. Then run this command again.");
        }
    }

    /** The plan is signed by now, so the folder takes nothing that would lead beyond it. */
    void dropWhatHasExpired() throws IOException {
        if (hasCold()) {
            var _ = onDataFolder((store, cold) -> {
                try {
                    Objects.requireNonNull(cold)
                            .updateOf(store, journalOf(store), seat, notes)
                            .dropWhatHasExpired();
                } catch (IOException e) {
                    noteOutage(e);
                }
                return true;
            });
        }
    }

    private void noteOutage(IOException outage) {
        notes.accept("Cold history cannot be read (" + outage.getMessage()
                + "). If this data folder is from a backup, run this command again once it can, before you go on.");
    }

    static Journal journalOf(Store store) {
        return records -> {
            store.awaitRoom();
            store.appendAndSync(records);
        };
    }

    <T> T onDataFolder(FolderStep<T> step) throws IOException {
        new FirstStart(config).admit();
        boolean isFolderNew = !Files.exists(config.dataFolder());
        try {
            return on(() -> DataFolder.open(config.dataFolder(), seat, notes), (store, cold) -> {
                if (isFolderNew) {
                    config.closeDataFolderToOthers(notes);
                }
                config.keepRosterInDataFolder();
                return step.takeOn(store, cold);
            });
        } catch (StorageException | RecoveryRefusedException e) {
            throw new ConfigException(String.valueOf(e.getMessage()), e);
        } catch (DamagedHistoryException e) {
            throw new ConfigException(
                    "This node's history is damaged: " + firstLineOf(e)
                            + " If the node has not reported yet, start it and let it repair that from its peers."
                            + " Failing that, run `tally recover set-aside`, report, and then supply.",
                    e);
        }
    }

    /** @throws StorageException or {@link DamagedHistoryException} if the copy is beyond use */
    <T> T onCopy(FolderCopy copy, FolderStep<T> step) throws IOException {
        return on(() -> copy.open(seat, notes), step);
    }

    private <T> T on(Supplier<Store> open, FolderStep<T> step) throws IOException {
        ColdStore cold = hasCold() ? Objects.requireNonNull(config.cold()).open() : null;
        try (cold;
                Store store = open.get()) {
            if (cold != null) {
                cold.serveRecoveryOf(store, seat);
            }
            return step.takeOn(store, cold);
        } catch (DamagedHistoryException e) {
            throw e.isOutage() ? new ConfigException(firstLineOf(e) + WAIT_FOR_THE_STORE, e) : e;
        }
    }

    void noteDamage(Map<Integer, DamagedHistoryException> byPartition) {
        byPartition.forEach((partition, damage) ->
                notes.accept("Partition ID " + partition + " is used only up to its damage. " + firstLineOf(damage)));
    }

    /** The other lines are advice for a running node. */
    static String firstLineOf(RuntimeException damage) {
        String line = String.valueOf(damage.getMessage()).lines().findFirst().orElse("");
        return line.endsWith(".") ? line : line + ".";
    }
}
