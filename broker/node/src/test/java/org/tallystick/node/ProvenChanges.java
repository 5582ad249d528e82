package org.tallystick.node;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.governance.ChangeSeat;
import org.tallystick.ledger.governance.Enactment;
import org.tallystick.ledger.governance.Motion;
import org.tallystick.ledger.governance.MotionVote;
import org.tallystick.ledger.log.Authorship;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.proof.Bundle;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.LeafSet;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.proof.SignedVote;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Credential;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.SeatChange;
import org.tallystick.ledger.trust.EpochProof;
import org.tallystick.node.local.ExchangeFolder;

/** Proofs that the founders' keys sign, with no node running. */
public final class ProvenChanges {
    private ProvenChanges() {}

    public static Roster first(ExchangeFolder files, SeatChange change) throws InvalidProofException {
        Roster roster = files.roster();
        var app = PrivateKeys.generate(new Random(1));
        var motion = new Motion(0, 0, Retention.UNLIMITED, "", List.of(new ChangeSeat(change)));
        List<MotionVote> approvals = IntStream.range(0, roster.generation().quorum())
                .mapToObj(voter ->
                        MotionVote.sign(roster.exchange(), files.authority(voter), motion.digest(), voter, true))
                .toList();
        var records = Records.of(List.of(new Enactment(motion, approvals).encode()));
        var courier =
                Credential.issue(roster.exchange(), files.authority(0), new AppId(0, "courier", app.publicKeys()));
        var header = new SliceHeader(new PublisherId(courier.app(), 0), 0, 0, 0, 1, records.root());
        Authorship signed = Authorship.sign(roster.exchange(), courier, app.signing(), List.of(header), 0)
                .getFirst();
        Batch batch = Batch.after(
                ChainHead.genesis(roster.exchange(), 0), 0, 0, 1, 0, List.of(new Slice(header, signed, records)));

        var bundle = new Bundle(List.of(Leaf.of(0, batch)));
        List<Statement> attest = List.of(new Statement.Vote(Phase.ATTEST, bundle.id(), LeafSet.ALL));
        List<SignedVote> votes = IntStream.range(0, roster.generation().quorum())
                .mapToObj(voter -> Envelope.sign(
                        roster,
                        0,
                        voter,
                        NodeConfig.read(files.configFile(voter)).keys().signing(),
                        attest))
                .map(envelope -> new SignedVote(LeafSet.ALL, envelope.proofOf(0)))
                .toList();
        return new EpochProof(1, batch, new QuorumProof(Phase.ATTEST, bundle.leaf(0), bundle.pathOf(0), votes))
                .extend(roster);
    }
}
