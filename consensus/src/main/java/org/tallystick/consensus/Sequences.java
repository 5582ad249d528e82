package org.tallystick.consensus;

import static org.tallystick.consensus.SequenceRows.HASHED_NEXT;
import static org.tallystick.consensus.SequenceRows.NEXT;
import static org.tallystick.consensus.SequenceRows.NEXT_AT_TIP;
import static org.tallystick.consensus.SequenceRows.NONE;
import static org.tallystick.consensus.SequenceRows.SESSION;
import static org.tallystick.consensus.SequenceRows.SESSION_AT_TIP;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.SequenceState;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.MerkleTree;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.SequenceEntry;
import org.tallystick.ledger.log.SequenceTree;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;

/** Where each publisher stands in one partition: in the certified log, and at the tip of the chain that the replica backs. */
final class Sequences {
    private final SequenceRows rows;
    private final Quotas certifiedQuotas;

    private Quotas quotasAtTip;

    Sequences(Context context, int partition, Map<PublisherId, SequenceState> certified) {
        rows = new SequenceRows(context.boot);
        certifiedQuotas = new Quotas(partition, context.seat.size());
        certifiedQuotas.recount(certified);
        quotasAtTip = certifiedQuotas.copy();
        certified.forEach((publisher, state) -> {
            int row = rows.findOrAdd(publisher);
            rows.set(row, SESSION, state.session());
            rows.set(row, NEXT, state.nextSequence());
            moveTipBack(row);
        });
    }

    SequenceState certified(PublisherId publisher) {
        return stateOf(publisher, SESSION, NEXT);
    }

    SequenceState atTip(PublisherId publisher) {
        return stateOf(publisher, SESSION_AT_TIP, NEXT_AT_TIP);
    }

    private SequenceState stateOf(PublisherId publisher, int session, int next) {
        int row = rows.find(publisher);
        return row == NONE ? SequenceState.NEW : new SequenceState(rows.get(row, session), rows.get(row, next));
    }

    boolean isFullFor(SliceHeader slice) {
        return isCounted(slice) && !certifiedQuotas.hasRoomFor(slice);
    }

    private boolean isCounted(SliceHeader slice) {
        return slice.firstSequence() == 0;
    }

    /** For trying out the slices of a batch that would follow the tip. */
    final class Trial {
        private @Nullable Quotas quotas;

        /** Counts the slice, unless its member has no room for it. */
        boolean admit(SliceHeader slice) {
            if (!isCounted(slice)) {
                return true;
            }
            if (quotas == null) {
                quotas = quotasAtTip.copy();
            }
            return quotas.admit(slice);
        }
    }

    Trial trial() {
        return new Trial();
    }

    /** True if each slice is its publisher's next, were they added at the tip. */
    boolean areNext(List<Slice> slices) {
        Trial trial = trial();
        Map<PublisherId, SequenceState> earlier = slices.size() > 1 ? HashMap.newHashMap(slices.size()) : null;
        for (int i = 0; i < slices.size(); i++) {
            SliceHeader header = slices.get(i).header();
            SequenceState before =
                    earlier == null ? null : earlier.put(header.publisher(), SequenceState.after(header));
            if (!(before != null ? before : atTip(header.publisher())).isFollowedBy(header) || !trial.admit(header)) {
                return false;
            }
        }
        return true;
    }

    /** Moves the tip past these slices. */
    void back(List<Slice> slices) {
        move(slices, SESSION_AT_TIP, NEXT_AT_TIP, quotasAtTip);
    }

    /** The slices are the oldest that are backed. */
    void certify(List<Slice> slices) {
        move(slices, SESSION, NEXT, certifiedQuotas);
    }

    private void move(List<Slice> slices, int session, int next, Quotas quotas) {
        for (int i = 0; i < slices.size(); i++) {
            SliceHeader header = slices.get(i).header();
            int row = rows.findOrAdd(header.publisher());
            rows.set(row, session, header.session());
            rows.set(row, next, header.nextSequence());
            if (isCounted(header)) {
                quotas.admit(header);
            }
        }
    }

    /** Moves these slices' publishers back to the certified log. Call it for all that is backed, or for none. */
    void giveUp(List<Slice> slices) {
        for (Slice slice : slices) {
            moveTipBack(rows.find(slice.header().publisher()));
        }
        quotasAtTip = certifiedQuotas.copy();
    }

    private void moveTipBack(int row) {
        rows.set(row, SESSION_AT_TIP, rows.get(row, SESSION));
        rows.set(row, NEXT_AT_TIP, rows.get(row, NEXT));
        // Another chain may reach the same number in another session.
        rows.set(row, HASHED_NEXT, 0);
    }

    /** Most publishers do not move between two checkpoints, so their leaves are remembered. */
    SequenceTree treeAtTip() {
        var leaves = new Digest[rows.capacity()];
        int count = 0;
        for (int row = 0; row < rows.capacity(); row++) {
            long next = rows.get(row, NEXT_AT_TIP);
            if (next == 0) {
                continue;
            }
            if (rows.get(row, HASHED_NEXT) != next) {
                var entry = new SequenceEntry(rows.publisher(row), rows.get(row, SESSION_AT_TIP), next);
                rows.setHash(row, MerkleTree.leafHash(entry));
                rows.set(row, HASHED_NEXT, next);
            }
            leaves[count++] = rows.hash(row);
        }
        return SequenceTree.ofLeaves(Arrays.copyOf(leaves, count));
    }
}
