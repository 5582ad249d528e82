package org.tallystick.client.offline;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.Compression;
import org.tallystick.client.model.Content;
import org.tallystick.client.model.Receipt;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.Accumulator;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.InclusionProof;
import org.tallystick.ledger.crypto.MerkleTree;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.ChangeSeat;
import org.tallystick.ledger.governance.Enactment;
import org.tallystick.ledger.governance.Motion;
import org.tallystick.ledger.governance.MotionVote;
import org.tallystick.ledger.governance.Placement;
import org.tallystick.ledger.governance.PlacementProof;
import org.tallystick.ledger.log.Authorship;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.log.Snapshot;
import org.tallystick.ledger.proof.Anchor;
import org.tallystick.ledger.proof.Bundle;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.LeafSet;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.proof.SignedVote;
import org.tallystick.ledger.proof.SliceProof;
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
import org.tallystick.ledger.roster.SeatChange;
import org.tallystick.ledger.trust.EpochProof;
import org.tallystick.ledger.trust.Provenance;
import org.tallystick.ledger.trust.RosterProof;

/** An exchange whose every secret is at hand, so that it can sign anything. The same name gives the same bytes. */
final class ProofFactory {
    /** The second partition of {@link #TOPIC}. */
    static final int PARTITION = 3;

    static final String TOPIC = "customs.releases";
    static final int SANDBOX_PARTITION = 1;
    static final long TIME_MILLIS = 1_800_000_000_000L;
    static final int[] QUORUM = {0, 2, 3, 4, 6};

    private static final List<String> NAMES =
            List.of("customs", "north-port", "south-port", "shipping-line", "first-bank", "second-bank", "insurer");
    private static final Address ADDRESS = new Address("node.example", 7000);

    final Random random;
    final List<SigningKey> authorities;
    final PrivateKeys app;

    /** As it is by now, with the keys that sign from now on. */
    Roster roster;

    int group;
    long view = 1;
    private final List<List<PrivateKeys>> groups = new ArrayList<>();
    private ChainHead governance;

    ProofFactory(String name, int size) {
        this(name, size, 1);
    }

    ProofFactory(String name, int size, int foundingGroups) {
        random = new Random(name.hashCode());
        authorities = new ArrayList<>(
                Stream.generate(() -> SigningKey.generate(random)).limit(size).toList());
        app = PrivateKeys.generate(random);
        IntStream.range(0, foundingGroups).forEach(number -> groups.add(freshKeys(size)));
        List<Member> members = IntStream.range(0, size)
                .mapToObj(i -> new Member(NAMES.get(i), authorities.get(i).verifyingKey()))
                .toList();
        roster = Roster.founding(
                name, members, groups.stream().map(ProofFactory::groupOf).toList());
        governance = genesis(Catalog.GOVERNANCE_PARTITION);
    }

    static ProofFactory ofSeven() {
        return new ProofFactory("harbour", 7);
    }

    /** Of the present members. */
    int[] quorum() {
        return roster.generation().mask() == 0x7f
                ? QUORUM
                : roster.seats().limit(roster.generation().quorum()).toArray();
    }

    private List<PrivateKeys> freshKeys(int count) {
        return new ArrayList<>(
                Stream.generate(() -> PrivateKeys.generate(random)).limit(count).toList());
    }

    private static Group groupOf(List<PrivateKeys> keys) {
        return new Group(keys.stream().map(ProofFactory::entryOf).toList());
    }

    static NodeEntry entryOf(PrivateKeys keys) {
        return new NodeEntry(keys.publicKeys(), ADDRESS, ADDRESS);
    }

    SigningKey keyOf(int member) {
        return groups.get(group).get(member).signing();
    }

    RosterProof rosterProof() {
        return RosterProof.of(roster, group);
    }

    /** A sandbox in group 0, then the topic in the group that signs now, then one more. */
    List<Placement> placements() {
        return List.of(
                new Placement("customs.sandbox", 0, SANDBOX_PARTITION, 1, List.of(0)),
                new Placement(TOPIC, 0, 2, 3, List.of(group)),
                new Placement("payments", 0, 5, 2, List.of(0)));
    }

    PlacementProof placement() {
        return prove(placements(), 1);
    }

    PlacementProof prove(List<Placement> placements, int index) {
        return prove(
                placements,
                index,
                Catalog.GOVERNANCE_PARTITION,
                0,
                roster.members().size() == 4 ? new int[] {0, 1, 3} : quorum());
    }

    /** By a checkpoint of any partition, which any nodes of any group have certified. */
    PlacementProof prove(List<Placement> placements, int index, int partition, int signingGroup, int... signers) {
        List<Digest> leaves = placements.stream().map(MerkleTree::leafHash).toList();
        Snapshot empty = Snapshot.empty(genesis(partition));
        var checkpoint =
                new Checkpoint(empty, empty, Retention.FOREVER).stating(leaves.size(), MerkleTree.rootOf(leaves));
        Batch batch = Batch.checkpointAfter(
                empty.head(), signingGroup, roster.epoch(), TIME_MILLIS, governance.height(), checkpoint);
        int ownGroup = group;
        group = signingGroup;
        QuorumProof votes = votes(Phase.ATTEST, roster.generation().firstView(0), batch, signers);
        group = ownGroup;
        return new PlacementProof(
                placements.get(index),
                InclusionProof.of(index, leaves.size(), (level, i) -> level == 0 ? leaves.get((int) i) : null),
                new CertifiedCheckpoint(checkpoint, new CertifiedHeader(List.of(batch.header()), votes)));
    }

