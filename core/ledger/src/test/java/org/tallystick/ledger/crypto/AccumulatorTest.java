package org.tallystick.ledger.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.ledger.codec.ByteReader;

class AccumulatorTest {
    private static final List<Digest> LEAVES = IntStream.range(0, 70)
            .mapToObj(i -> MerkleTree.leafHash(out -> out.u32(i)))
            .toList();

    @Test
    void growsTheSameTreeAsOneBuiltAtOnce() {
        var accumulator = new Accumulator();
        for (int size = 1; size <= LEAVES.size(); size++) {
            accumulator = ByteReader.decode(accumulator.encode(), Accumulator::read);
            accumulator.append(LEAVES.get(size - 1), subtree -> {
                int from = (int) subtree.index() << subtree.level();
                assertThat(subtree.root())
                        .isEqualTo(MerkleTree.rootOf(LEAVES.subList(from, from + (1 << subtree.level()))));
            });
            assertThat(accumulator.root()).isEqualTo(MerkleTree.rootOf(LEAVES.subList(0, size)));
        }
    }

    @Test
    void thePeaksStandInForTrimmedLeavesInEveryLaterProof() {
        var atTrim = new Accumulator();
        for (int trimmed = 0; trimmed < LEAVES.size(); trimmed++) {
            InclusionProof.Subtrees known = subtrees(atTrim);
            for (int size = trimmed + 1; size <= LEAVES.size(); size += 3) {
                var tree = new MerkleTree(LEAVES.subList(0, size));
                for (int index = trimmed; index < size; index++) {
                    InclusionProof proof = InclusionProof.of(index, size, known);
                    assertThat(proof.siblings()).isEqualTo(tree.path(index).siblings());
                    assertThat(proof.rootFrom(LEAVES.get(index))).isEqualTo(tree.root());
                }
            }
            atTrim.append(LEAVES.get(trimmed), subtree -> {});
        }
    }

    private static InclusionProof.Subtrees subtrees(Accumulator atTrim) {
        List<Accumulator.Subtree> peaks = atTrim.peaks();
        return (level, index) -> level == 0 && index >= atTrim.size()
                ? LEAVES.get((int) index)
                : peaks.stream()
                        .filter(peak -> peak.level() == level && peak.index() == index)
                        .map(Accumulator.Subtree::root)
                        .findAny()
                        .orElse(null);
    }
}
