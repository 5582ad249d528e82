package org.tallystick.consensus;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.SequenceState;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.MerkleTree;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.SequenceEntry;
import org.tallystick.ledger.log.SequenceTree;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;

/**
 * Where each publisher stands in one partition: in the certified log, and at the tip of the chain that the replica backs.
 * The entries are changed in place, so a slice costs one look-up and leaves nothing for the collector.
 */
final class Sequences {
    /** One publisher's place. A next sequence number of 0 means that it has none. */
    static final class Entry {
        private final PublisherId publisher;
        private long session;
        private long next;
        private long sessionAtTip;
        private long nextAtTip;

        /** Its leaf in a checkpoint at the tip. Most publishers do not move between two checkpoints. */
        private long hashedNext = -1;

        private long hashA;
        private long hashB;
        private long hashC;
        private long hashD;

        private Entry(PublisherId publisher) {
            this.publisher = publisher;
        }

        private Digest leafAtTip() {
            if (hashedNext != nextAtTip) {
                Digest hash = MerkleTree.leafHash(new SequenceEntry(publisher, sessionAtTip, nextAtTip));
                hashedNext = nextAtTip;
                hashA = hash.a();
                hashB = hash.b();
                hashC = hash.c();
                hashD = hash.d();
            }
            return new Digest(hashA, hashB, hashC, hashD);
        }
    }

    private final Map<PublisherId, Entry> entries = new HashMap<>();
    private final Quotas certifiedQuotas;

    /** If so, every slice counts against a quota. Elsewhere only a publisher's first does. */
    private final boolean isGovernance;

    private Quotas quotasAtTip;

    Sequences(int partition, int members, Map<PublisherId, SequenceState> certified) {
        isGovernance = partition == Catalog.GOVERNANCE_PARTITION;
        certifiedQuotas = new Quotas(partition, members);
        certifiedQuotas.recount(certified);
        quotasAtTip = certifiedQuotas.copy();
        certified.forEach((publisher, state) -> {
            Entry entry = entryOf(publisher);
            entry.session = state.session();
            entry.next = state.nextSequence();
            entry.sessionAtTip = entry.session;
            entry.nextAtTip = entry.next;
        });
    }

    SequenceState certified(PublisherId publisher) {
        Entry entry = entries.get(publisher);
        return entry == null ? SequenceState.NEW : new SequenceState(entry.session, entry.next);
    }

    SequenceState atTip(PublisherId publisher) {
        Entry entry = entries.get(publisher);
        return entry == null ? SequenceState.NEW : new SequenceState(entry.sessionAtTip, entry.nextAtTip);
    }

    boolean isFullFor(SliceHeader slice) {
        return isCounted(slice) && !certifiedQuotas.hasRoomFor(slice);
    }

    private boolean isCounted(SliceHeader slice) {
        return isGovernance || slice.firstSequence() == 0;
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

    /** Moves the tip past these slices. Returns their publishers' entries, for {@link #certify} or {@link #giveUp}. */
    Entry[] back(List<Slice> slices) {
        var moved = new Entry[slices.size()];
        for (int i = 0; i < moved.length; i++) {
            SliceHeader header = slices.get(i).header();
            moved[i] = entryOf(header.publisher());
            moved[i].sessionAtTip = header.session();
            moved[i].nextAtTip = header.nextSequence();
            if (isCounted(header)) {
                quotasAtTip.admit(header);
            }
        }
        return moved;
    }

    /** The slices are the oldest that are backed. */
    void certify(List<Slice> slices, Entry[] moved) {
        for (int i = 0; i < moved.length; i++) {
            SliceHeader header = slices.get(i).header();
            moved[i].session = header.session();
            moved[i].next = header.nextSequence();
            if (isCounted(header)) {
                certifiedQuotas.admit(header);
            }
        }
    }

    /** Moves these publishers back to the certified log. Call it for all that is backed, or for none. */
    void giveUp(Entry[] moved) {
        for (Entry entry : moved) {
            entry.sessionAtTip = entry.session;
            entry.nextAtTip = entry.next;
            // Another chain may reach the same number in another session.
            entry.hashedNext = -1;
            if (entry.next == 0) {
                entries.remove(entry.publisher);
            }
        }
        quotasAtTip = certifiedQuotas.copy();
    }

    SequenceTree treeAtTip() {
        var leaves = new Digest[entries.size()];
        int count = 0;
        for (Entry entry : entries.values()) {
            leaves[count++] = entry.leafAtTip();
        }
        return SequenceTree.ofLeaves(leaves);
    }

    private Entry entryOf(PublisherId publisher) {
        Entry entry = entries.get(publisher);
        if (entry == null) {
            entry = new Entry(publisher);
            entries.put(publisher, entry);
        }
        return entry;
    }
}
