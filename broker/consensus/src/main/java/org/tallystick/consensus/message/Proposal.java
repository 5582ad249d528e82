package org.tallystick.consensus.message;

import static org.tallystick.ledger.codec.MalformedException.requireAtMost;
import static org.tallystick.ledger.codec.MalformedException.requireU64;

import java.util.ArrayList;
import java.util.List;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.log.Authenticator;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.Bundle;
import org.tallystick.ledger.proof.Leaf;

/** A leader's next batch for each of many partitions. It is not signed: the leader votes on it like everyone else. */
public final class Proposal implements PeerMessage {
    static final int TYPE = 1;

    /**
     * One batch, with an authenticator for each of its slices. There are none if it is a checkpoint, or is inherited
     * from an earlier view.
     */
    public record Entry(long view, Batch batch, List<Authenticator> authenticators) implements Encodable {
        public Entry {
            requireU64(view);
            requireAtMost(Limits.MAX_BATCH_SLICES, authenticators);
        }

        /** False if every follower has to check the signatures. */
        public boolean hasTags() {
            for (Authenticator authenticator : authenticators) {
                if (authenticator.tags().length > 0) {
                    return true;
                }
            }
            return false;
        }

        static Entry read(ByteReader in) {
            return new Entry(in.u64(), Batch.read(in), in.list(Limits.MAX_BATCH_SLICES, Authenticator::read));
        }

        @Override
        public void write(ByteWriter out) {
            out.i64(view).put(batch).list(authenticators);
        }
    }

    private final List<Entry> entries;
    private final Bundle bundle;

    public Proposal(List<Entry> entries) {
        this.entries = List.copyOf(entries);
        var leaves = new ArrayList<Leaf>(entries.size());
        for (Entry entry : this.entries) {
            leaves.add(Leaf.of(entry.view(), entry.batch()));
        }
        bundle = new Bundle(leaves);
    }

    public List<Entry> entries() {
        return entries;
    }

    public Bundle bundle() {
        return bundle;
    }

    static Proposal readBody(ByteReader in) {
        return new Proposal(in.list(Limits.MAX_BUNDLE_LEAVES, Entry::read));
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(TYPE).list(entries);
    }
}
