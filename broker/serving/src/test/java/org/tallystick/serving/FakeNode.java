package org.tallystick.serving;

import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.tallystick.consensus.Replica;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.RecoveredPartition;
import org.tallystick.consensus.durable.RecoveredState;
import org.tallystick.consensus.inspect.AuthenticSlice;
import org.tallystick.consensus.inspect.Inspector;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.AgreementSecret;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.MerklePath;
import org.tallystick.ledger.crypto.MerkleTree;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.crypto.SignatureCache;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.crypto.TagKey;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.governance.ApprovedRecovery;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Change;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.GuestExcerpt;
import org.tallystick.ledger.governance.Motion;
import org.tallystick.ledger.governance.OpenMotion;
import org.tallystick.ledger.governance.RecoveryPlan;
import org.tallystick.ledger.log.Authenticator;
import org.tallystick.ledger.log.Authorship;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.FormatLevel;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.SequenceTable;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.log.Snapshot;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.Bundle;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.LeafSet;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.proof.SignedVote;
import org.tallystick.ledger.proof.StatementProof;
import org.tallystick.ledger.proof.TopicEnds;
import org.tallystick.ledger.roster.Address;
import org.tallystick.ledger.roster.Amendment;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Credential;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.NodeEntry;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.ledger.roster.SeatChange;
import org.tallystick.ledger.wire.SignedStanding;
import org.tallystick.ledger.wire.Standing;

/**
 * Serving with one shard, in a node whose replica, disk and threads are all stepped by the test. It hosts partitions 1
 * to 8. Its certificates carry no votes, because serving only passes them on.
 */
final class FakeNode implements ServingHost, ShardThread {
    record App(PrivateKeys keys, Credential credential) {
        PublisherId publisher() {
            return new PublisherId(credential.app(), 0);
        }
    }

    final FakeHistory history = new FakeHistory();
    final ArrayDeque<Runnable> shardTasks = new ArrayDeque<>();
    final List<Consumer<Replica>> replicaTasks = new ArrayList<>();
    final ArrayDeque<Runnable> reads = new ArrayDeque<>();
    final ArrayDeque<Runnable> backlogReads = new ArrayDeque<>();
    final ArrayDeque<Runnable> timers = new ArrayDeque<>();
    final List<AuthenticSlice> submitted = new ArrayList<>();
    final List<Integer> damageReports = new ArrayList<>();
    final Map<Integer, Long> heightsOwed = new TreeMap<>();
    final Map<Integer, Long> heightsBacked = new TreeMap<>();
    final Inspector inspector;
    final App customs;
    final App bank;
    /** Another member's app. */
    final App guest;

    Serving serving;
    boolean isReplicaFull;
    double storePressure;
    /** Batches are certified elsewhere, and this replica will jump over them. */
    boolean isSkipping;

    /** The governance height that new batches of slices name. */
    long namedHeight;

    long timeMillis;
    /** Otherwise every timer rings at the next step. */
    boolean honoursDelays;

    long nowMicros;

    private final Random random = new Random(1);
    private final List<SigningKey> authorities = new ArrayList<>();
    private final Seat seat;
    private final AgreementSecret agreement;
    private Roster latest;
    private final Map<Integer, ChainHead> heads = new TreeMap<>();
    private final List<Batch> everything = new ArrayList<>();
    private final List<Batch> governance = new ArrayList<>();
    private final List<PrivateKeys> nodeKeys = new ArrayList<>();
    private final List<CertifiedRange> unsynced = new ArrayList<>();

    FakeNode() {

        var members = new ArrayList<Member>();
        var nodes = new ArrayList<NodeEntry>();
        for (int i = 0; i < 4; i++) {
            authorities.add(SigningKey.generate(random));
            members.add(new Member("member-" + i, authorities.getLast().verifyingKey()));
            var address = new Address("localhost", 1);
            nodeKeys.add(PrivateKeys.generate(random));
            nodes.add(new NodeEntry(nodeKeys.getLast().publicKeys(), address, address));
        }
        seat = new Seat(Roster.founding("test", members, List.of(new Group(nodes))), 0, 0);
        agreement = AgreementSecret.generate(random);
        latest = seat.roster();
        inspector = new Inspector(seat, () -> latest, agreement, new SignatureCache(16), () -> 0);
        customs = issue(seat.roster(), authorities, 0, "customs", random);
        bank = issue(seat.roster(), authorities, 0, "bank", random);
        guest = issue(seat.roster(), authorities, 1, "guest", random);
        serving = new Serving(seat, RecoveredState.EMPTY, inspector, history, this, List.of(this));
        serving.standingChanged(Standing.CURRENT);
        createTopic("cargo", 8);
        syncAndRun();
    }

