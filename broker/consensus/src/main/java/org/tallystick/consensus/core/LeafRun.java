package org.tallystick.consensus.core;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.proof.Phase;

/** What the replica records about one round's leaves for one vote, with nothing else in between. That makes one record. */
final class LeafRun {
    /** A record for a bundle lists all its leaves, so a few of a large one are recorded singly (P9). */
    private static final int MOST_LEAVES_PER_CHANGE = 4;

    private final Round round;
    private final Phase phase;
    private final List<Slot> slots = new ArrayList<>();
    private final BitSet held = new BitSet();
    private final BitSet voted = new BitSet();

    /** @param phase PREPARE or ATTEST */
    LeafRun(Round round, Phase phase) {
        this.round = round;
        this.phase = phase;
    }

    /** The order within a run does not matter, since the inspector passes no proposal that names a partition twice. */
    boolean mayTake(Slot slot, Phase itsPhase) {
        return slot.round == round && itsPhase == phase;
    }

    /** The vote for that slot comes next. */
    void addHeld(Slot slot) {
        held.set(slot.index);
    }

    void addVoted(Slot slot) {
        voted.set(slot.index);
        slots.add(slot);
    }

    void addRecordsTo(List<JournalRecord> records) {
        if (slots.size() * MOST_LEAVES_PER_CHANGE < round.bundle.size()) {
            for (Slot slot : slots) {
                if (held.get(slot.index)) {
                    records.add(new JournalRecord.Held(slot.batch));
                }
                records.add(
                        phase == Phase.PREPARE
                                ? new JournalRecord.Prepared(slot.leaf)
                                : new JournalRecord.Committed(slot.leaf));
            }
        } else if (phase == Phase.PREPARE) {
            var batches = new Batch[round.bundle.size()];
            slots.forEach(slot -> batches[slot.index] = slot.batch);
            records.add(new JournalRecord.Backed(round.bundle, Arrays.asList(batches), held, voted));
        } else {
            records.add(new JournalRecord.Attested(round.bundle, voted));
        }
    }
}
