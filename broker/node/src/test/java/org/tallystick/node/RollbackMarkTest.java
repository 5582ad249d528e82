package org.tallystick.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.config.KeyFile;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.crypto.MerklePath;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.FormatLevel;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.RowRemoval;
import org.tallystick.ledger.log.Snapshot;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.node.local.Founding;
import org.tallystick.node.recovery.NodeRecovery;
import org.tallystick.storage.DataFolder;
import org.tallystick.storage.Store;
import org.tallystick.storage.device.StorageException;
import org.tallystick.storage.journal.Checksums;
import org.tallystick.storage.journal.FolderStamp;

/** A node knows without a peer that its data folder is an old one, and takes no other folder for one. */
class RollbackMarkTest {
    private final Path root;
    private final List<String> warnings = new ArrayList<>();
    private NodeConfig config;

    RollbackMarkTest(@TempDir Path root) {
        this.root = root;
        config =
                NodeConfig.read(Founding.onLoopback(root.resolve("exchange"), 4).configFile(0));
    }

    @Test
    void restartsForgetNothingWhereverThePowerFailed() throws IOException {
        assertThat(startsWithAmnesia()).isFalse();
        byte[] earlierMark = Files.readAllBytes(mark());
        assertThat(startsWithAmnesia()).isFalse();

        Files.write(mark(), earlierMark);
        assertThat(startsWithAmnesia()).isFalse();

        assertThat(warnings).isEmpty();
    }

    @Test
    void aRestoredFolderHasForgottenVotesUntilItHasRejoined() throws IOException {
        startsWithAmnesia();
        Path backup = copyOf(config.dataFolder());
        startsWithAmnesia();
        putInPlace(backup, config.dataFolder());

        assertThat(startsWithAmnesia()).isTrue();
        assertThat(startsWithAmnesia()).isTrue();
        assertThat(warnings).singleElement().asString().contains(mark().toString(), "tally recover");
    }

    @Test
    void soHasOneThatWasRestoredUnderItsRunningNode() throws IOException {
        startsWithAmnesia();
        Path backup = copyOf(config.dataFolder());
        var running = new RollbackMark(config, warnings::add);
        try (Store store = DataFolder.open(config.dataFolder(), config.seat(), _ -> {})) {
            running.settle(store, store.recovered());
        }
        putInPlace(backup, config.dataFolder());

        assertThatThrownBy(running::advance).hasMessageContaining("restored or removed while this node ran");
        running.advance();

        assertThat(startsWithAmnesia()).isTrue();
    }

    @Test
    void soHasAnEmptiedOne() throws IOException {
        startsWithAmnesia();
        Files.move(config.dataFolder(), root.resolve("lost"));

        assertThat(startsWithAmnesia()).isTrue();
    }

    @Test
    void soHasAnEmptyOneOnANewMachine() throws IOException {
        assertThat(startsWithAmnesia()).isFalse();
        Files.move(config.dataFolder(), root.resolve("lost"));
        Files.delete(mark());

        assertThat(startsWithAmnesia()).isTrue();
    }

    @Test
    void soHasAMachineThatIsRestoredFromABackupOfBeforeItsFirstStart() throws IOException {
        FirstStart.permitInPlace(config.keyFile());
        Path backup = copyOf(config.markFolder());
        assertThat(startsWithAmnesia()).isFalse();

        putInPlace(backup, config.markFolder());

        assertThat(startsWithAmnesia()).isTrue();
    }

    @Test
    void soHasABackupOnANewMachine() throws Exception {
        startsWithAmnesia();

        putInPlace(copyOf(config.dataFolder()), config.dataFolder());
        Files.delete(mark());

        assertThat(startsWithAmnesia()).isTrue();
    }

