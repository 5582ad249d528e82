package org.tallystick.node.recovery;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallystick.cold.ColdHistory;
import org.tallystick.cold.ColdStore;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.LogSummary;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Statement;
import org.tallystick.consensus.recovery.StoppedReplica;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.log.Authorship;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.RowRemoval;
import org.tallystick.ledger.log.SequenceTable;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.proof.Bundle;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.LeafSet;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.proof.SignedVote;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Credential;
import org.tallystick.node.ColdConfig;
import org.tallystick.node.NodeConfig;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.node.local.Founding;
import org.tallystick.storage.DataFolder;
import org.tallystick.storage.Store;

/** An exchange of four members that never runs. A test writes its data folders as a crash would have left them, and recovers it. */
final class MadeUpFolders {
    static final List<Integer> ALL = List.of(0, 1, 2, 3);
    private static final PrivateKeys APP = PrivateKeys.generate(new Random(1));

    final ExchangeFolder files;
    final List<String> notes = new ArrayList<>();
    int number = 1;
    private final Path root;
    private int moved;

    MadeUpFolders(Path root, int groups) {
        this.root = root;
        files = Founding.onLoopback(root.resolve("exchange"), ALL.size(), groups);
    }

    List<Batch> log(int group, int partition, int length, long namedGovernance) {
        return after(ChainHead.genesis(files.roster().exchange(), partition), group, length, namedGovernance, "first");
    }

    List<Batch> after(ChainHead parent, int group, int length, long namedGovernance, String text) {
        var batches = new ArrayList<Batch>();
        for (ChainHead head = parent;
                batches.size() < length;
                head = batches.getLast().head()) {
            batches.add(batchAfter(head, group, namedGovernance, ("." + text + head.height()).getBytes(UTF_8)));
        }
        return batches;
    }

    private Batch batchAfter(ChainHead head, int group, long namedGovernance, byte[] record) {
        Digest exchange = files.roster().exchange();
        var credential = Credential.issue(exchange, files.authority(0), new AppId(0, "app", APP.publicKeys()));
        var records = Records.of(List.of(record));
        var header = new SliceHeader(
                new PublisherId(credential.app(), 0), head.partition(), 0, head.height(), 1, records.root());
        Authorship signed = Authorship.sign(exchange, credential, APP.signing(), List.of(header))
                .getFirst();
        return Batch.after(head, group, 0, 1, namedGovernance, List.of(new Slice(header, signed, records)));
    }

    /** A governance log that creates a topic with the partition ID 1 in that group, and places it. */
    List<Batch> creationOfATopicIn(int group) {
        ChainHead genesis = ChainHead.genesis(files.roster().exchange(), Catalog.GOVERNANCE_PARTITION);
        Batch creation = batchAfter(
                genesis,
                0,
                0,
                new CreateTopic("customs.new", 1)
                        .inGroups(List.of(group))
                        .ownedBy("customs")
                        .encode());
        var catalog = new Catalog(files.roster());
        catalog.apply(creation, (_, objection) -> fail(objection));
        LogSummary summary = LogSummary.empty(genesis);
        summary.add(creation);
        var rows = new SequenceTable(List.of());
        rows.add(creation);
        Checkpoint bare = summary.checkpointAt(2, creation.head(), rows, Retention.FOREVER, RowRemoval.NONE);
        Batch placing = Batch.checkpointAfter(
                creation.head(), 0, 0, 2, 0, catalog.placements().stateIn(bare, 1));
        assertThat(catalog.apply(placing)).singleElement().matches(placed -> placed.covers(1));
        return List.of(creation, placing);
    }

    /** The records by which a node takes these batches under one proof. */
    List<JournalRecord> proven(Phase phase, long view, List<Batch> batches) {
        var leaf = Leaf.of(view, batches.getLast());
        var bundle = new Bundle(List.of(leaf));
        int group = batches.getLast().header().group();
        List<SignedVote> votes = IntStream.range(0, 3)
                .mapToObj(voter -> Envelope.sign(
                        files.roster(),
                        group,
                        voter,
                        configOf(voter, group).keys().signing(),
                        List.of(new Statement.Vote(phase, bundle.id(), LeafSet.ALL))))
                .map(envelope -> new SignedVote(LeafSet.ALL, envelope.proofOf(0)))
                .toList();
        var records = new ArrayList<JournalRecord>();
        batches.forEach(batch -> records.add(new JournalRecord.Held(batch)));
        records.add(new JournalRecord.Adopted(new QuorumProof(phase, leaf, bundle.pathOf(0), votes)));
        return records;
    }

