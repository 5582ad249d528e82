package org.tallystick.client.engine;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.Identity;
import org.tallystick.ledger.crypto.Accumulator;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.InclusionProof;
import org.tallystick.ledger.crypto.MerkleTree;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.governance.AddGroup;
import org.tallystick.ledger.governance.ApprovedRecovery;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Motion;
import org.tallystick.ledger.governance.MotionVote;
import org.tallystick.ledger.governance.OpenMotion;
import org.tallystick.ledger.governance.PlacementProof;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.governance.RecoveryPlan;
import org.tallystick.ledger.governance.SignedRecovery;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.FormatLevel;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.RowRemoval;
import org.tallystick.ledger.log.SequenceEntry;
import org.tallystick.ledger.log.SequenceTable;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.log.Snapshot;
import org.tallystick.ledger.proof.Bundle;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.LeafSet;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.proof.SequenceProof;
import org.tallystick.ledger.proof.SignedVote;
import org.tallystick.ledger.proof.StatementProof;
import org.tallystick.ledger.roster.Address;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Charter;
import org.tallystick.ledger.roster.Credential;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.NodeEntry;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.trust.Provenance;
import org.tallystick.ledger.wire.SignedStanding;
import org.tallystick.ledger.wire.ToClient;

/** The exchange's true log. It certifies at once whatever the sequence rule lets in, with real keys. */
public final class CertifiedLog {
    static final int MEMBERS = 7;

    public final Roster roster;
    public Catalog catalog;

    private final RandomGenerator random = new SplittableRandom(1);
    private final List<SigningKey> authorities = new ArrayList<>();
    private final List<PrivateKeys> nodeKeys = new ArrayList<>();
    private final Map<Integer, List<CertifiedRange>> ranges = new TreeMap<>();

    private final Map<Integer, CertifiedCheckpoint> checkpoints = new TreeMap<>();

    private final List<SignedRecovery> recoveries = new ArrayList<>();

    private Roster signersRoster;
    private long view;

    /** What the governance log's checkpoints state. */
    public int statedRecovery;
    /** What the checkpoints of topics state. */
    public Retention retention = Retention.DEFAULT;

    public boolean namesGovernanceHeights;

    /** The format level that further batches of messages and their checkpoints state. */
    public int level = FormatLevel.LATEST;

    Runnable onRecovery = () -> {};

    CertifiedLog() {
        var members = new ArrayList<Member>();
        var nodes = new ArrayList<NodeEntry>();
        for (int member = 0; member < MEMBERS; member++) {
            authorities.add(SigningKey.generate(random));
            nodeKeys.add(PrivateKeys.generate(random));
            members.add(new Member("member-" + member, authorities.get(member).verifyingKey()));
            var address = new Address("localhost", 1 + member);
            nodes.add(new NodeEntry(nodeKeys.get(member).publicKeys(), address, address));
        }
        roster = Roster.founding("test", members, List.of(new Group(nodes)));
        signersRoster = roster;
        catalog = new Catalog(roster);
    }

    public Identity newApp(String name) {
        PrivateKeys keys = PrivateKeys.generate(random);
        var app = new AppId(0, name, keys.publicKeys());
        return new Identity(roster, Credential.issue(roster.exchange(), authorities.get(0), app), keys);
    }

    public SigningKey authority(int member) {
        return authorities.get(member);
    }

    /** From now on, and in all that is logged already, the certificates are signed with the keys of that roster. */
    public void signWith(Roster latest, Map<Integer, PrivateKeys> newKeys) {
        signersRoster = latest;
        newKeys.forEach(nodeKeys::set);
        ranges.values().forEach(log -> log.replaceAll(range -> certify(range.first(), 5)));
    }

    public SignedStanding sign(int member, Digest challenge, SignedStanding.Report report) {
        return SignedStanding.sign(
                roster.exchange(), 0, member, nodeKeys.get(member).signing(), challenge, report);
    }