    Provenance provenance() {
        return new Provenance(rosterProof(), placement());
    }

    /** For the app of seat 0, from the authority that now holds it. */
    Credential credential() {
        return Credential.issue(roster, authorities.get(0), new AppId(0, "release-desk", app.publicKeys()));
    }

    ChainHead genesis(int partition) {
        return ChainHead.genesis(roster.exchange(), partition);
    }

    Slice slice(int partition, long sequence, List<byte[]> bodies) {
        return slice(credential(), partition, sequence, bodies);
    }

    /** One of a request's two slices, so that its authorship has a path. */
    Slice slice(Credential credential, int partition, long sequence, List<byte[]> bodies) {
        var records = Records.of(bodies);
        var publisher = new PublisherId(credential.app(), (1L << 61) + 2, 1L << 42);
        List<SliceHeader> headers = Stream.of(partition + 1, partition)
                .map(id -> new SliceHeader(publisher, id, 5, sequence, records.count(), records.root()))
                .toList();
        return new Slice(
                headers.get(1),
                Authorship.sign(roster.exchange(), credential, app.signing(), headers)
                        .get(1),
                records);
    }

    Slice slice(Credential credential, String text) {
        return slice(credential, PARTITION, 0, List.of(recordOf(text)));
    }

    Slice slice(long sequence, String... texts) {
        return slice(
                PARTITION,
                sequence,
                Stream.of(texts).map(ProofFactory::recordOf).toList());
    }

    static byte[] recordOf(String text) {
        return new Content(null, text.getBytes(StandardCharsets.UTF_8), List.of(), null).encode(Compression.NONE);
    }

    Batch batch(ChainHead parent, Slice... slices) {
        return Batch.after(
                parent, group, roster.epoch(), TIME_MILLIS + parent.height(), governance.height(), List.of(slices));
    }

    Batch batch(ChainHead parent, String text) {
        return batch(parent, slice(parent.nextOffset(), text));
    }

    /** The checkpoint that follows a whole log. */
    Batch checkpoint(List<Batch> log) {
        ChainHead head = log.get(log.size() - 1).head();
        var history = new Accumulator();
        log.forEach(batch -> history.append(batch.hash()));
        var here = new Snapshot(head, 0, history.root(), 0, Accumulator.EMPTY_ROOT);
        var checkpoint =
                new Checkpoint(here, Snapshot.empty(genesis(head.partition())), Retention.DEFAULT).watchedFor(-2_000);
        return Batch.checkpointAfter(head, group, roster.epoch(), TIME_MILLIS, governance.height(), checkpoint);
    }

    Anchor anchor(List<Batch> log, long height, long view) {
        Batch batch = checkpoint(log);
        var header = new CertifiedHeader(List.of(batch.header()), votes(Phase.ATTEST, view, batch, quorum()));
        return new Anchor(
                InclusionProof.of(
                        height - 1,
                        log.size(),
                        (level, i) -> level == 0 ? log.get((int) i).hash() : null),
                new CertifiedCheckpoint(Objects.requireNonNull(batch.checkpoint()), header));
    }

    QuorumProof votes(Phase phase, long view, Batch batch, int... signers) {
        return votes(phase, Leaf.of(view, batch), LeafSet.ALL, signers);
    }

    /** For the second leaf of a bundle of three, as the second statement of an envelope. */
    QuorumProof votes(Phase phase, Leaf leaf, LeafSet leaves, int... signers) {
        var neighbour = new Leaf(99, 0, 1, roster.exchange());
        var bundle = new Bundle(List.of(neighbour, leaf, neighbour));
        var envelope =
                new MerkleTree(List.of(roster.exchange(), MerkleTree.leafHash(phase.statement(bundle.id(), leaves))));
        var votes = new ArrayList<SignedVote>();
        for (int signer : signers) {
            Signature signature = keyOf(signer).sign(StatementProof.message(roster, group, signer, 2, envelope.root()));
            votes.add(new SignedVote(leaves, new StatementProof(signer, envelope.path(1), signature)));
        }
        return new QuorumProof(phase, leaf, bundle.pathOf(1), votes);
    }

    CertifiedRange certified(Batch... batches) {
        return new CertifiedRange(List.of(batches), votes(Phase.ATTEST, view, batches[batches.length - 1], quorum()));
    }

    /** For the last record of the first batch. */
    Receipt receipt(CertifiedRange range) {
        int index = range.first().slices().size() - 1;
        Records records = range.first().slices().get(index).records();
        return new Receipt(
                provenance(),
                records.toList().get(records.count() - 1),
                new MerkleTree(records.hashes()).path(records.count() - 1),
                SliceProof.of(range, 0, index));
    }

