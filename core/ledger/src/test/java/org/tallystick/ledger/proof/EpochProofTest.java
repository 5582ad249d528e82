package org.tallystick.ledger.proof;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.MerklePath;
import org.tallystick.ledger.crypto.MerkleTree;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.crypto.VerifyingKey;
import org.tallystick.ledger.governance.ChangeSeat;
import org.tallystick.ledger.governance.Enactment;
import org.tallystick.ledger.governance.Motion;
import org.tallystick.ledger.governance.MotionVote;
import org.tallystick.ledger.log.Authorship;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.roster.Address;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Credential;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.NodeEntry;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.SeatChange;
import org.tallystick.ledger.trust.EpochProof;

/** Four members, of which three are a quorum. */
class EpochProofTest {
    private static final List<Integer> QUORUM = List.of(0, 1, 2);
    private static final long EXPIRY_MILLIS = 5_000;

    private final Random random = new Random(7);
    private final List<SigningKey> authorities = new ArrayList<>();
    private final List<PrivateKeys> nodes = new ArrayList<>();
    private final Roster founding = found();
    private final PrivateKeys next = PrivateKeys.generate(random);
    private final SeatChange rotation = rekeying(1, 1, next);

    @Test
    void aChangeIsProvenAfterARoundTripAndOnlyOnce() throws InvalidProofException {
        EpochProof link = ByteReader.decode(link(founding, rotation).encode(), EpochProof::read);
        Roster changed = link.extend(founding);

        assertThat(changed.group(0).node(1).keys()).isEqualTo(next.publicKeys());
        assertThat(changed.exchange()).isEqualTo(founding.exchange());
        assertThat(changed.asFounded()).isEqualTo(founding);
        assertThat(link.extend(changed)).isSameAs(changed);
    }

    @Test
    void nodesAloneCannotChangeItAndNorCanAuthoritiesAlone() {
        Batch fewApprovals = batch(founding, 1_000, enactment(rotation, List.of(0, 1)));
        Batch oneApprovalTwice = batch(founding, 1_000, enactment(rotation, List.of(0, 1, 1)));
        Batch approved = batch(founding, 1_000, enactment(rotation, QUORUM));

        assertRefused(
                new EpochProof(1, fewApprovals, certificate(founding, fewApprovals, QUORUM)),
                founding,
                "approval of 3");
        assertRefused(
                new EpochProof(1, oneApprovalTwice, certificate(founding, oneApprovalTwice, QUORUM)),
                founding,
                "approval of 3");
        assertRefused(new EpochProof(1, approved, certificate(founding, approved, List.of(0, 1))), founding, "too few");
    }

    @Test
    void aLoggedEnactmentWithoutEffectProvesNothing() throws InvalidProofException {
        Batch late = batch(founding, EXPIRY_MILLIS + 1, enactment(rotation, QUORUM));
        Batch crowded = batch(founding, 1_000, enactment(rotation, QUORUM), enactment(rotation, QUORUM));
        Roster changed =
                link(founding, rekeying(1, 3, PrivateKeys.generate(random))).extend(founding);
        Batch loser = batch(changed, 1_000, enactment(rotation, QUORUM));

        assertRefused(new EpochProof(1, late, certificate(founding, late, QUORUM)), founding, "expired");
        assertRefused(new EpochProof(1, crowded, certificate(founding, crowded, QUORUM)), founding, "alone");
        assertRefused(new EpochProof(1, loser, certificate(changed, loser, QUORUM)), founding, "later epoch");
    }

    @Test
    void retiredKeysNeitherApproveNorCertifyNorComeBack() throws InvalidProofException {
        SigningKey authority = SigningKey.generate(random);
        var change = new SeatChange(1, 1, new Member("m1", authority.verifyingKey()), true, rotation.nodes());
        Roster changed = link(founding, change).extend(founding);
        SeatChange second = rekeying(2, 3, PrivateKeys.generate(random));
        PrivateKeys retired = nodes.get(1);

        Batch batch = batch(changed, 1_000, enactment(second, List.of(0, 2, 3)));
        assertRefused(new EpochProof(2, batch, certificate(founding, batch, QUORUM)), changed, "retired before");
        nodes.set(1, next);
        assertRefused(link(changed, second), changed, "approval of 3");
        authorities.set(1, authority);
        assertRefused(link(changed, rekeying(2, 1, retired)), changed, "not new");
        assertThat(link(changed, second).extend(changed).epoch()).isEqualTo(2);
    }

