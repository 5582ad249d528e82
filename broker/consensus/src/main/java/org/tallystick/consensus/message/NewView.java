package org.tallystick.consensus.message;

import static org.tallystick.ledger.codec.MalformedException.requireAtMost;
import static org.tallystick.ledger.codec.MalformedException.requireU64;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.roster.Group;

/**
 * A leader's proof that one partition's view may start from {@code base}: a quorum of view changes, none with a higher lock.
 *
 * @param proof that the base is a real lock; left out when more than f of the view changes name it
 */
public record NewView(long view, Leaf base, @Nullable QuorumProof proof, List<Signed<Statement.ViewChange>> viewChanges)
        implements Encodable {
    /**
     * What inspection has found: the last epoch in which none of the keys behind a new view was retired.
     *
     * @param recent without the proof of a base from before that view's recovery
     * @param ofViewChanges without the proof of any base
     */
    public record KeysThrough(int all, int recent, int ofViewChanges) {}

    public NewView {
        requireU64(view);
        requireAtMost(Group.MAX_SIZE, viewChanges);
    }

    public int partition() {
        return base.partition();
    }

    static NewView read(ByteReader in) {
        return new NewView(
                in.u64(),
                Leaf.read(in),
                in.optional(QuorumProof::read),
                in.list(Group.MAX_SIZE, rest -> Signed.read(rest, Statement.ViewChange.class)));
    }

    @Override
    public void write(ByteWriter out) {
        out.i64(view).put(base).optional(proof).list(viewChanges);
    }
}
