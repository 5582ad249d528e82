package org.tallystick.storage.journal;

import java.util.ArrayList;
import java.util.BitSet;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.Quorum;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.Bundle;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.SignedVote;
import org.tallystick.ledger.roster.Group;

/** The byte form of a quorum on a bundle. Every batch is a leaf in two of them, so leaves are written short. */
final class ProvenCodec {
    private ProvenCodec() {}

    static ByteWriter write(ByteWriter out, JournalRecord.Proven proven) {
        Quorum quorum = proven.quorum();
        Bundle bundle = quorum.bundle();
        VarLongs.write(out.u8(quorum.phase().ordinal()), bundle.size());
        for (int i = 0; i < bundle.size(); i++) {
            Leaf leaf = bundle.leaf(i);
            VarLongs.write(out, leaf.partition());
            VarLongs.write(out, leaf.view());
            VarLongs.write(out, leaf.height());
            out.put(leaf.batchHash());
        }
        return out.list(quorum.votes()).u8(quorum.size()).bytes(proven.indexes().toByteArray());
    }

    static JournalRecord.Proven read(ByteReader in) {
        Phase phase = in.oneOf(Phase.values());
        int count = VarLongs.readUpTo(in, Limits.MAX_BUNDLE_LEAVES);
        var leaves = new ArrayList<Leaf>(count);
        for (int i = 0; i < count; i++) {
            leaves.add(new Leaf(
                    VarLongs.readUpTo(in, Integer.MAX_VALUE),
                    VarLongs.readU64(in),
                    VarLongs.readU64(in),
                    Digest.read(in)));
        }
        var quorum = new Quorum(
                phase,
                new Bundle(leaves),
                in.list(Group.MAX_SIZE * Limits.MAX_BUNDLE_LEAVES, SignedVote::read),
                in.u8());
        BitSet indexes = BitSet.valueOf(in.bytes(Limits.MAX_BUNDLE_LEAVES / Byte.SIZE));
        MalformedException.require(indexes.length() <= count, "a proven leaf is outside its bundle");
        return new JournalRecord.Proven(quorum, indexes);
    }
}
