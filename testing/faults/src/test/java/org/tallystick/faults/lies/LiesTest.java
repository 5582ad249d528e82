package org.tallystick.faults.lies;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.consensus.inspect.InspectedMessage;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Lane;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Rejoin;
import org.tallystick.consensus.message.Statement;
import org.tallystick.faults.control.Fault;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.log.Authenticator;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.SequenceEntry;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.Bundle;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.LeafSet;
import org.tallystick.ledger.proof.LogStart;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.SequenceProof;
import org.tallystick.ledger.proof.SignedVote;
import org.tallystick.ledger.proof.Verifier;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.wire.PartitionHeight;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** A lie that fails to decode, or a rival that is plainly invalid, would test nothing. */
class LiesTest {
    private static final int LED_BY_MEMBER_1 = 1;
    private static final List<Integer> HONEST = List.of(0, 2, 3, 4, 5);

    @TempDir
    Path folder;

    @Test
    void everyForgedRangeDecodesAndFailsVerification() throws Exception {
        var members = new TestMembers(folder);
        Forger forger = members.liar(1, Fault.TAMPER).forger;
        Batch first = members.firstBatch(3);
        ChainHead genesis = ChainHead.genesis(members.roster.exchange(), 3);

        for (List<Batch> batches : List.of(List.of(first), List.of(first, members.batchAfter(first.head())))) {
            CertifiedRange truth = members.certified(batches);
            members.verifier().verifyAfter(genesis, truth);
            for (Forger.Edit edit : Forger.Edit.values()) {
                for (Forger.Cover cover : Forger.Cover.values()) {
                    CertifiedRange forged =
                            ByteReader.decode(forger.forge(truth, edit, cover).encode(), CertifiedRange::read);
                    assertThatThrownBy(() -> members.verifier().verifyAfter(genesis, forged), "%s, %s", edit, cover)
                            .isInstanceOf(InvalidProofException.class);
                }
            }
        }
    }

    @Test
    void aLiarsOnlyCertificateHasNoFlawButTheNumberOfItsSigners() throws Exception {
        var members = new TestMembers(folder);
        CertifiedRange truth = members.certified(List.of(members.firstBatch(3)));

        CertifiedRange forged =
                members.liar(1, Fault.TAMPER).forger.forge(truth, Forger.Edit.ALTER_RECORD, Forger.Cover.LIARS_ONLY);

        assertThatThrownBy(() -> members.verifier().verify(forged)).hasMessageContaining("too few");
        assertThat(forged.certificate().votes()).extracting(SignedVote::signer).containsExactly(1, 6);
        var bundle = new Bundle(List.of(Leaf.of(0, forged.last())));
        for (SignedVote vote : forged.certificate().votes()) {
            members.verifier()
                    .verifyStatement(0, Phase.ATTEST.statement(bundle.id(), LeafSet.ALL), vote.statementProof());
        }
    }

    @RepeatedTest(20)
    void everyFalseTrimDecodesAndFailsVerification() throws Exception {
        var members = new TestMembers(folder);
        Liar liar = members.liar(1, Fault.TAMPER);
        TrimForger trims = liar.trims;
        Verifier verifier = members.verifier();
        Batch records = members.firstBatch(3);
        LogStart start = members.trimmedThrough(records);
        verifier.verify(start);
        CertifiedRange checkpointed = members.certified(
                List.of(new Batch(start.trim().batch().header(), start.trim().checkpoint())));

        assertRejected(
                trims.trimThrough(members.certified(List.of(records))), CertifiedCheckpoint::read, verifier::verify);
        assertRejected(trims.forge(start.trim()), CertifiedCheckpoint::read, verifier::verify);
        assertRejected(trims.forge(start), LogStart::read, verifier::verify);
        assertRejected(trims.inventStartBefore(members.batchAfter(records.head())), LogStart::read, verifier::verify);
        assertRejected(trims.inventExpiry(records.slices().getFirst().header()), SequenceProof::read, verifier::verify);
        assertRejected(liar.forger.forge(checkpointed), CertifiedRange::read, verifier::verify);
    }

    /** An accomplice's app may send one, and the liar answers before its node's own checks. */
    @Test
    void aLiarAnswersASliceOfAMemberThatDoesNotExist() throws Exception {
        var members = new TestMembers(folder);
        Slice real = members.firstBatch(3).slices().getFirst();
        var header =
                new SliceHeader(ofNoMember(real), 3, 0, 0, 1, real.records().root());
        var slice =
                new Submission(new Slice(header, real.authorship(), real.records()), new Authenticator(new byte[0]));
        var answers = new ArrayList<ToClient>();

        members.liar(1, Fault.TAMPER).towards(answers::add).heed(new ToNode.Publish(Collections.nCopies(400, slice)));

        assertThat(answers).isNotEmpty();
    }

    @Test
    void aLogStartWithARowOfNoMemberFailsVerification() throws Exception {
        var members = new TestMembers(folder);
        Batch records = members.firstBatch(3);
        LogStart truth = members.trimmedThrough(records);
        var row = new SequenceEntry(ofNoMember(records.slices().getFirst()), 0, 1);

        assertRejected(
                new LogStart(truth.trim(), truth.history(), List.of(row)), LogStart::read, members.verifier()::verify);
    }