    @Test
    void aNewMemberCannotTakeAnothersNameOrTheLeaversCredentials() {
        VerifyingKey key = SigningKey.generate(random).verifyingKey();
        assertRefused(
                link(founding, new SeatChange(1, 1, new Member("m2", key), false, rotation.nodes())),
                founding,
                "named 'm2'");
        assertRefused(
                link(founding, new SeatChange(1, 1, new Member("new", key), true, rotation.nodes())),
                founding,
                "its own");
    }

    private static void assertRefused(EpochProof link, Roster roster, String why) {
        assertThatThrownBy(() -> link.extend(roster))
                .isInstanceOf(InvalidProofException.class)
                .hasMessageContaining(why);
    }

    private Roster found() {
        var members = new ArrayList<Member>();
        for (int member = 0; member < 4; member++) {
            authorities.add(SigningKey.generate(random));
            nodes.add(PrivateKeys.generate(random));
            members.add(new Member("m" + member, authorities.get(member).verifyingKey()));
        }
        return Roster.founding(
                "tidewater",
                members,
                List.of(new Group(nodes.stream().map(EpochProofTest::entry).toList())));
    }

    private static NodeEntry entry(PrivateKeys keys) {
        return new NodeEntry(keys.publicKeys(), new Address("host", 1), new Address("host", 2));
    }

    private SeatChange rekeying(int epoch, int member, PrivateKeys keys) {
        var holder = new Member("m" + member, authorities.get(member).verifyingKey());
        return new SeatChange(epoch, member, holder, true, List.of(new SeatChange.Node(0, entry(keys))));
    }

    private Enactment enactment(SeatChange change, List<Integer> approvers) {
        var motion = new Motion(0, 0, EXPIRY_MILLIS, "", List.of(new ChangeSeat(change)));
        return new Enactment(
                motion,
                approvers.stream()
                        .map(member -> MotionVote.sign(
                                founding.exchange(), authorities.get(member), motion.digest(), member, true))
                        .toList());
    }

    private EpochProof link(Roster roster, SeatChange change) {
        Batch batch = batch(roster, 1_000, enactment(change, QUORUM));
        return new EpochProof(change.epoch(), batch, certificate(roster, batch, QUORUM));
    }

    /** The next of the governance log, which holds one batch for each epoch so far. */
    private Batch batch(Roster roster, long timeMillis, Enactment... commands) {
        var app = PrivateKeys.generate(random);
        Records records = Records.of(Stream.of(commands).map(Enactment::encode).toList());
        var header = new SliceHeader(
                new PublisherId(new AppId(0, "clerk", app.publicKeys()), 0), 0, 1, 0, commands.length, records.root());
        var slice = new Slice(
                header,
                Authorship.sign(
                                roster.exchange(),
                                Credential.issue(
                                        roster.exchange(),
                                        app.signing(),
                                        header.publisher().app()),
                                app.signing(),
                                List.of(header))
                        .get(0),
                records);
        var parent = new ChainHead(0, roster.epoch(), roster.epoch(), 0, 0, roster.exchange());
        return Batch.after(parent, 0, roster.epoch(), timeMillis, roster.epoch(), List.of(slice));
    }

    private QuorumProof certificate(Roster roster, Batch batch, List<Integer> signers) {
        var bundle = new Bundle(List.of(Leaf.of(0, batch)));
        Digest root = MerkleTree.leafHash(Phase.ATTEST.statement(bundle.id(), LeafSet.ALL));
        List<SignedVote> votes = signers.stream()
                .map(signer -> new StatementProof(
                        signer,
                        new MerklePath(0, 1, List.of()),
                        nodes.get(signer).signing().sign(StatementProof.message(roster, 0, signer, 1, root))))
                .map(statementProof -> new SignedVote(LeafSet.ALL, statementProof))
                .toList();
        return new QuorumProof(Phase.ATTEST, bundle.leaf(0), bundle.pathOf(0), votes);
    }
}