    /** The node ran here long ago, or the machine was rebuilt from an image that is older than the backup. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void soHasOneBesideAnOutdatedMarkButNotOneThatWasMovedWithItsMark(boolean isOutdated) throws Exception {
        startsWithAmnesia();
        byte[] outdated = Files.readAllBytes(mark());
        startsWithAmnesia();
        byte[] asAPowerCutLeavesIt = Files.readAllBytes(mark());
        startsWithAmnesia();

        putInPlace(copyOf(config.dataFolder()), config.dataFolder());
        Files.write(mark(), isOutdated ? outdated : asAPowerCutLeavesIt);

        assertThat(startsWithAmnesia()).isEqualTo(isOutdated);
    }

    /** A snapshot of a volume cannot be told from the folder itself. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void soHasAnyFolderWhoseMarkIsMissingOrDamaged(boolean isMissing) throws IOException {
        startsWithAmnesia();
        Files.delete(mark());
        if (!isMissing) {
            Files.createFile(mark());
        }

        assertThat(startsWithAmnesia()).isTrue();
    }

    /** OUT-10. The count is the latest all the while. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aJournalThatIsReplacedTakesNoFurtherVoteAndCountsAsRestoredUnlessTheCopyIsWhole(boolean isWhole)
            throws IOException {
        startsWithAmnesia();
        var running = new RollbackMark(config, warnings::add);
        var stops = new ArrayList<Throwable>();
        try (Store store = DataFolder.open(config.dataFolder(), config.seat(), _ -> {})) {
            List<JournalRecord> vote =
                    List.of(running.settle(store, store.recovered()).recovery());
            store.appendAndSync(vote);
            Path copy = copyOf(config.dataFolder());
            if (!isWhole) {
                store.appendAndSync(vote);
            }
            replaceFiles(copy, "journal-");

            assertThatThrownBy(() -> store.appendAndSync(vote))
                    .hasMessageContaining("was replaced, moved or deleted while this node ran")
                    .satisfies(failure -> running.before((_, cause) -> stops.add(cause))
                            .uncaughtException(Thread.currentThread(), failure));
        }

        assertThat(stops).hasSize(1);
        assertThat(startsWithAmnesia()).isEqualTo(!isWhole);
    }

    /** KN-51. Nothing advances the mark here, as in a node that is killed before it next looks at its files. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCopyFromJustBeforeAKillCountsAsRestoredUnlessItHasTheLastVote(boolean isWhole) throws IOException {
        startsWithAmnesia();
        var running = new RollbackMark(config, warnings::add);
        Path copy;
        try (Store store = DataFolder.open(config.dataFolder(), config.seat(), _ -> {})) {
            List<JournalRecord> vote =
                    List.of(running.settle(store, store.recovered()).recovery());
            try (var _ = running.followEachSync(store)) {
                store.appendAndSync(vote);
                copy = copyOf(config.dataFolder());
                if (!isWhole) {
                    store.appendAndSync(vote);
                }
            }
        }

        putInPlace(copy, config.dataFolder());

        assertThat(startsWithAmnesia()).isEqualTo(!isWhole);
    }

    @ParameterizedTest
    @ValueSource(strings = {"journal-", "lock"})
    void anIdleNodeStopsOnceAFileThatItHoldsOpenHasBeenReplaced(String file) throws Exception {
        var stop = new CompletableFuture<Throwable>();
        try (var _ = Node.start(config, Interceptors.DIRECT, (_, failure) -> stop.complete(failure))) {
            Path copy = Files.createDirectory(root.resolve("copy"));
            try (Stream<Path> files = Files.list(config.dataFolder())) {
                for (Path each : files.filter(
                                path -> path.getFileName().toString().startsWith(file))
                        .toList()) {
                    Files.copy(each, copy.resolve(each.getFileName()));
                }
            }
            replaceFiles(copy, file);

            assertThat(stop.get(60, TimeUnit.SECONDS))
                    .isInstanceOf(StorageException.class)
                    .hasMessageContaining(config.dataFolder().resolve(file).toString());
        }
    }

    /** The previous release writes over the first line alone. */
    @Test
    void whatAMarkSaidOfTheJournalEndsWithItsCount() throws IOException {
        startsWithAmnesia();
        String first = Files.readAllLines(mark()).getFirst();

        Files.writeString(mark(), first + "\ntallystick-journal-1 %018d %018d\n".formatted(0, 999));

        assertThat(startsWithAmnesia()).isFalse();
    }

