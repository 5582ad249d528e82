package org.tallystick.node.recovery;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.consensus.durable.EnvelopeSigner;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.ledger.governance.RecoveryPlan;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.proof.Bundle;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.proof.SignedVote;
import org.tallystick.node.NodeConfig;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.node.local.Founding;
import org.tallystick.storage.DataFolder;
import org.tallystick.storage.Store;
import org.tallystick.storage.device.KeyValueStore;
import org.tallystick.storage.device.RocksStore;

/** One of four members has had the only copy of a log, with a block for each batch. */
class OldFolderTest {
    private static final List<Integer> ALL = List.of(0, 1, 2, 3);
    private static final int HOLDER = 3;
    private static final int PARTITION = 1;

    private final Path root;
    private final ExchangeFolder files;
    private final List<Batch> log;
    private final List<String> notes = new ArrayList<>();
    private int number = 1;

    OldFolderTest(@TempDir Path root) {
        this.root = root;
        files = Founding.onLoopback(root.resolve("exchange"), ALL.size());
        log = LostMessagesTest.logOf(files, "first", "second", "third", "last");
    }

    @Test
    void aFolderThatWasSetAsideIsSuppliedAndNotChanged() throws IOException {
        store(log);
        Path old = setAside();
        Map<Path, String> before = contentsOf(old);
        reportAll();

        recoveryOf(HOLDER).supply(List.of());

        assertThatThePlanKeeps(log.size());
        assertThat(contentsOf(old)).isEqualTo(before);
    }

    @Test
    void aBackupMakesUpForRotInTheFolderThatWasSetAside() throws IOException {
        store(log.subList(0, 3));
        Path backup = Files.move(files.dataFolder(HOLDER), root.resolve("backup"));
        store(log);
        rot("second");
        setAside();
        reportAll();
        assertThatThrownBy(() -> recoveryOf(HOLDER).supply(List.of())).hasMessageContaining("is incomplete");
        assertThat(review().losses()).extracting(RecoveryPlan.Loss::keptHeight).containsExactly(1L);

        recoveryOf(HOLDER).supply(List.of(), List.of(backup));

        assertThatThePlanKeeps(log.size());
    }

    @Test
    void damageInTheIndexAloneLosesNothing() throws IOException {
        store(log);
        loseTheIndexOfHeight(2);
        reportAll();

        recoveryOf(HOLDER).supply(List.of());

        assertThatThePlanKeeps(log.size());
    }

    @Test
    void aFolderThatCannotBeReadFailsTheSupply() throws IOException {
        Files.createDirectory(Path.of(files.dataFolder(HOLDER) + ".before-recovery-1"));
        reportAll();

        assertThatThrownBy(() -> recoveryOf(HOLDER).supply(List.of())).hasMessageContaining("is incomplete");
        assertThat(notes).anyMatch(note -> note.contains("before-recovery-1 cannot be read"));
    }

    @Test
    void whatIsNoDataFolderIsRefusedAtOnce() throws IOException {
        assertThatThrownBy(this::setAside).hasMessageContaining("holds no data of a node");
        reportAll();
        assertThatThrownBy(() -> recoveryOf(HOLDER).supply(List.of(), List.of(root)))
                .hasMessageContaining("is not a node's data folder");
        try (Store _ = storeOf(HOLDER)) {
            assertThatThrownBy(this::setAside).hasMessageContaining("Stop it first");
        }
    }

    @Test
    void itsLostMessagesAreRescuedAfterThatRecoveryAndNotAgainAfterTheNext() throws IOException {
        store(log);
        rot("second");
        setAside();
        reportAll();
        assertThatThrownBy(() -> recoveryOf(HOLDER).supply(List.of())).hasMessageContaining("is incomplete");
        signAndEnact();
        assertThat(rescuedHeights()).containsExactly(3L, 4L);

        number = 2;
        reportAll();
        recoveryOf(HOLDER).supply(List.of());
        assertThat(review().losses()).isEmpty();
        signAndEnact();
        assertThat(rescuedHeights()).isEmpty();
    }