    /** A connection brings the change of the roster, which the governance log does not hold yet. */
    void hearOfSuccessor(int member, String name) {
        authorities.set(member, SigningKey.generate(random));
        var holder = new Member(name, authorities.get(member).verifyingKey());
        latest = latest.with(new Amendment(new SeatChange(1, member, holder, false, List.of()), 100, null));
    }

    App newApp(int member, String name) {
        return issue(seat.roster(), authorities, member, name, random);
    }

    private static App issue(Roster roster, List<SigningKey> authorities, int member, String name, Random random) {
        var keys = PrivateKeys.generate(random);
        return new App(
                keys,
                Credential.issue(
                        roster.exchange(), authorities.get(member), new AppId(member, name, keys.publicKeys())));
    }

    /** Starts again from what is synced, which must be everything. */
    void restart() {
        List<RecoveredPartition> partitions = heads.values().stream()
                .map(head -> new RecoveredPartition(
                        head.partition(), 0, 0, head, new SequenceTable(List.of()), List.of(), null, null, null, null))
                .toList();
        var recovered = new RecoveredState(
                0,
                false,
                List.of(),
                governance,
                partitions,
                JournalRecord.RecoveryStatus.NONE,
                JournalRecord.Starts.NONE);
        serving = new Serving(seat, recovered, inspector, history, this, List.of(this));
    }

    FakeClient connect(App app) {
        return connect(app, FormatLevel.LATEST);
    }

    FakeClient connect(App app, int level) {
        var client = new FakeClient();
        client.level = level;
        client.attach(serving.shard(0).open(app.credential().app(), client));
        return client;
    }

    Submission slice(App app, int partition, long firstSequence, String... texts) {
        List<byte[]> records = Arrays.stream(texts)
                .map(t -> t.getBytes(StandardCharsets.UTF_8))
                .toList();
        return slice(app, app.keys().signing(), partition, firstSequence, records);
    }

    Submission slice(App app, SigningKey signer, int partition, long firstSequence, List<byte[]> bodies) {
        return slice(app, signer, partition, firstSequence, Records.of(bodies));
    }

    Submission slice(App app, SigningKey signer, int partition, long firstSequence, Records records) {
        return signed(
                app,
                signer,
                new SliceHeader(app.publisher(), partition, 0, firstSequence, records.count(), records.root()),
                records);
    }

    /** The first slice of an ID with this expiry, in partition 1. */
    Submission expiringSlice(App app, long expiresAtMillis) {
        return firstSlice(app, 1, expiresAtMillis);
    }

    Submission firstSlice(App app, int partition, long expiresAtMillis) {
        return firstSlice(app, partition, new PublisherId(app.credential().app(), 0, expiresAtMillis));
    }

    Submission firstSlice(App app, int partition, PublisherId publisher) {
        var records = Records.of(List.of(new byte[1]));
        return signed(
                app, app.keys().signing(), new SliceHeader(publisher, partition, 0, 0, 1, records.root()), records);
    }

    private Submission signed(App app, SigningKey signer, SliceHeader header, Records records) {
        Authorship authorship = Authorship.sign(seat.roster().exchange(), app.credential(), signer, List.of(header))
                .getFirst();
        var slice = new Slice(header, authorship, records);
        return new Submission(slice, Authenticator.of(List.of(), slice));
    }

    /** Adds this node's tag. It takes only so many slices a second without one. */
    UnaryOperator<Submission> tagger(App app) {
        TagKey key = app.keys()
                .agreement()
                .agree(
                        agreement.publicKey(),
                        seat.roster().exchange(),
                        app.credential().app())
                .orElseThrow();
        List<TagKey> keys = Collections.nCopies(seat.size(), key);
        return untagged -> new Submission(untagged.slice(), Authenticator.of(keys, untagged.slice()));
    }

    void createTopic(String name, int partitions) {
        govern(bank, new CreateTopic(name, partitions).with(Access.OPEN));
        placeTopics();
    }

    /** Something that is member 0's own affair. */
    void enact(Change change) {
        var motion = new Motion(0, governance.size(), Retention.UNLIMITED, "", List.of(change));
        govern(bank, OpenMotion.sign(seat.roster().exchange(), authorities.getFirst(), motion));
    }