    /** As of the governance log's batch at that height, which must be the checkpoint that places the topic or a later one. */
    List<PlacementProof> provePlacement(String topic, int height) {
        var replayed = new Catalog(roster);
        try {
            for (CertifiedRange range : of(Catalog.GOVERNANCE_PARTITION).subList(0, height)) {
                replayed.apply(range.first());
                replayed.placements().learn(range);
            }
        } catch (InvalidProofException e) {
            throw new IllegalStateException(e);
        }
        return replayed.topic(topic).stream()
                .flatMap(found -> found.placements().stream())
                .flatMap(placement -> replayed.placements().prove(placement.firstPartition()).stream())
                .toList();
    }

    /** The command that adds a second group, signed by every member. */
    public AddGroup secondGroup() {
        var nodes = new ArrayList<NodeEntry>();
        for (int member = 0; member < MEMBERS; member++) {
            var address = new Address("localhost", 1 + MEMBERS + member);
            nodes.add(new NodeEntry(PrivateKeys.generate(random).publicKeys(), address, address));
        }
        var group = new Group(nodes);
        byte[] terms = new Charter(1, group, List.of()).message(roster.exchange());
        return new AddGroup(new Charter(
                1, group, authorities.stream().map(key -> key.sign(terms)).toList()));
    }

    public OpenMotion open(Motion motion) {
        return OpenMotion.sign(roster.exchange(), authorities.get(motion.proposer()), motion);
    }

    public MotionVote approve(Motion motion, int member) {
        return MotionVote.sign(roster.exchange(), authorities.get(member), motion.digest(), member, true);
    }

    /** A recovery keeps so many of the partition's batches, and all of the others'. */
    public void recover(int partition, int keptHeight) {
        of(partition).subList(keptHeight, of(partition).size()).clear();
        recoverWith(partition, List.of());
    }

    /** A further recovery brings back batches that the last one gave up. */
    public void recoverWith(int partition, List<CertifiedRange> found) {
        of(partition).addAll(found);
        checkpoints.remove(partition);
        var bases = new TreeMap<Integer, Leaf>();
        ranges.forEach((id, log) ->
                log.forEach(range -> bases.put(id, range.certificate().leaf())));
        var earlier = new ArrayList<RecoveryBases>();
        recoveries.forEach(last -> earlier.add(
                0, new RecoveryBases(last.bases().number(), last.bases().bases())));
        recoveries.add(sign(
                new RecoveryBases(
                        recovery() + 1,
                        bases.values().stream().map(RecoveryBases.Base::of).toList(),
                        earlier),
                5));
        view = LeaderSchedule.firstViewOf(recovery(), MEMBERS);
        onRecovery.run();
    }

    /** A recovery loses the end of the governance log, and the nodes replay the rest. */
    public void loseGovernanceAbove(int keptHeight) {
        recover(Catalog.GOVERNANCE_PARTITION, keptHeight);
        catalog = new Catalog(roster);
        of(Catalog.GOVERNANCE_PARTITION).forEach(range -> catalog.apply(range.first()));
        statedRecovery = recovery();
    }

    public void changeView() {
        view++;
    }

    /** Later certificates name this view, whether or not its recovery has taken place. */
    public void nameView(long named) {
        view = named;
    }

    int recovery() {
        return recoveries.size();
    }

    /** Null for number 0. */
    public @Nullable SignedRecovery signedRecovery(int number) {
        return number == 0 ? null : recoveries.get(number - 1);
    }

    public SignedRecovery sign(RecoveryBases bases, int signers) {
        List<RecoveryPlan.Reporter> reporters = IntStream.range(0, MEMBERS)
                .mapToObj(member -> new RecoveryPlan.Reporter(member, 1, roster.exchange()))
                .toList();
        var plan = new RecoveryPlan(0, bases.number(), reporters, bases.digest(), 0, List.of());
        List<ApprovedRecovery.Approval> approvals = IntStream.range(0, signers)
                .mapToObj(member ->
                        ApprovedRecovery.Approval.sign(roster.exchange(), authorities.get(member), member, plan))
                .toList();
        return new SignedRecovery(new ApprovedRecovery(plan, approvals), bases);
    }