    /** A batch of the present epoch that names a governance height which a recovery then loses. Its seat goes to a newcomer below that. */
    CertifiedRange keptThroughALoss() throws InvalidProofException {
        CertifiedRange kept = certified(
                Batch.after(genesis(PARTITION), group, roster.epoch(), TIME_MILLIS, 9, List.of(slice(0, "Kept"))));
        view = LeaderSchedule.firstViewOf(1, authorities.size());
        changeSeat(0, "newcomer");
        return kept;
    }

    /** The next batch of the governance log, with that record. It has no effect on this exchange. */
    Batch command(Encodable record) {
        return batch(
                governance, slice(Catalog.GOVERNANCE_PARTITION, governance.nextOffset(), List.of(record.encode())));
    }

    /** Charters a group, which signs from then on. */
    void addGroup() {
        group = groups.size();
        groups.add(freshKeys(authorities.size()));
        Group nodes = groupOf(roster.seats().mapToObj(groups.get(group)::get).toList());
        Charter draft = new Charter(group, nodes, List.of()).draftFor(roster);
        List<Signature> signatures = roster.seats()
                .mapToObj(authorities::get)
                .map(authority -> authority.sign(draft.message(roster.exchange())))
                .toList();
        roster = roster.with(draft.with(signatures));
    }

    /** Gives the seat a new node, and a new authority too if the name is another. */
    void changeSeat(int member, String name) throws InvalidProofException {
        boolean isSameMember = name.equals(roster.memberName(member));
        changeSeat(member, name, isSameMember ? authorities.get(member) : SigningKey.generate(random), isSameMember);
    }

    void changeSeat(int member, String name, SigningKey authority, boolean keepsCredentials)
            throws InvalidProofException {
        PrivateKeys node = PrivateKeys.generate(random);
        var holder = new Member(name, authority.verifyingKey());
        EpochProof link = link(
                change(member, holder, keepsCredentials, node),
                TIME_MILLIS + Math.max(1000, governance.height()),
                quorum());
        roster = link.extend(roster);
        governance = link.batch().head();
        authorities.set(member, authority);
        groups.get(0).set(member, node);
    }

    /** Adds seats one at a time, each with a node in every group. */
    void growTo(int size) throws InvalidProofException {
        while (roster.members().size() < size) {
            resize(newSeat());
        }
    }

    /** Their keys stay at hand. */
    ProofFactory without(int... leavers) throws InvalidProofException {
        for (int seat : leavers) {
            resize(SeatChange.leaving(roster.epoch() + 1, seat));
        }
        return this;
    }

    private void resize(SeatChange change) throws InvalidProofException {
        int ownGroup = group;
        group = 0;
        EpochProof link = link(change, TIME_MILLIS + 1000, quorum());
        roster = link.extend(roster);
        governance = link.batch().head();
        view = roster.generation().firstView(0);
        group = ownGroup;
    }

    /** Its keys are at hand from now on. */
    SeatChange newSeat() {
        int seat = roster.members().size();
        authorities.add(SigningKey.generate(random));
        groups.forEach(keys -> keys.add(PrivateKeys.generate(random)));
        return new SeatChange(
                roster.epoch() + 1,
                seat,
                new Member("joiner-" + seat, authorities.get(seat).verifyingKey()),
                false,
                IntStream.range(0, groups.size())
                        .mapToObj(number -> new SeatChange.Node(
                                number, entryOf(groups.get(number).get(seat))))
                        .toList());
    }

    SeatChange change(int member, Member holder, boolean keepsCredentials, PrivateKeys node) {
        return new SeatChange(
                roster.epoch() + 1, member, holder, keepsCredentials, List.of(new SeatChange.Node(0, entryOf(node))));
    }

    /** Certified, whatever it says, and without effect on this exchange. */
    EpochProof link(SeatChange change, long expiresAtMillis, int... approvers) {
        return link(
                change,
                change.addsASeatTo(roster) ? authorities.get(change.member()) : null,
                expiresAtMillis,
                approvers);
    }

    /** @param acceptor signs for a new member */
    EpochProof link(SeatChange change, @Nullable SigningKey acceptor, long expiresAtMillis, int... approvers) {
        var motion = new Motion(0, 7, expiresAtMillis, "Schl\u00fcsselwechsel", List.of(new ChangeSeat(change)));
        List<MotionVote> approvals = IntStream.of(approvers)
                .mapToObj(member ->
                        MotionVote.sign(roster.exchange(), authorities.get(member), motion.digest(), member, true))
                .toList();
        var enactment = new Enactment(motion, approvals);
        byte[] record = (acceptor != null
                        ? enactment.with(Enactment.acceptance(roster.exchange(), acceptor))
                        : enactment)
                .encode();
        Batch batch = batch(governance, slice(Catalog.GOVERNANCE_PARTITION, governance.nextOffset(), List.of(record)));
        return new EpochProof(change.epoch(), batch, certified(batch).certificate());
    }
}
