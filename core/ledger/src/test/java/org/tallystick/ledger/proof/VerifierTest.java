package org.tallystick.ledger.proof;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.MerklePath;
import org.tallystick.ledger.crypto.MerkleTree;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.crypto.SignatureCache;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.log.Authorship;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.FormatLevel;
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

class VerifierTest {
    private final Random random = new Random(7);
    private final List<PrivateKeys> nodes =
            IntStream.range(0, 7).mapToObj(i -> PrivateKeys.generate(random)).toList();
    private final Roster roster = roster("tidewater");
    private final Verifier verifier = new Verifier(roster, new SignatureCache(64));
    private final ChainHead genesis = ChainHead.genesis(roster.exchange(), 3);
    private final Batch first = batchAfter(genesis, "release container 4711");
    private final Batch second = batchAfter(first.head(), "pay 100");
    private final Bundle bundle = new Bundle(List.of(Leaf.of(0, first), Leaf.of(0, second), Leaf.of(9, first)));
    private final QuorumProof certificate = proof(roster, Phase.ATTEST, LeafSet.ALL, 0, 2, 3, 4, 6);

    @Test
    void acceptsACertifiedRangeAndASliceOfItAfterARoundTrip() throws InvalidProofException {
        var range = ByteReader.decode(range(certificate).encode(), CertifiedRange::read);
        verifier.verifyAfter(genesis, range);
        var slice = ByteReader.decode(SliceProof.of(range, 0, 1).encode(), SliceProof::read);
        verifier.verify(slice);
        assertThat(slice.firstOffset()).isEqualTo(2);
        assertThat(first.encode()).hasSize(first.sizeBytes());
    }

    @Test
    void noGroupButTheFirstCanCertifyTheGovernanceLog() {
        var usurped = new BatchHeader(1, FormatLevel.LATEST, 0, 0, 1, 0, 1, 1, 1000, 0, first.hash(), first.hash());
        var proof = new QuorumProof(
                Phase.ATTEST, new Leaf(0, 0, 1, usurped.hash()), certificate.path(), certificate.votes());
        assertRejected(() -> verifier.verify(new CertifiedHeader(List.of(usurped), proof)), "only group 0");
    }

    @Test
    void fourVotesAreNotEnoughEvenIfOneIsRepeated() {
        assertRejected(() -> verifier.verify(range(proof(roster, Phase.ATTEST, LeafSet.ALL, 0, 1, 2, 3))), "too few");
        assertRejected(() -> verifier.verify(range(proof(roster, Phase.ATTEST, LeafSet.ALL, 0, 1, 2, 3, 3))), "twice");
    }

    @Test
    void otherVotesDoNotPassForAttestations() {
        QuorumProof commits = proof(roster, Phase.COMMIT, LeafSet.ALL, 0, 1, 2, 3, 4);
        assertRejected(() -> verifier.verify(range(commits)), "not attestations");
        assertRejected(
                () -> verifier.verify(
                        range(new QuorumProof(Phase.ATTEST, commits.leaf(), commits.path(), commits.votes()))),
                "signature");
    }

    @Test
    void aVoteCountsOnlyForTheLeavesThatItSupports() {
        LeafSet others = LeafSet.of(BitSet.valueOf(new long[] {0b101}), 3);
        assertRejected(
                () -> verifier.verify(range(proof(roster, Phase.ATTEST, others, 0, 1, 2, 3, 4))),
                "leaves this batch out");
    }

    @Test
    void aRootDoesNotPassForATreeOfAnotherSize() {
        var resized = new MerklePath(1, 4, certificate.path().siblings());
        assertThat(resized.rootFrom(certificate.leaf().hashAt(1)))
                .isEqualTo(bundle.id().root());
        assertRejected(
                () -> verifier.verify(
                        range(new QuorumProof(Phase.ATTEST, certificate.leaf(), resized, certificate.votes()))),
                "signature");
    }

    @Test
    void theSameKeysSignaturesForAnotherExchangeAreWorthless() {
        assertRejected(
                () -> verifier.verify(range(proof(roster("other"), Phase.ATTEST, LeafSet.ALL, 0, 1, 2, 3, 4))),
                "signature");
    }

    @Test
    void alteredMissingAndMovedDataIsRejected() {
        Batch altered = batchAfter(genesis, "release container 666");
        assertRejected(
                () -> verifier.verify(new CertifiedRange(List.of(altered, second), certificate)), "chain is broken");
        assertRejected(() -> verifier.verify(new CertifiedRange(List.of(first), certificate)), "another batch");
        assertRejected(
                () -> verifier.verifyAfter(genesis, new CertifiedRange(List.of(second), certificate)),
                "do not continue");
        SliceProof slice = SliceProof.of(range(certificate), 0, 1);
        assertRejected(
                () -> verifier.verify(
                        new SliceProof(slice.header(), slice.authorship(), 1, slice.path(), slice.batch())),
                "not in the batch");
    }

    @Test
    void noSingleChangedBitOfARangeIsAccepted() {
        assertEveryChangedBitIsRejected();
    }

    private void assertEveryChangedBitIsRejected() {
        byte[] good = range(certificate).encode();
        for (int i = 0; i < good.length; i++) {
            byte[] bad = good.clone();
            bad[i] ^= (byte) (1 << random.nextInt(8));
            assertThatThrownBy(() -> verifier.verifyAfter(genesis, ByteReader.decode(bad, CertifiedRange::read)))
                    .isInstanceOfAny(MalformedException.class, InvalidProofException.class);
        }
    }

