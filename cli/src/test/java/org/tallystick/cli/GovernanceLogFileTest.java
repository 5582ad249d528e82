package org.tallystick.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.ledger.crypto.MerkleTree;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.Snapshot;
import org.tallystick.ledger.proof.Bundle;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.LeafSet;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.proof.SignedVote;
import org.tallystick.ledger.proof.StatementProof;
import org.tallystick.ledger.roster.Address;
import org.tallystick.ledger.roster.Amendment;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.NodeEntry;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.SeatChange;

/** A history is saved under the founding roster of four members, three of whom then change their node keys. */
class GovernanceLogFileTest {
    private static final Address NOWHERE = new Address("localhost", 1);

    private final Random random = new Random(1);
    private final List<PrivateKeys> nodeKeys = fourKeys();
    private final Roster founding = Roster.founding(
            "test",
            IntStream.range(0, 4)
                    .mapToObj(i -> new Member(
                            "member-" + i, SigningKey.generate(random).verifyingKey()))
                    .toList(),
            List.of(new Group(
                    nodeKeys.stream().map(GovernanceLogFileTest::entryOf).toList())));
    private final Path file;

    GovernanceLogFileTest(@TempDir Path folder) {
        file = folder.resolve("history");
    }

    @Test
    void aTrueOneIsNoLongerConclusiveButIsNotCalledFalse() {
        saveOneBatchSignedBy(nodeKeys);

        assertThat(GovernanceLogFile.verify(file, founding).isConclusive()).isTrue();
        assertThat(GovernanceLogFile.verify(file, latest()).isConclusive()).isFalse();
    }

    @Test
    void nothingIsSignedOnItsWord() {
        saveOneBatchSignedBy(nodeKeys);

        assertThatThrownBy(() -> GovernanceLogFile.verifyConclusively(file, latest()))
                .hasMessageContaining("NOT CONCLUSIVE");
    }

    @Test
    void oneThatStrangersHaveSignedIsStillFalse() {
        saveOneBatchSignedBy(fourKeys());

        assertThatThrownBy(() -> GovernanceLogFile.verify(file, latest()))
                .hasMessageContaining("is NOT the governance log");
    }

    private void saveOneBatchSignedBy(List<PrivateKeys> keys) {
        Snapshot empty = Snapshot.empty(ChainHead.genesis(founding.exchange(), Catalog.GOVERNANCE_PARTITION));
        Batch batch = Batch.checkpointAfter(empty.head(), 0, 0, 1, 0, new Checkpoint(empty, empty, Retention.FOREVER));
        Leaf leaf = Leaf.of(0, batch);
        var bundle = new Bundle(List.of(leaf));
        var envelope = new MerkleTree(List.of(MerkleTree.leafHash(Phase.ATTEST.statement(bundle.id(), LeafSet.ALL))));
        List<SignedVote> votes = IntStream.range(0, 3)
                .mapToObj(signer -> new SignedVote(
                        LeafSet.ALL,
                        new StatementProof(
                                signer,
                                envelope.path(0),
                                keys.get(signer)
                                        .signing()
                                        .sign(StatementProof.message(founding, 0, signer, 1, envelope.root())))))
                .toList();
        var certificate = new QuorumProof(Phase.ATTEST, leaf, bundle.pathOf(0), votes);
        GovernanceLogFile.write(file, founding, List.of(new CertifiedRange(List.of(batch), certificate)));
    }

    private Roster latest() {
        Roster roster = founding;
        for (int member = 0; member < 3; member++) {
            var node = new SeatChange.Node(0, entryOf(PrivateKeys.generate(random)));
            var change = new SeatChange(member + 1, member, founding.members().get(member), true, List.of(node));
            roster = roster.with(new Amendment(change, member + 2, null));
        }
        return roster;
    }

    private List<PrivateKeys> fourKeys() {
        return Stream.generate(() -> PrivateKeys.generate(random)).limit(4).toList();
    }

    private static NodeEntry entryOf(PrivateKeys keys) {
        return new NodeEntry(keys.publicKeys(), NOWHERE, NOWHERE);
    }
}