    @Test
    void aNodeThatCannotWriteItsMarkDoesNotStartAndForgetsNothing() throws IOException {
        startsWithAmnesia();
        Path aside = Files.move(mark(), root.resolve("aside"));
        Files.createDirectory(mark()); // Permissions would not stop root.

        assertThatThrownBy(this::startsWithAmnesia).hasMessageContaining("\"markFolder\"");
        assertThatThrownBy(() -> Preflight.check(config)).hasMessageContaining("\"markFolder\"");

        Files.delete(mark());
        Files.move(aside, mark());
        assertThat(startsWithAmnesia()).isFalse();
    }

    @Test
    void aReportOnANewMachineLeavesAMarkSoThatItCanBeRepeated() throws IOException {
        startsWithAmnesia();
        Files.delete(mark());
        var recovery = new NodeRecovery(config, root.resolve("recovery"), _ -> {});

        assertThat(recovery.report(1)).isEqualTo(recovery.report(1));
    }

    @Test
    void aBackupThatACommandHasOpenedIsStillOldWhenItIsRestoredAgain() throws IOException {
        startsWithAmnesia();
        Path backup = copyOf(config.dataFolder());
        Files.delete(mark());
        new NodeRecovery(config, root.resolve("recovery"), _ -> {}).report(1);

        putInPlace(backup, config.dataFolder());

        assertThat(startsWithAmnesia()).isTrue();
    }

    @Test
    void aMarkOnAnotherVolumeShowsThatTheWholeVolumeWasRestored() throws IOException {
        setMarkFolder(Files.createDirectory(root.resolve("marks")));
        Path volume = config.dataFolder().resolve("..").normalize();
        startsWithAmnesia();
        Path backup = copyOf(volume);
        startsWithAmnesia();
        putInPlace(backup, volume);

        assertThat(startsWithAmnesia()).isTrue();
    }

    @Test
    void aMarkInsideTheDataFolderIsRefused() {
        startsWithAmnesia();

        assertThatThrownBy(() -> setMarkFolder(config.dataFolder())).hasMessageContaining("outside the data folder");
    }

    /** The plan that was signed with the first report would otherwise excuse what the node has voted for since. */
    @Test
    void aFolderThatIsRestoredAfterItsReportCannotRepeatThatReport() throws IOException {
        var recovery = new NodeRecovery(config, root.resolve("recovery"), _ -> {});
        NodeRecovery.Reported first = recovery.report(1);
        Path backup = copyOf(config.dataFolder());
        startsWithAmnesia();
        assertThat(recovery.report(1)).isEqualTo(first);

        putInPlace(backup, config.dataFolder());

        assertThat(recovery.report(1).hash()).isNotEqualTo(first.hash());
    }

    /** OPS-1404. That is how an operator tries a damaged folder without its index. */
    @Test
    void aReportFromACopyOfTheFolderThatHasReportedLeavesThatOneTheLatest() throws IOException {
        var recovery = new NodeRecovery(config, root.resolve("recovery"), _ -> {});
        recovery.report(1);
        Path original = copyOf(config.dataFolder());
        recovery.report(1);

        putInPlace(original, config.dataFolder());

        assertThat(startsWithAmnesia()).isFalse();
    }

    @Test
    void aFolderOfLevelOneThatLoggedInPlaceIsTheLatestThoughItsOldKeyFileIsGone() throws IOException {
        Path next = Files.move(config.keyFile(), config.keyFile().resolveSibling("next.key"));
        Files.writeString(
                config.file(),
                Files.readString(config.file()).replace("\"member\"", "\"nextKeys\": \"" + next + "\", \"member\""));
        config = NodeConfig.read(config.file());
        Files.delete(FirstStart.permit(config.keyFile()));

        logAtLevelOne(System.currentTimeMillis() + 3_600_000);

        assertThat(startsWithAmnesia()).isFalse();
    }