    void certify(int member, int group, List<Batch> batches) {
        store(member, group, proven(Phase.ATTEST, 0, batches));
    }

    void store(int member, int group, List<JournalRecord> records) {
        try (Store store = storeOf(member, group)) {
            store.appendAndSync(records);
        }
    }

    Store storeOf(int member, int group) {
        return DataFolder.open(
                files.dataFolder(member, group), configOf(member, group).seat(), _ -> {});
    }

    void addColdStore(int member, int group) throws IOException {
        Path config = files.configFile(member, group);
        ColdConfig.writeSeal(config.resolveSibling("cold.key"));
        Files.createDirectory(config.resolveSibling("store"));
        String cold = "\"cold\": {\"folder\": \"store\", \"seal\": \"cold.key\"}, \"member\"";
        Files.writeString(config, Files.readString(config).replace("\"member\"", cold));
    }

    /** Lets a day pass for the chores of cold history. */
    void upload(int member, int group) {
        NodeConfig config = configOf(member, group);
        try (ColdStore cold = Objects.requireNonNull(config.cold()).open();
                Store store = storeOf(member, group);
                var history = new ColdHistory(cold, config.seat(), store, notes::add)) {
            List<ColdHistory.Chore> chores = history.chores(files::roster, () -> Long.MAX_VALUE, () -> false);
            for (long millis = 0; millis < 24 * 3_600_000; millis += 600_000) {
                for (ColdHistory.Chore chore : chores) {
                    var _ = chore.step(millis, millis);
                }
            }
            assertThat(history.overdueMillis(24 * 3_600_000)).isZero();
            assertThat(history.counters().uploadedBytes.sum())
                    .as(notes.toString())
                    .isGreaterThan(1000);
        }
    }

    Path moveAway(int member, int group) throws IOException {
        return Files.move(files.dataFolder(member, group), root.resolve("old-" + moved++));
    }

    void setAside(int member, int group) throws IOException {
        OldFolder.setAside(configOf(member, group), number);
    }

    void reportAll(int group) throws IOException {
        for (int member : ALL) {
            recoveryOf(member, group, group).report(number);
        }
    }

    /** Dated long ago, so that the copies of the governance log need not wait. */
    void reportAllEarlierInGroupZero() throws IOException {
        for (int member : ALL) {
            NodeConfig config = configOf(member, 0);
            try (Store store = storeOf(member, 0)) {
                var report = new StoppedReplica(config.seat(), store.recovered(), StoppedNode.journalOf(store), store)
                        .report(number, config.keys().signing(), System.currentTimeMillis() - 600_000);
                new RecoveryFolder(folder(0), files.roster())
                        .write(member, RecoveryFolder.Kind.REPORT, out -> out.accept(report));
            }
        }
    }

    void supply(int member, int group, Path... backups) throws IOException {
        recoveryOf(member, group, group).supply(List.of(), List.of(backups));
    }

    void supplyGovernance(int member, int group, Path... backups) throws IOException {
        recoveryOf(member, group, 0).supply(List.of(), List.of(backups));
    }

    RecoveryReview review(int group) throws IOException {
        return review(group, 0);
    }

    private RecoveryReview review(int group, int signer) throws IOException {
        return new RecoveryReview(folder(group), _ -> files.roster(), signer, Map.of(), List.of(), false);
    }

    void sign(int group) throws IOException {
        for (int member : ALL.subList(0, 3)) {
            review(group, member).sign(files.authority(member));
        }
    }

    /** Returns the leaf of the lock that the member's node then has in that partition. */
    Leaf enact(int member, int group, int partition) throws IOException {
        recoveryOf(member, group, group).enact();
        try (Store store = storeOf(member, group)) {
            return store.recovered().partitions().stream()
                    .filter(stored -> stored.partition() == partition)
                    .flatMap(stored -> Stream.ofNullable(stored.lock()))
                    .map(QuorumProof::leaf)
                    .findFirst()
                    .orElse(new Leaf(partition, 0, 0, new Digest(0, 0, 0, 0)));
        }
    }

    Path folder(int group) {
        return root.resolve("recovery-" + number).resolve("group-" + group);
    }

    NodeRecovery recoveryOf(int member, int group, int recoveredGroup) {
        return new NodeRecovery(configOf(member, group), folder(recoveredGroup), notes::add);
    }

    NodeConfig configOf(int member, int group) {
        return NodeConfig.read(files.configFile(member, group));
    }
}
