package org.tallystick.node.recovery;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.config.ConfigException;
import org.tallystick.consensus.durable.EnvelopeSigner;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.recovery.Reattestation;
import org.tallystick.consensus.recovery.Reattestation.AttestRequest;
import org.tallystick.ledger.governance.RecoveryPlan;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.Bundle;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.ProofCache;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.proof.SignedVote;
import org.tallystick.ledger.proof.Verifier;
import org.tallystick.node.NodeConfig;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.node.local.Founding;
import org.tallystick.storage.DataFolder;
import org.tallystick.storage.Store;
import org.tallystick.storage.archive.BatchLocation;

/** KB-4. One of seven members has kept its disk. Heights 2 to 5 share a block there, and the message at height 4 has rotted. */
class BeforeTheRotTest {
    private static final int MEMBERS = 7;
    private static final int HOLDER = 6;
    private static final int PARTITION = 1;

    private final ExchangeFolder files;
    private final Path folder;
    private final List<Batch> log;
    private final List<String> notes = new ArrayList<>();

    BeforeTheRotTest(@TempDir Path root) {
        files = Founding.onLoopback(root.resolve("exchange"), MEMBERS);
        folder = root.resolve("recovery");
        log = LostMessagesTest.logOf(files, "first", "second", "third", "the rotten message", "last");
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 3})
    void theIntactBatchesAreKeptOnceAQuorumHasSupplied(long view) throws IOException, InvalidProofException {
        reportAfterRot(view, view);
        assertThat(keptHeightOnceSuppliedBy(3)).isEqualTo(1);
        assertThat(notes).anyMatch(note -> note.contains("intact up to height 3"));

        assertThat(keptHeightOnceSuppliedBy(4)).isEqualTo(3);

        for (int member = 0; member < 5; member++) {
            review(member).sign(files.authority(member));
        }
        recoveryOf(0).enact();
        try (Store store = storeOf(0)) {
            CertifiedRange kept = store.read(PARTITION, 0, Limits.MIB).orElseThrow();
            new Verifier(files.roster(), new ProofCache(16)).verify(kept);
            assertThat(kept.batches()).hasSize(3);
            assertThat(kept.last().hash()).isEqualTo(log.get(2).hash());
            assertThat(kept.certificate().leaf().view()).isEqualTo(view);
        }
    }

    /** No proof of their view is left, and a certificate in a guessed one could outrank a true one. */
    @Test
    void ifTheLeaderHasChangedWithinTheRottenBlockAllOfItIsShownAsALossAndTheEarlierBlockIsKept() throws IOException {
        reportAfterRot(2, 3);

        assertThat(keptHeightOnceSuppliedBy(6)).isEqualTo(1);
    }

    @Test
    void aLiarGetsNoVoteInAViewThatMayNotBeTheBatchs() {
        CertifiedHeader third = thirdIn(3);
        Leaf elsewhere = new Leaf(PARTITION + 1, 3, 1, log.getFirst().hash());
        Reattestation voter = voterOf(0);

        Stream.of(
                        null,
                        certificateOf(1, 2),
                        certificateOf(4, 3),
                        attested(elsewhere, 5),
                        attested(Leaf.of(3, log.getFirst()), 4))
                .forEach(earlier -> voter.addRequest(new AttestRequest(third, earlier)));
        assertThat(voter.ownVotes()).isEmpty();

        voter.addRequest(new AttestRequest(third, certificateOf(1, 3)));
        assertThat(voter.ownVotes()).hasSize(1);
    }

    @Test
    void norForABatchThatNoCertificateProves() {
        List<BatchHeader> chain = new ArrayList<>(thirdIn(0).chain());
        Reattestation voter = voterOf(0);

        voter.addRequest(new AttestRequest(new CertifiedHeader(chain, attested(Leaf.of(0, log.getLast()), 4)), null));
        chain.set(
                0,
                LostMessagesTest.logOf(files, "first", "second", "forged")
                        .getLast()
                        .header());
        voter.addRequest(new AttestRequest(new CertifiedHeader(chain, certificateOf(5, 0)), null));

        assertThat(voter.ownVotes()).isEmpty();
    }

    @Test
    void aFalseVoteSpoilsNothing() throws IOException {
        reportAfterRot(0, 0);
        QuorumProof forAnother = attested(Leaf.of(0, log.getFirst()), 1);
        var vote = new QuorumProof(Phase.ATTEST, Leaf.of(0, log.get(2)), forAnother.path(), forAnother.votes());
        new RecoveryFolder(folder, files.roster())
                .write(
                        5,
                        RecoveryFolder.Kind.BATCHES,
                        parts -> parts.accept(out -> out.u8(8).put(vote)));

        assertThat(keptHeightOnceSuppliedBy(4)).isEqualTo(3);
    }

    /** Here no batch has rotted. A block of height 1 comes first, and one of heights 2 to 5 is the last. */
    @ParameterizedTest
    @CsvSource({"1, 1", "1, 100", "5, 1", "5, 100"})
    void aRottenCertificateLosesNothing(int height, int bytesIntoIt) throws IOException {
        BatchLocation last = storeBothBlocks(2, 3, height);

        flipABitAt(last.file(), last.position() + last.length() + bytesIntoIt);

        assertThatAllIsKept();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 8, 16})
    void norDoesARottenTableOfLengths(int bytesBeforeTheBatches) throws IOException {
        BatchLocation first = storeBothBlocks(2, 3, 2);

        flipABitAt(first.file(), first.position() - bytesBeforeTheBatches);

        assertThatAllIsKept();
    }

    private void flipABitAt(String file, long position) throws IOException {
        Path path = configOf(HOLDER).dataFolder().resolve(file);
        byte[] bytes = Files.readAllBytes(path);
        bytes[(int) position] ^= 1;
        Files.write(path, bytes);
        try (Store store = storeOf(HOLDER)) {
            assertThatThrownBy(() -> List.of(store.readBatch(PARTITION, 1), store.readBatch(PARTITION, 5)))
                    .hasMessageContaining("damaged");
        }
    }

    private void assertThatAllIsKept() throws IOException {
        for (int member = 0; member < HOLDER; member++) {
            recoveryOf(member).report(1);
        }
        try {
            recoveryOf(HOLDER).report(1);
        } catch (ConfigException inTheLastBlock) {
            assertThat(inTheLastBlock).hasMessageContaining("history is damaged");
        }
        recoveryOf(HOLDER).supply(List.of());

        assertThat(review(0).losses()).isEmpty();
        assertThat(review(0).shortcomings()).isEmpty();
        for (int member = 0; member < 5; member++) {
            review(member).sign(files.authority(member));
        }
        recoveryOf(HOLDER).enact();
        recoveryOf(0).enact();
        try (Store store = storeOf(0)) {
            assertThat(store.read(PARTITION, 0, Limits.MIB).orElseThrow().batches())
                    .extracting(Batch::hash)
                    .isEqualTo(log.stream().map(Batch::hash).toList());
        }
    }

    /** Returns where the batch at that height lies. */
    private BatchLocation storeBothBlocks(long earlierView, long view, int height) {
        storeBlock(log.subList(0, 1), earlierView);
        storeBlock(log.subList(1, 5), view);
        try (Store store = storeOf(HOLDER)) {
            return store.locate(PARTITION, height).orElseThrow();
        }
    }

    private void reportAfterRot(long earlierView, long view) throws IOException {
        BatchLocation place = storeBothBlocks(earlierView, view, 4);
        Path file = configOf(HOLDER).dataFolder().resolve(place.file());
        Files.writeString(file, Files.readString(file, ISO_8859_1).replace("rotten", "??????"), ISO_8859_1);
        for (int member = 0; member < HOLDER; member++) {
            recoveryOf(member).report(1);
        }
        assertThatThrownBy(() -> recoveryOf(HOLDER).report(1)).hasMessageContaining("history is damaged");
        supplyFromTheHolder();
    }

    private long keptHeightOnceSuppliedBy(int others) throws IOException {
        for (int member = 0; member < others; member++) {
            recoveryOf(member).supply(List.of());
        }
        supplyFromTheHolder();
        RecoveryPlan.Loss loss = review(0).losses().getFirst();
        assertThat(loss.provenHeight()).isEqualTo(5);
        return loss.keptHeight();
    }

    private void supplyFromTheHolder() {
        assertThatThrownBy(() -> recoveryOf(HOLDER).supply(List.of())).hasMessageContaining("is incomplete");
    }

    private void storeBlock(List<Batch> batches, long view) {
        try (Store store = storeOf(HOLDER)) {
            store.appendAndSync(
                    batches.stream().<JournalRecord>map(JournalRecord.Held::new).toList());
            store.appendAndSync(List.of(new JournalRecord.Adopted(attested(Leaf.of(view, batches.getLast()), 5))));
        }
    }

    private CertifiedHeader thirdIn(long view) {
        return CertifiedHeader.of(new CertifiedRange(log, certificateOf(5, view)), 2);
    }

    private QuorumProof certificateOf(int height, long view) {
        return attested(Leaf.of(view, log.get(height - 1)), 5);
    }

    private QuorumProof attested(Leaf leaf, int voters) {
        var bundle = new Bundle(List.of(leaf));
        List<SignedVote> votes = IntStream.range(0, voters)
                .mapToObj(member -> signerOf(member).attestAgain(bundle.id()))
                .toList();
        return new QuorumProof(Phase.ATTEST, leaf, bundle.pathOf(0), votes);
    }

    private Reattestation voterOf(int member) {
        return new Reattestation(configOf(member).seat(), signerOf(member));
    }

    private EnvelopeSigner signerOf(int member) {
        NodeConfig config = configOf(member);
        return new EnvelopeSigner(config.seat(), config.keys().signing(), _ -> {});
    }

    private RecoveryReview review(int signer) throws IOException {
        return new RecoveryReview(folder, _ -> files.roster(), signer, Map.of(), List.of(), false);
    }

    private NodeRecovery recoveryOf(int member) {
        return new NodeRecovery(configOf(member), folder, notes::add);
    }

    private Store storeOf(int member) {
        NodeConfig config = configOf(member);
        return DataFolder.open(config.dataFolder(), config.seat(), _ -> {});
    }

    private NodeConfig configOf(int member) {
        return NodeConfig.read(files.configFile(member));
    }
}