    /** OPS-1603. */
    @Test
    void aSecondRotationThatHasDisplacedTheKeysInUseIsToldToNameThem() throws IOException {
        Path inUse = Files.move(config.keyFile(), config.keyFile().resolveSibling("second.key"));
        Path third = inUse.resolveSibling("third.key");
        KeyFile.write(third, PrivateKeys.generate(new Random(1)));
        String text =
                Files.readString(config.file()).replace("\"member\"", "\"nextKeys\": \"" + third + "\", \"member\"");
        Files.writeString(config.file(), text);

        assertThatThrownBy(() -> NodeConfig.read(config.file()))
                .hasMessageContaining("set \"keys\" to the file that is in use");

        Files.writeString(
                config.file(), text.replace(String.valueOf(config.keyFile().getFileName()), "second.key"));
        assertThat(NodeConfig.read(config.file()).keyFileInUse()).isEqualTo(inUse);
    }

    /** The store checks no signature. */
    private void logAtLevelOne(long timeMillis) throws IOException {
        ChainHead genesis = ChainHead.genesis(config.seat().roster().exchange(), 1);
        var empty =
                new Checkpoint(Snapshot.empty(genesis), Snapshot.empty(genesis), Retention.DEFAULT, RowRemoval.NONE);
        Batch batch = Batch.checkpointAfter(genesis, 0, 0, timeMillis, 0, empty).atLevel(FormatLevel.FIRST);
        var certificate = new QuorumProof(Phase.ATTEST, Leaf.of(0, batch), new MerklePath(0, 1, List.of()), List.of());
        try (Store store = DataFolder.open(config.dataFolder(), config.seat(), _ -> {})) {
            store.appendAndSync(List.of(new JournalRecord.Held(batch), new JournalRecord.Adopted(certificate)));
        }
        Path stamp = config.dataFolder().resolve(FolderStamp.FILE);
        byte[] bytes = Files.readAllBytes(stamp);
        var ofLevelOne = new ByteWriter().raw(bytes, 0, 8).u16(11).raw(bytes, 10, 114);
        Checksums.append(ofLevelOne, 0);
        Files.write(stamp, ofLevelOne.toArray());
    }

    private boolean startsWithAmnesia() {
        new FirstStart(config).admit();
        try (Store store = DataFolder.open(config.dataFolder(), config.seat(), _ -> {})) {
            return new RollbackMark(config, warnings::add)
                    .settle(store, store.recovered())
                    .hasAmnesia();
        }
    }

    private Path mark() {
        return RollbackMark.fileOf(config);
    }

    private void setMarkFolder(Path folder) throws IOException {
        String setting = "\"markFolder\": \"" + folder + "\", \"member\"";
        Files.writeString(config.file(), Files.readString(config.file()).replace("\"member\"", setting));
        config = NodeConfig.read(config.file());
    }

    private Path copyOf(Path folder) throws IOException {
        Path copy = root.resolve("backup");
        try (Stream<Path> files = Files.walk(folder)) {
            for (Path file : files.toList()) {
                Files.copy(file, copy.resolve(folder.relativize(file)));
            }
        }
        return copy;
    }

    private void replaceFiles(Path copies, String prefix) throws IOException {
        try (Stream<Path> files = Files.list(copies)) {
            for (Path copy : files.filter(path -> path.getFileName().toString().startsWith(prefix))
                    .toList()) {
                Files.move(copy, config.dataFolder().resolve(copy.getFileName()), StandardCopyOption.ATOMIC_MOVE);
            }
        }
    }

    private void putInPlace(Path backup, Path folder) throws IOException {
        Files.move(folder, root.resolve("lost"));
        Files.move(backup, folder);
    }
}