    private List<Long> rescuedHeights() throws IOException {
        var heights = new ArrayList<Long>();
        var sink = new Rescue.Sink() {
            @Override
            public void add(Rescue.Found found) {
                heights.add(found.batch().height());
            }

            @Override
            public void sync() {}
        };
        new Rescue(configOf(HOLDER), folder(), notes::add).writeTo(sink, List.of());
        return heights;
    }

    private void assertThatThePlanKeeps(long height) throws IOException {
        assertThat(review().losses()).isEmpty();
        signAndEnact();
        try (Store store = storeOf(0)) {
            assertThat(store.height(PARTITION)).isEqualTo(height);
        }
    }

    private void signAndEnact() throws IOException {
        for (int member : ALL.subList(0, 3)) {
            new RecoveryReview(folder(), _ -> files.roster(), member, Map.of(), List.of(), false)
                    .sign(files.authority(member));
        }
        for (int member : ALL) {
            recoveryOf(member).enact();
        }
    }

    private void loseTheIndexOfHeight(long height) throws IOException {
        try (KeyValueStore index = RocksStore.open(files.dataFolder(HOLDER).resolve(DataFolder.INDEX), _ -> {})) {
            var entries = new ArrayList<byte[]>();
            index.scan(new byte[0], (key, _) -> entries.add(key));
            index.write(entries.stream()
                    .filter(key -> key.length > 1 + Integer.BYTES + Long.BYTES
                            && ByteBuffer.wrap(key).getInt(1) == PARTITION
                            && ByteBuffer.wrap(key).getLong(1 + Integer.BYTES) == height)
                    .map(KeyValueStore.Entry::removing)
                    .toList());
            index.flush();
        }
        try (Store store = storeOf(HOLDER)) {
            assertThatThrownBy(() -> store.readBatch(PARTITION, height)).hasMessageContaining("damaged");
        }
    }

    private void rot(String text) throws IOException {
        for (Map.Entry<Path, String> file : contentsOf(files.dataFolder(HOLDER)).entrySet()) {
            if (file.getValue().contains(text)
                    && file.getKey().getFileName().toString().startsWith("history")) {
                Files.writeString(file.getKey(), file.getValue().replace(text, "?".repeat(text.length())), ISO_8859_1);
            }
        }
    }

    private static Map<Path, String> contentsOf(Path folder) throws IOException {
        var contents = new TreeMap<Path, String>();
        try (Stream<Path> all = Files.walk(folder)) {
            for (Path file : all.filter(Files::isRegularFile).toList()) {
                contents.put(file, Files.readString(file, ISO_8859_1));
            }
        }
        return contents;
    }

    private void store(List<Batch> batches) {
        for (Batch batch : batches) {
            var leaf = Leaf.of(0, batch);
            var bundle = new Bundle(List.of(leaf));
            List<SignedVote> votes = IntStream.range(0, 3)
                    .mapToObj(this::configOf)
                    .map(voter ->
                            new EnvelopeSigner(voter.seat(), voter.keys().signing(), _ -> {}).attestAgain(bundle.id()))
                    .toList();
            try (Store store = storeOf(HOLDER)) {
                store.appendAndSync(List.of(
                        new JournalRecord.Held(batch),
                        new JournalRecord.Adopted(new QuorumProof(Phase.ATTEST, leaf, bundle.pathOf(0), votes))));
            }
        }
    }

    private Path setAside() throws IOException {
        return OldFolder.setAside(configOf(HOLDER), number).path();
    }

    private void reportAll() throws IOException {
        for (int member : ALL) {
            recoveryOf(member).report(number);
        }
    }

    private RecoveryReview review() throws IOException {
        return new RecoveryReview(folder(), _ -> files.roster(), 0, Map.of(), List.of(), false);
    }

    private Path folder() {
        return root.resolve("recovery-" + number);
    }

    private NodeRecovery recoveryOf(int member) {
        return new NodeRecovery(configOf(member), folder(), notes::add);
    }

    private Store storeOf(int member) {
        return DataFolder.open(files.dataFolder(member), configOf(member).seat(), _ -> {});
    }

    private NodeConfig configOf(int member) {
        return NodeConfig.read(files.configFile(member));
    }
}