    @Test
    void aBundleThatPassedBeforeLendsNothingToADamagedProofOfIt() throws InvalidProofException {
        verifier.verify(range(certificate));
        assertEveryChangedBitIsRejected();
        assertRejected(() -> verifier.verify(range(proof(roster, Phase.ATTEST, LeafSet.ALL, 0, 2, 3, 4))), "too few");
        assertRejected(() -> verifier.verify(range(proof(roster, Phase.ATTEST, LeafSet.ALL, 0, 2, 3, 4, 4))), "twice");
        var resized = new MerklePath(1, 4, certificate.path().siblings());
        assertRejected(
                () -> verifier.verify(
                        range(new QuorumProof(Phase.ATTEST, certificate.leaf(), resized, certificate.votes()))),
                "signature");
    }

    @Test
    void aSharedCacheKeepsPhasesAndExchangesApart() throws InvalidProofException {
        var shared = new ProofCache(1);
        var ours = new Verifier(roster, shared);
        QuorumProof commits = proof(roster, Phase.COMMIT, LeafSet.ALL, 0, 1, 2, 3, 4);
        ours.verifyQuorum(0, commits);
        assertRejected(
                () -> ours.verifyQuorum(
                        0, new QuorumProof(Phase.ATTEST, commits.leaf(), commits.path(), commits.votes())),
                "signature");
        ours.verifyQuorum(0, certificate);
        assertRejected(() -> new Verifier(roster("other"), shared).verifyQuorum(0, certificate), "signature");
    }

    @Test
    void twoLiarsCannotServeAnUncommittedRange() {
        List<SignedVote> genuine =
                proof(roster, Phase.ATTEST, LeafSet.ALL, 0, 1, 2, 3, 4).votes();
        List<SignedVote> forged =
                proof(roster("other"), Phase.ATTEST, LeafSet.ALL, 0, 1, 2, 3, 4).votes();
        for (int server = 0; server < 7; server++) {
            for (int ally = 0; ally < 7; ally++) {
                var votes = new ArrayList<SignedVote>();
                for (int signer = 0; signer < 5; signer++) {
                    votes.add((signer == server || signer == ally ? genuine : forged).get(signer));
                }
                var lie = new QuorumProof(Phase.ATTEST, certificate.leaf(), certificate.path(), votes);
                assertRejected(() -> verifier.verifyAfter(genesis, range(lie)), "signature");
            }
        }
        assertRejected(
                () -> verifier.verifyAfter(genesis, range(proof(roster, Phase.ATTEST, LeafSet.ALL, 1, 1, 2, 3, 4))),
                "twice");
    }

    @Test
    void encodedVotesAreRefusedExactlyWhenDecodedOnesWouldBe() {
        LeafSet some = LeafSet.of(BitSet.valueOf(new long[] {0b110}), 3);
        byte[] good = proof(roster, Phase.ATTEST, some, 0, 1).votes().encode();
        for (int i = 0; i < 8 * good.length; i++) {
            byte[] changed = good.clone();
            changed[i / 8] ^= (byte) (1 << i % 8);
            assertThat(decoded(changed, Votes::read))
                    .isEqualTo(decoded(changed, in -> in.list(Group.MAX_SIZE, SignedVote::read)));
        }
    }

    private static Optional<String> decoded(byte[] bytes, Function<ByteReader, List<SignedVote>> read) {
        List<SignedVote> votes;
        try {
            votes = ByteReader.decode(bytes, read);
        } catch (MalformedException e) {
            return Optional.empty();
        }
        return Optional.of(HexFormat.of().formatHex(new ByteWriter().list(votes).toArray()));
    }

    private static void assertRejected(ThrowingCallable check, String reason) {
        assertThatThrownBy(check).isInstanceOf(InvalidProofException.class).hasMessageContaining(reason);
    }

    private CertifiedRange range(QuorumProof proof) {
        return new CertifiedRange(List.of(first, second), proof);
    }

    private QuorumProof proof(Roster signedFor, Phase phase, LeafSet leaves, int... signers) {
        var envelope = new MerkleTree(List.of(first.hash(), MerkleTree.leafHash(phase.statement(bundle.id(), leaves))));
        var votes = new ArrayList<SignedVote>();
        for (int signer : signers) {
            Signature signature =
                    nodes.get(signer).signing().sign(StatementProof.message(signedFor, 0, signer, 2, envelope.root()));
            votes.add(new SignedVote(leaves, new StatementProof(signer, envelope.path(1), signature)));
        }
        return new QuorumProof(phase, bundle.leaf(1), bundle.pathOf(1), votes);
    }

    private Batch batchAfter(ChainHead parent, String text) {
        return Batch.after(parent, 0, 0, 1000, 1, List.of(slice(text), slice(text)));
    }

    private Slice slice(String text) {
        var keys = PrivateKeys.generate(random);
        var records = Records.of(List.of(text.getBytes(StandardCharsets.UTF_8), new byte[0]));
        var header = new SliceHeader(
                new PublisherId(new AppId(0, "desk", keys.publicKeys()), 0), 3, 1, 0, 2, records.root());
        return new Slice(
                header,
                Authorship.sign(
                                roster.exchange(),
                                Credential.issue(
                                        roster.exchange(),
                                        keys.signing(),
                                        header.publisher().app()),
                                keys.signing(),
                                List.of(header))
                        .get(0),
                records);
    }

    private Roster roster(String name) {
        var address = new Address("localhost", 1);
        List<Member> members = IntStream.range(0, 7)
                .mapToObj(i ->
                        new Member("member-" + i, SigningKey.generate(random).verifyingKey()))
                .toList();
        return Roster.founding(
                name,
                members,
                List.of(new Group(nodes.stream()
                        .map(keys -> new NodeEntry(keys.publicKeys(), address, address))
                        .toList())));
    }
}