    private static PublisherId ofNoMember(Slice model) {
        return new PublisherId(
                new AppId(
                        Group.MAX_SIZE, "desk", model.header().publisher().app().keys()),
                0);
    }

    private static <T> T only(List<T> told) {
        assertThat(told).hasSize(1);
        return told.getFirst();
    }

    private interface Check<T> {
        void run(T claim) throws InvalidProofException;
    }

    private static <T extends Encodable> void assertRejected(T lie, Function<ByteReader, T> read, Check<T> check) {
        T received = ByteReader.decode(lie.encode(), read);
        assertThatThrownBy(() -> check.run(received)).isInstanceOf(InvalidProofException.class);
    }

    @Test
    void twoLiarsBackTheSameValidRivalBeforeTheSameMembers() throws Exception {
        var members = new TestMembers(folder);
        Liar leader = members.liar(1, Fault.EQUIVOCATE);
        Liar accomplice = members.liar(6, Fault.EQUIVOCATE);
        Proposal truth = members.proposal(members.firstBatch(LED_BY_MEMBER_1));
        var prepare = new Statement.Vote(Phase.PREPARE, truth.bundle().id(), LeafSet.ALL);
        accomplice.hear(1, truth);

        var heard = new HashSet<Digest>();
        for (int peer : HONEST) {
            Proposal told = (Proposal) only(leader.say(peer, truth));
            Batch batch = told.entries().getFirst().batch();
            heard.add(batch.hash());
            assertThat(members.inspector(peer).inspect(1, told).admitted().get(0))
                    .isTrue();
            assertThat(ChainHead.genesis(members.roster.exchange(), LED_BY_MEMBER_1)
                            .isFollowedBy(batch.header()))
                    .isTrue();
            for (Envelope votes : List.of((Envelope) only(leader.say(peer, members.envelope(1, prepare))), (Envelope)
                    only(accomplice.say(peer, members.envelope(6, prepare))))) {
                members.inspector(peer).inspect(votes.signer(), votes);
                assertThat(votes.statements())
                        .contains(
                                new Statement.Vote(Phase.PREPARE, told.bundle().id(), LeafSet.ALL));
            }
        }
        assertThat(heard).hasSize(2);
    }

    @Test
    void theVotesThatBackALiePassThroughTheAddedFamilies() throws Exception {
        var members = new TestMembers(folder);
        Liar liar = members.liar(1, Fault.EQUIVOCATE);
        var votedTo = new ArrayList<Integer>();
        liar.add(new LieFamily(liar) {
            @Override
            public List<PeerMessage> say(int peer, PeerMessage message) {
                assertThat(message).isInstanceOf(Envelope.class);
                votedTo.add(peer);
                return List.of();
            }
        });
        Bundle bundle = members.proposal(members.firstBatch(LED_BY_MEMBER_1)).bundle();

        new VoteLies(liar).castAll(bundle);

        assertThat(votedTo).isEqualTo(liar.peers());
    }

    @Test
    void spamHasWellSignedDemandsAndABadSignatureForEveryLane() throws Exception {
        var members = new TestMembers(folder);
        Liar liar = members.liar(1, Fault.SPAM);
        liar.hear(3, members.proposal(members.firstBatch(3)));

        var accepted = new ArrayList<PeerMessage>();
        var rejectedOn = EnumSet.noneOf(Lane.class);
        var flood = new ArrayList<>(liar.spam().wellSigned());
        flood.addAll(liar.spam().badlySigned());
        for (PeerMessage message : flood) {
            try {
                InspectedMessage inspected =
                        members.inspector(0).inspect(1, ByteReader.decode(message.encode(), PeerMessage::read));
                // An honest peer too can pass on a bad slice, so only the slice is rejected.
                if (!inspected.badSignatures().isEmpty()
                        && inspected.slices().isEmpty()
                        && inspected.admitted().isEmpty()) {
                    rejectedOn.add(message.lane());
                } else {
                    accepted.add(message);
                }
            } catch (InvalidProofException e) {
                rejectedOn.add(message.lane());
            }
        }

        assertThat(rejectedOn).containsExactly(Lane.values());
        assertThat(accepted).hasAtLeastOneElementOfType(Rejoin.class);
        assertThat(((Envelope) accepted.getFirst()).statements())
                .hasAtLeastOneElementOfType(Statement.AskView.class)
                .hasAtLeastOneElementOfType(Statement.ViewChange.class);
    }

    @Test
    void aStaleMemberRepeatsWhatItLastShowed() throws Exception {
        var members = new TestMembers(folder);
        Behaviour lies = members.liar(1, Fault.SPAM).towards(_ -> {});
        var before = new ToClient.Heads(1, List.of(new PartitionHeight(3, 10)));
        assertThat(lies.tell(before)).containsExactly(before);

        members.switchesOf(1).set(Fault.STALE, BitSet.valueOf(new long[] {1 << 1}), 0);

        assertThat(lies.tell(new ToClient.Heads(1, List.of(new PartitionHeight(3, 25)))))
                .containsExactly(before);
        assertThat(lies.tell(new ToClient.Pong(2))).containsExactly(new ToClient.Pong(2));
        assertThat(members.switchesOf(1).fired(Fault.STALE)).isEqualTo(1);
    }
}
