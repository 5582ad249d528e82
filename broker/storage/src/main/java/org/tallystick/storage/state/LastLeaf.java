package org.tallystick.storage.state;

import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.proof.Leaf;

/** The leaf of a partition's last vote of one kind. It is copied in, so that a vote leaves nothing for the collector to move. */
final class LastLeaf {
    private boolean isPresent;
    private int partition;
    private long view;
    private long height;
    private long hashA;
    private long hashB;
    private long hashC;
    private long hashD;

    LastLeaf(@Nullable Leaf leaf) {
        if (leaf != null) {
            set(leaf);
        }
    }

    void set(Leaf leaf) {
        isPresent = true;
        partition = leaf.partition();
        view = leaf.view();
        height = leaf.height();
        Digest hash = leaf.batchHash();
        hashA = hash.a();
        hashB = hash.b();
        hashC = hash.c();
        hashD = hash.d();
    }

    @Nullable
    Leaf get() {
        return isPresent ? new Leaf(partition, view, height, new Digest(hashA, hashB, hashC, hashD)) : null;
    }
}