    /** One range for each batch. */
    public List<CertifiedRange> of(int partition) {
        return ranges.computeIfAbsent(partition, ignored -> new ArrayList<>());
    }

    public List<Slice> slices(int partition) {
        return of(partition).stream()
                .flatMap(range -> range.first().slices().stream())
                .toList();
    }

    public Optional<ToClient.Logged> lastLogged(SliceHeader like, Predicate<SliceHeader> wanted) {
        return lastLogged(
                like.partition(), header -> header.publisher().equals(like.publisher()) && wanted.test(header));
    }

    public Optional<ToClient.Logged> lastLogged(int partition, Predicate<SliceHeader> wanted) {
        return of(partition).stream()
                .filter(range -> indexIn(range, wanted) >= 0)
                .reduce((earlier, later) -> later)
                .map(range -> ToClient.Logged.of(range, 0, indexIn(range, wanted)));
    }

    /** Of the first wanted slice in the range's one batch, or -1. */
    static int indexIn(CertifiedRange range, Predicate<SliceHeader> wanted) {
        List<Slice> slices = range.first().slices();
        return IntStream.range(0, slices.size())
                .filter(index -> wanted.test(slices.get(index).header()))
                .findFirst()
                .orElse(-1);
    }

    public CertifiedRange append(Slice slice, long timeMillis) {
        return append(List.of(slice), timeMillis);
    }

    CertifiedRange append(List<Slice> slices, long timeMillis) {
        CertifiedRange range = certify(slices, timeMillis, roster.group(0).quorum());
        of(range.partition()).add(range);
        if (range.partition() == Catalog.GOVERNANCE_PARTITION) {
            catalog.apply(range.first());
        }
        return range;
    }

    /** Appends the governance log's checkpoint. */
    CertifiedRange statePlacements(long timeMillis) {
        int log = Catalog.GOVERNANCE_PARTITION;
        int height = of(log).size();
        var bare = new Checkpoint(snapshotAt(log, height), snapshotAt(log, 0), Retention.FOREVER);
        CertifiedRange range = certify(
                Batch.checkpointAfter(
                        catalog.head(),
                        0,
                        0,
                        timeMillis,
                        height,
                        catalog.placements().stateIn(bare, height).afterRecovery(statedRecovery)),
                roster.group(0).quorum());
        of(log).add(range);
        catalog.apply(range.first());
        assertThatCode(() -> catalog.placements().learn(range)).doesNotThrowAnyException();
        return range;
    }

    public Provenance provenanceOf(int partition) {
        return Provenance.of(roster, catalog.placements().prove(partition).orElseThrow(), partition);
    }

    /** The batch that would come next, signed by so many members. */
    public CertifiedRange certify(Slice slice, long timeMillis, int signers) {
        return certify(List.of(slice), timeMillis, signers);
    }

    private CertifiedRange certify(List<Slice> slices, long timeMillis, int signers) {
        int partition = slices.get(0).header().partition();
        return certify(
                Batch.after(
                                headAt(partition, of(partition).size()),
                                0,
                                0,
                                timeMillis,
                                namesGovernanceHeights ? catalog.head().height() : 0,
                                slices)
                        .atLevel(level),
                signers);
    }

    public ChainHead headAt(int partition, long height) {
        return height == 0
                ? ChainHead.genesis(roster.exchange(), partition)
                : of(partition).get((int) height - 1).last().head();
    }

    /** Appends a checkpoint whose trim point is at this height. */
    CertifiedRange checkpoint(int partition, int trimHeight, long timeMillis) {
        return checkpoint(partition, trimHeight, timeMillis, RowRemoval.NONE);
    }