    App newGuest(String name) {
        var keys = PrivateKeys.generate(random);
        var id = new AppId(0, name, keys.publicKeys(), 1L << 50);
        return new App(keys, Credential.issue(seat.roster().exchange(), authorities.getFirst(), id));
    }

    /** Logs a recovery's plan, with so many of a quorum's signatures true. */
    void record(int group, int number, int trueSignatures) {
        Digest none = new Digest(0, 0, 0, 0);
        List<Integer> signers = List.of(0, 1, 2);
        var plan = new RecoveryPlan(
                group,
                number,
                signers.stream()
                        .map(member -> new RecoveryPlan.Reporter(member, 1, none))
                        .toList(),
                none,
                0,
                List.of());
        govern(
                bank,
                new ApprovedRecovery(
                        plan,
                        signers.stream()
                                .map(member -> ApprovedRecovery.Approval.sign(
                                        seat.roster().exchange(),
                                        authorities.get(member < trueSignatures ? member : 3),
                                        member,
                                        plan))
                                .toList()));
    }

    /** What a guest's client makes of an excerpt. */
    Catalog catalogOf(GuestExcerpt excerpt) {
        return Catalog.of(ByteReader.decode(excerpt.encode(), GuestExcerpt::read), 0, List.of(), latest, 0);
    }

    void govern(App app, Encodable command) {
        certify(slice(app, app.keys().signing(), 0, governance.size(), List.of(command.encode())));
    }

    /** Announces the checkpoint without which no new topic is served. */
    void placeTopics() {
        var catalog = new Catalog(seat.roster());
        governance.forEach(catalog::apply);
        long height = governance.size();
        var bare = new Checkpoint(snapshot(0, height), snapshot(0, 0), Retention.FOREVER);
        Batch batch = Batch.checkpointAfter(
                head(0), 0, 0, timeMillis, 0, catalog.placements().stateIn(bare, height));
        heads.put(0, batch.head());
        governance.add(batch);
        announce(List.of(batch));
    }

    /** Announces one batch of these slices. */
    void certify(Submission... slices) {
        announce(List.of(nextBatch(slices)));
    }

    /** Announces this many batches under one certificate. */
    void certifyRange(int partition, int batchCount, int recordBytes) {
        Submission filler = slice(bank, bank.keys().signing(), partition, 0, List.of(new byte[recordBytes]));
        announce(IntStream.range(0, batchCount).mapToObj(_ -> nextBatch(filler)).toList());
    }

    void certifyEach(int partition, int batchCount) {
        for (int i = 0; i < batchCount; i++) {
            certifyRange(partition, 1, 100);
        }
    }

    /** Member 1's attestation of a first batch that holds this slice. */
    QuorumProof attestation(Submission submission) {
        ChainHead genesis =
                ChainHead.genesis(seat.roster().exchange(), submission.header().partition());
        Leaf leaf = Leaf.of(0, Batch.after(genesis, 0, 0, timeMillis, 0, List.of(submission.slice())));
        var bundle = new Bundle(List.of(leaf));
        var envelope = new MerkleTree(List.of(MerkleTree.leafHash(Phase.ATTEST.statement(bundle.id(), LeafSet.ALL))));
        Signature signature =
                nodeKeys.get(1).signing().sign(StatementProof.message(seat.roster(), 0, 1, 1, envelope.root()));
        var vote = new SignedVote(LeafSet.ALL, new StatementProof(1, envelope.path(0), signature));
        return new QuorumProof(Phase.ATTEST, leaf, bundle.pathOf(0), List.of(vote));
    }

    long height(int partition) {
        return head(partition).height();
    }

    private ChainHead head(int partition) {
        return heads.getOrDefault(partition, ChainHead.genesis(seat.roster().exchange(), partition));
    }

    private Batch nextBatch(Submission... submissions) {
        List<Slice> slices = Arrays.stream(submissions).map(Submission::slice).toList();
        Batch batch = Batch.after(head(slices.getFirst().header().partition()), 0, 0, timeMillis, namedHeight, slices);
        heads.put(batch.partition(), batch.head());
        if (batch.partition() == Catalog.GOVERNANCE_PARTITION) {
            governance.add(batch);
        }
        return batch;
    }

