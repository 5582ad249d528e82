package org.tallystick.storage.journal;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.codec.VarLongs;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.Bundle;
import org.tallystick.ledger.proof.Leaf;

/** A bundle's leaves in one array. A restart meets every bundle and needs the trees of few, so a tree is hashed on demand. Thread-safe. */
public final class Leaves implements Encodable {
    /** With the type, the checksum, and all numbers at their longest. */
    static final int MOST_RECORD_BYTES = 16 + Limits.MAX_BUNDLE_LEAVES * (25 + Digest.BYTES);

    private static final int PARTITION = 0;
    private static final int VIEW = 1;
    private static final int HEIGHT = 2;
    private static final int HASH = 3;
    private static final int WORDS = 7;

    private final long[] words;
    private @Nullable Bundle bundle;

    private Leaves(int size) {
        words = new long[size * WORDS];
    }

    static Leaves of(Leaf leaf) {
        var leaves = new Leaves(1);
        leaves.set(0, leaf);
        return leaves;
    }

    static Leaves of(Bundle bundle) {
        var leaves = new Leaves(bundle.size());
        for (int i = 0; i < bundle.size(); i++) {
            leaves.set(i, bundle.leaf(i));
        }
        return leaves;
    }

    private void set(int index, Leaf leaf) {
        int at = index * WORDS;
        Digest hash = leaf.batchHash();
        words[at + PARTITION] = leaf.partition();
        words[at + VIEW] = leaf.view();
        words[at + HEIGHT] = leaf.height();
        words[at + HASH] = hash.a();
        words[at + HASH + 1] = hash.b();
        words[at + HASH + 2] = hash.c();
        words[at + HASH + 3] = hash.d();
    }

    public int size() {
        return words.length / WORDS;
    }

    public int partitionAt(int index) {
        return (int) words[index * WORDS + PARTITION];
    }

    public long viewAt(int index) {
        return words[index * WORDS + VIEW];
    }

    public long heightAt(int index) {
        return words[index * WORDS + HEIGHT];
    }

    public Digest hashAt(int index) {
        int at = index * WORDS + HASH;
        return new Digest(words[at], words[at + 1], words[at + 2], words[at + 3]);
    }

    public Leaf leaf(int index) {
        return new Leaf(partitionAt(index), viewAt(index), heightAt(index), hashAt(index));
    }

    synchronized Bundle bundle() {
        if (bundle == null) {
            var all = new Leaf[size()];
            Arrays.setAll(all, this::leaf);
            bundle = new Bundle(Arrays.asList(all));
        }
        return bundle;
    }

    static Leaves read(ByteReader in) {
        var leaves = new Leaves(VarLongs.readUpTo(in, Limits.MAX_BUNDLE_LEAVES));
        MalformedException.require(leaves.size() > 0, "a bundle has no leaves");
        for (int i = 0; i < leaves.size(); i++) {
            int partition = VarLongs.readUpTo(in, Integer.MAX_VALUE);
            leaves.set(i, new Leaf(partition, VarLongs.read(in), VarLongs.read(in), Digest.read(in)));
        }
        return leaves;
    }

    @Override
    public void write(ByteWriter out) {
        VarLongs.write(out, size());
        for (int at = 0; at < words.length; at += WORDS) {
            VarLongs.write(out, words[at + PARTITION]);
            VarLongs.write(out, words[at + VIEW]);
            VarLongs.write(out, words[at + HEIGHT]);
            out.i64(words[at + HASH]).i64(words[at + HASH + 1]);
            out.i64(words[at + HASH + 2]).i64(words[at + HASH + 3]);
        }
    }
}