    public CertifiedRange checkpoint(int partition, int trimHeight, long timeMillis, RowRemoval removal) {
        return checkpoint(partition, trimHeight, timeMillis, 0, removal);
    }

    public CertifiedRange checkpoint(
            int partition, int trimHeight, long timeMillis, long governanceHeight, RowRemoval removal) {
        int height = of(partition).size();
        var checkpoint =
                new Checkpoint(snapshotAt(partition, height), snapshotAt(partition, trimHeight), retention, removal);
        CertifiedRange range = certify(
                Batch.checkpointAfter(headAt(partition, height), 0, 0, timeMillis, governanceHeight, checkpoint)
                        .atLevel(level),
                roster.group(0).quorum());
        of(partition).add(range);
        checkpoints.put(partition, CertifiedCheckpoint.of(range, 0));
        return range;
    }

    public Optional<CertifiedCheckpoint> latestCheckpoint(int partition) {
        return Optional.ofNullable(checkpoints.get(partition));
    }

    long trimHeight(int partition) {
        return latestCheckpoint(partition)
                .map(proof -> proof.checkpoint().start().height())
                .orElse(0L);
    }

    public InclusionProof proveHistory(int partition, long height, long size) {
        return InclusionProof.of(
                height - 1,
                size,
                (level, index) -> level == 0 ? headAt(partition, index + 1).hash() : null);
    }

    /** What a node can still show of a logged slice. */
    public ToClient shown(ToClient.Logged logged) {
        SliceHeader header = logged.proof().header();
        long trimHeight = trimHeight(header.partition());
        if (logged.proof().batch().header().height() > trimHeight) {
            return logged;
        }
        Map<PublisherId, SequenceEntry> entries = entriesAt(header.partition(), trimHeight);
        SequenceEntry entry = Objects.requireNonNull(entries.get(header.publisher()));
        return new ToClient.SliceTrimmed(new SequenceProof(
                entry,
                new SequenceTable(entries.values()).prove(entry.key()),
                latestCheckpoint(header.partition()).orElseThrow()));
    }

    private Snapshot snapshotAt(int partition, int height) {
        var history = new Accumulator();
        of(partition)
                .subList(0, height)
                .forEach(range -> history.append(range.first().hash(), subtree -> {}));
        var sequences = new SequenceTable(entriesAt(partition, height).values());
        return new Snapshot(headAt(partition, height), 0, history.root(), sequences.size(), sequences.root());
    }

    private Map<PublisherId, SequenceEntry> entriesAt(int partition, long height) {
        var entries = new LinkedHashMap<PublisherId, SequenceEntry>();
        of(partition).stream()
                .limit(height)
                .flatMap(range -> range.first().slices().stream())
                .map(Slice::header)
                .forEach(header -> entries.put(
                        header.publisher(),
                        new SequenceEntry(header.publisher(), header.session(), header.nextSequence())));
        return entries;
    }

    private CertifiedRange certify(Batch batch, int signers) {
        return certify(batch, view, 0, signers);
    }

    /** Signed by so many members, from the first named on. */
    public CertifiedRange certify(Batch batch, long namedView, int firstSigner, int signers) {
        var bundle = new Bundle(List.of(Leaf.of(namedView, batch)));
        var envelope = new MerkleTree(List.of(MerkleTree.leafHash(Phase.ATTEST.statement(bundle.id(), LeafSet.ALL))));
        var votes = new ArrayList<SignedVote>();
        for (int signer = firstSigner; signer < firstSigner + signers; signer++) {
            Signature signature = nodeKeys.get(signer)
                    .signing()
                    .sign(StatementProof.message(signersRoster, 0, signer, 1, envelope.root()));
            votes.add(new SignedVote(LeafSet.ALL, new StatementProof(signer, envelope.path(0), signature)));
        }
        return new CertifiedRange(
                List.of(batch), new QuorumProof(Phase.ATTEST, Leaf.of(namedView, batch), bundle.pathOf(0), votes));
    }
}