    /** Announces a checkpoint that trims the partition up to this height. */
    void checkpoint(int partition, long trimHeight) {
        ChainHead head = head(partition);
        var checkpoint =
                new Checkpoint(snapshot(partition, head.height()), snapshot(partition, trimHeight), Retention.DEFAULT);
        Batch batch = Batch.checkpointAfter(head, 0, 0, timeMillis, namedHeight, checkpoint);
        heads.put(partition, batch.head());
        announce(List.of(batch));
    }

    private Snapshot snapshot(int partition, long height) {
        List<Batch> before = everything.stream()
                .filter(batch -> batch.partition() == partition && batch.height() <= height)
                .toList();
        if (before.isEmpty()) {
            return Snapshot.empty(ChainHead.genesis(seat.roster().exchange(), partition));
        }
        var sequences = new SequenceTable(FakeHistory.sequencesOf(before));
        Digest historyRoot = MerkleTree.rootOf(before.stream().map(Batch::hash).toList());
        return new Snapshot(before.getLast().head(), 0, historyRoot, sequences.size(), sequences.root());
    }

    private void announce(List<Batch> batches) {
        everything.addAll(batches);
        var path = new MerklePath(0, 1, List.of());
        var range = new CertifiedRange(
                batches, new QuorumProof(Phase.ATTEST, Leaf.of(0, batches.getLast()), path, List.of()));
        unsynced.add(range);
        if (!isSkipping) {
            serving.certified(batches, () -> range);
        }
    }

    void sync() {
        unsynced.forEach(history::add);
        unsynced.clear();
    }

    /** Ends the replica's turn and runs the shard, but leaves the disk alone. */
    void runShard() {
        serving.finishTurn();
        while (!shardTasks.isEmpty()) {
            shardTasks.remove().run();
        }
    }

    /** Runs the timers that are set, then everything until only new timers are left. */
    void run() {
        nowMicros += 1_000;
        shardTasks.addAll(timers);
        timers.clear();
        runShard();
        while (!reads.isEmpty() || !backlogReads.isEmpty()) {
            (reads.isEmpty() ? backlogReads : reads).remove().run();
            runShard();
        }
    }

    void runFor(long micros) {
        for (long end = nowMicros + micros; nowMicros < end; ) {
            run();
        }
    }

    /** What has been certified so far becomes old history. */
    void age() {
        syncAndRun();
        nowMicros += 2 * NodeDurations.MOVE_MICROS;
    }

    void syncAndRun() {
        sync();
        run();
    }

    @Override
    public double storePressure() {
        return storePressure;
    }

    @Override
    public boolean submit(AuthenticSlice slice, long waitedMicros) {
        return !isReplicaFull && submitted.add(slice);
    }

    @Override
    public void read(Runnable task) {
        reads.add(task);
    }

    @Override
    public void readBacklog(Runnable task) {
        backlogReads.add(task);
    }

    @Override
    public void withReplica(Consumer<Replica> task) {
        // This node's replica never gets round to it.
        replicaTasks.add(task);
    }

    @Override
    public void withHeightsOwed(BiConsumer<IntToLongFunction, IntToLongFunction> task) {
        task.accept(
                partition -> heightsOwed.getOrDefault(partition, 0L),
                partition -> heightsBacked.getOrDefault(partition, 0L));
    }

    @Override
    public TopicEnds sign(TopicEnds.Draft ends, Digest subject) {
        return new TopicEnds(
                0,
                0,
                ends.topic(),
                ends.partitionCount(),
                ends.dateMillis(),
                ends.heights(),
                new Signature(new byte[Signature.BYTES]));
    }

    @Override
    public void gatherStandings(Digest nonce, BiConsumer<MerklePath, List<SignedStanding>> then) {
        then.accept(MerkleTree.lonePath(), List.of());
    }

    @Override
    public Map<String, Long> counters() {
        return Map.of();
    }

    @Override
    public void onDamage(int partition, DamagedHistoryException damage) {
        damageReports.add(partition);
    }

    @Override
    public void execute(Runnable task) {
        shardTasks.add(task);
    }

    @Override
    public void schedule(long delayMicros, Runnable task) {
        long dueMicros = honoursDelays ? nowMicros + delayMicros : 0;
        timers.add(() -> {
            if (nowMicros < dueMicros) {
                schedule(dueMicros - nowMicros, task);
            } else {
                task.run();
            }
        });
    }

    @Override
    public long nowMicros() {
        return nowMicros;
    }

    @Override
    public long dateMillis() {
        return nowMicros / 1_000;
    }
}
