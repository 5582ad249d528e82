package org.tallystick.ledger.proof;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.MerklePath;
import org.tallystick.ledger.crypto.MerkleTree;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.evidence.Evidence;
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
import org.tallystick.ledger.roster.Charter;
import org.tallystick.ledger.roster.Credential;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.NodeEntry;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.SeatChange;
import org.tallystick.ledger.trust.EpochProof;
import org.tallystick.ledger.trust.RosterProof;

/** Four founders with their secret keys, which sign whatever a test asks for. */
abstract class ScriptedRosters {
    static final List<Integer> QUORUM = List.of(0, 1, 2);
    static final long EXPIRY_MILLIS = 5_000;

    final Random random = new Random(7);
    final List<SigningKey> authorities = new ArrayList<>();
    final List<PrivateKeys> nodes = new ArrayList<>();
    final Roster founding = found();

    /** By the epoch and holder of a new seat, the key that accepts it. */
    final Map<String, SigningKey> newcomers = new HashMap<>();

    static void assertRefused(EpochProof link, Roster roster, String why) {
        assertThatThrownBy(() -> link.extend(roster))
                .isInstanceOf(InvalidProofException.class)
                .hasMessageContaining(why);
    }

    Roster found() {
        var members = new ArrayList<Member>();
        for (int member = 0; member < 4; member++) {
            authorities.add(SigningKey.generate(random));
            nodes.add(PrivateKeys.generate(random));
            members.add(new Member("m" + member, authorities.get(member).verifyingKey()));
        }
        return Roster.founding(
                "tidewater",
                1024,
                members,
                List.of(new Group(nodes.stream().map(ScriptedRosters::entry).toList())));
    }

    static boolean convicts(Evidence evidence, Roster roster) {
        try {
            return !evidence.verify(verifierOf(roster)).culprits().isEmpty();
        } catch (InvalidProofException e) {
            return false;
        }
    }

    static Verifier verifierOf(Roster roster) {
        return new Verifier(roster, RosterProof.CHECKED);
    }

    /** For group 1, by that roster's members. */
    Charter charter(Roster signers) {
        var group = new Group(signers.seats()
                .mapToObj(seat -> entry(PrivateKeys.generate(random)))
                .toList());
        Charter draft = new Charter(1, group, List.of()).draftFor(signers);
        byte[] message = draft.message(founding.exchange());
        return draft.with(signers.seats()
                .mapToObj(seat -> authorities.get(seat).sign(message))
                .toList());
    }

    Roster grownTo(int size) throws InvalidProofException {
        Roster roster = founding;
        while (roster.members().size() < size) {
            roster = link(roster, newSeat(roster)).extend(roster);
        }
        return roster;
    }

    SeatChange newSeat(Roster roster) {
        int seat = roster.members().size();
        authorities.add(SigningKey.generate(random));
        nodes.add(PrivateKeys.generate(random));
        var holder = new Member("m" + seat, authorities.get(seat).verifyingKey());
        newcomers.put(roster.epoch() + 1 + " " + holder, authorities.get(seat));
        return new SeatChange(
                roster.epoch() + 1, seat, holder, false, List.of(new SeatChange.Node(0, entry(nodes.get(seat)))));
    }

    static NodeEntry entry(PrivateKeys keys) {
        return new NodeEntry(keys.publicKeys(), new Address("host", 1), new Address("host", 2));
    }

    SeatChange rekeying(int epoch, int member, PrivateKeys keys) {
        var holder = new Member("m" + member, authorities.get(member).verifyingKey());
        return new SeatChange(epoch, member, holder, true, List.of(new SeatChange.Node(0, entry(keys))));
    }

    Enactment enactment(SeatChange change, List<Integer> approvers) {
        var motion = new Motion(0, 0, EXPIRY_MILLIS, "", List.of(new ChangeSeat(change)));
        var approved = new Enactment(
                motion,
                approvers.stream()
                        .map(member -> MotionVote.sign(
                                founding.exchange(), authorities.get(member), motion.digest(), member, true))
                        .toList());
        SigningKey newcomer = newcomers.get(change.epoch() + " " + change.holder());
        return newcomer == null ? approved : approved.with(Enactment.acceptance(founding.exchange(), newcomer));
    }

    EpochProof link(Roster roster, SeatChange change) {
        return link(roster, change, headOf(roster));
    }

    EpochProof link(Roster roster, SeatChange change, ChainHead parent) {
        Batch batch = batch(roster, parent, 1_000, enactment(change, quorumOf(roster)));
        return new EpochProof(change.epoch(), batch, certificate(roster, batch, quorumOf(roster)));
    }

    static List<Integer> quorumOf(Roster roster) {
        return roster.seats().limit(roster.generation().quorum()).boxed().toList();
    }

    /** Of a governance log that holds one batch for each epoch so far. */
    private static ChainHead headOf(Roster roster) {
        return new ChainHead(0, roster.epoch(), roster.epoch(), 0, 0, roster.exchange());
    }

    Batch batch(Roster roster, long timeMillis, Enactment... commands) {
        return batch(roster, headOf(roster), timeMillis, commands);
    }

    private Batch batch(Roster roster, ChainHead parent, long timeMillis, Enactment... commands) {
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
        return Batch.after(parent, 0, roster.epoch(), timeMillis, roster.epoch(), List.of(slice));
    }

    QuorumProof certificate(Roster roster, Batch batch, List<Integer> signers) {
        return votes(roster, Phase.ATTEST, Leaf.of(roster.generation().firstView(0), batch), signers);
    }

    QuorumProof votes(Roster roster, Phase phase, Leaf leaf, List<Integer> signers) {
        var bundle = new Bundle(List.of(leaf));
        Digest root = MerkleTree.leafHash(phase.statement(bundle.id(), LeafSet.ALL));
        List<SignedVote> votes = signers.stream()
                .map(signer -> new StatementProof(
                        signer,
                        new MerklePath(0, 1, List.of()),
                        nodes.get(signer).signing().sign(StatementProof.message(roster, 0, signer, 1, root))))
                .map(statementProof -> new SignedVote(LeafSet.ALL, statementProof))
                .toList();
        return new QuorumProof(phase, bundle.leaf(0), bundle.pathOf(0), votes);
    }
}
