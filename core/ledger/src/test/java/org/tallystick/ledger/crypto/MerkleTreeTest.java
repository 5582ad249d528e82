package org.tallystick.ledger.crypto;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.MalformedException;

class MerkleTreeTest {
    @Test
    void matchesTheRecursiveDefinitionOfRfc6962AndEveryPathLeadsToTheRoot() {
        for (int size = 1; size <= 70; size++) {
            List<Digest> leaves = IntStream.range(0, size)
                    .mapToObj(i -> MerkleTree.leafHash(out -> out.u32(i)))
                    .toList();
            var tree = new MerkleTree(leaves);
            assertThat(tree.root()).isEqualTo(recursiveRoot(leaves));
            for (int i = 0; i < size; i++) {
                MerklePath path = ByteReader.decode(tree.path(i).encode(), MerklePath::read);
                assertThat(path.rootFrom(leaves.get(i))).isEqualTo(tree.root());
                assertThat(path.rootFrom(MerkleTree.leafHash(out -> out.u8(0)))).isNotEqualTo(tree.root());
            }
        }
    }

    @Test
    void theEmptyLeafHasTheWellKnownHash() {
        assertThat(MerkleTree.leafHash(out -> {}))
                .hasToString("6e340b9cffb37a989ca544e6bb780a2c78901d3fb33738768511a30617afa01d");
    }

    @Test
    void aPathOutsideItsTreeIsMalformed() {
        byte[] bytes = new ByteWriter().u16(1).u16(1).toArray();
        assertThatThrownBy(() -> ByteReader.decode(bytes, MerklePath::read)).isInstanceOf(MalformedException.class);
    }

    private static Digest recursiveRoot(List<Digest> leaves) {
        if (leaves.size() == 1) {
            return leaves.get(0);
        }
        int split = Integer.highestOneBit(leaves.size() - 1);
        Digest left = recursiveRoot(leaves.subList(0, split));
        Digest right = recursiveRoot(leaves.subList(split, leaves.size()));
        return Sha256.hash(Sha256.Domain.TREE_NODE, out -> out.put(left).put(right));
    }
}
