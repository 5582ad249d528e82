package org.tallystick.node;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.config.ConfigException;
import org.tallystick.config.RosterFile;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.ledger.trust.LatestRoster;
import org.tallystick.node.work.ReplicaInbox;
import org.tallystick.node.work.Worker;
import org.tallystick.serving.NodeDurations;
import org.tallystick.storage.device.StorageException;

/** Stores each new roster in the data folder before the node acts on it, and notices when the node's own keys or addresses change, or the number of members. */
final class RosterStore {
    private static final Logger LOG = LoggerFactory.getLogger(RosterStore.class);
    private static final String FILE = "roster.json";

    /** By a file's contents. Each group looks at its three copies several times in a start, and with 143 groups one has 300 KB. */
    private static final Cache<ByteBuffer, Roster> PARSED =
            Caffeine.newBuilder().maximumSize(2).executor(Runnable::run).build();

    private final NodeConfig config;
    private final Thread.UncaughtExceptionHandler onFailure;
    private final LatestRoster latest;
    private final CountDownLatch replaced = new CountDownLatch(1);

    /** What the replica last said. Until it has, and while it is behind the roster, some partition counts as awaiting its checkpoint. */
    private record Count(int epoch, int awaiting) {}

    private volatile Count count = new Count(0, 0);

    RosterStore(NodeConfig config, Thread.UncaughtExceptionHandler onFailure) {
        this.config = config;
        this.onFailure = onFailure;
        latest = new LatestRoster(config.seat().roster(), this::keep);
    }

    /** The latest of the configured roster and those that the node has kept. */
    static Roster latestOf(Roster configured, Path dataFolder, Path markFolder, Path keyFile) {
        Roster latest = laterOf(configured, dataFolder.resolve(FILE));
        for (Path copy : copiesOf(configured, markFolder, keyFile)) {
            latest = laterOf(latest, copy);
        }
        return latest;
    }

    /** They outlast the data folder. Under an old roster, a rebuilt node would believe thieves of retired keys (P2, P7). */
    static List<Path> copiesOf(Roster roster, Path markFolder, Path keyFile) {
        String name = roster.exchange().toString().substring(0, 16) + ".roster";
        return Stream.of(
                        markFolder.resolve(name),
                        keyFile.toAbsolutePath().normalize().resolveSibling(name))
                .distinct()
                .toList();
    }

    private static Roster laterOf(Roster configured, Path file) {
        Roster kept = soundIn(file).orElse(configured);
        // The store refuses another exchange's folder, and says what to do.
        return kept.exchange().equals(configured.exchange()) ? configured.mergedWith(kept) : configured;
    }

    private static Optional<Roster> soundIn(Path file) {
        try {
            byte[] bytes = Files.readAllBytes(file);
            Roster roster = PARSED.getIfPresent(ByteBuffer.wrap(bytes));
            if (roster == null) {
                roster = RosterFile.read(file);
                if (Arrays.equals(bytes, Files.readAllBytes(file))) {
                    PARSED.put(ByteBuffer.wrap(bytes), roster);
                }
            }
            return Optional.of(roster);
        } catch (ConfigException | IOException missingOrDamaged) {
            return Optional.empty();
        }
    }

    /**
     * A damaged copy may have been of a later epoch than the configured roster. One beside the mark or the keys can stand in for it, and
     * so can the data folder's, unless that has been restored (P7).
     */
    static void requireASoundCopy(NodeConfig config) {
        Path inData = config.dataFolder().resolve(FILE);
        List<Path> damaged = Stream.concat(Stream.of(inData), config.rosterCopies().stream())
                .filter(file -> Files.exists(file) && soundIn(file).isEmpty())
                .toList();
        if (!damaged.isEmpty()
                && config.rosterCopies().stream().allMatch(copy -> soundIn(copy).isEmpty())
                && (soundIn(inData).isEmpty() || !new RollbackMark(config, _ -> {}).showsTheLatestFolder())) {
            throw new ConfigException("This node has kept its latest roster in " + damaged
                    + ", which it cannot read, so it may not know that keys have been retired. No data was changed. Run `tally roster update "
                    + config.rosterFile() + "`, and then delete what it cannot read.");
        }
    }

    /** The keys may lie where the node cannot write. */
    static void keepIfLater(Roster roster, NodeConfig config) {
        keepIfLater(roster, config.dataFolder().resolve(FILE));
        for (Path copy : config.rosterCopies()) {
            if (Files.isWritable(copy.resolveSibling("."))) {
                keepIfLater(roster, copy);
            }
        }
    }

    /** A node's groups share their copies, and one that lags must not write over a later roster. */
    private static synchronized void keepIfLater(Roster roster, Path file) {
        Optional<Roster> kept = soundIn(file);
        boolean isDamaged = kept.isEmpty() && Files.exists(file);
        if (isDamaged) {
            LOG.warn("{} is damaged, and is written anew from another copy. Check the disk.", file);
        }
        if (isDamaged || roster.epoch() > kept.map(Roster::epoch).orElse(0)) {
            RosterFile.write(file, roster);
        }
    }

    LatestRoster latest() {
        return latest;
    }

    void awaitReplacement() throws InterruptedException {
        replaced.await();
    }

    void endWait() {
        replaced.countDown();
    }

    void report(Worker timer, ReplicaInbox inbox, MeterRegistry meters) {
        Gauge.builder("roster.epoch", () -> latest.get().epoch()).register(meters);
        Gauge.builder("roster.partitions-awaiting-rekey", () -> {
                    Count last = count;
                    return last.epoch < latest.get().epoch() ? Math.max(1, last.awaiting) : last.awaiting;
                })
                .register(meters);
        inbox.poll(timer, Duration.of(NodeDurations.UPKEEP_MICROS, ChronoUnit.MICROS), replica -> {
            if (latest.get().epoch() > 0) {
                count = new Count(replica.epoch(), replica.gauges().partitionsAwaitingRekeyCheckpoint());
            }
        });
    }

    /** Whichever thread learns of the change waits for this sync. That happens once for each epoch. */
    private void keep(Roster roster) {
        try {
            keepIfLater(roster, config);
        } catch (ConfigException e) {
            onFailure.uncaughtException(
                    Thread.currentThread(),
                    new StorageException(e.getMessage()
                            + ". Nothing acknowledged is lost. Check the disk, and start the node again."));
            throw e;
        }
        int member = roster.seatHistory().amendments().getLast().change().member();
        LOG.info(
                "The roster is in epoch {}, which changes the seat of {}.",
                roster.epoch(),
                roster.seatHistory().lastHolderOf(member).name());
        Seat seat = config.seat();
        if (roster.hasLeft(seat.member())) {
            replaced.countDown();
        } else if (seat.isOutgrownBy(roster)) {
            LOG.info(
                    "The exchange has {} members now, and this group starts again with them.",
                    roster.generation().size());
            replaced.countDown();
        } else if (roster.seatHistory().lastChangeOfNode(seat.groupId(), seat.member())
                > seat.roster().epoch()) {
            LOG.info(
                    roster.keyEpoch(seat.groupId(), seat.member())
                                    > seat.roster().epoch()
                            ? "The roster has retired this node's keys."
                            : "The roster has given this node other addresses.");
            replaced.countDown();
        }
    }
}
