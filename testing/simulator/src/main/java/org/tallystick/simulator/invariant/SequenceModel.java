package org.tallystick.simulator.invariant;

import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.SequenceEntry;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;

/** Works out a sequence table from a whole log, in the plainest way. */
public final class SequenceModel {
    private SequenceModel() {}

    /** In the order of their keys' bytes. */
    public static List<SequenceEntry> after(List<Batch> log) {
        var rows = new TreeMap<byte[], SequenceEntry>(Arrays::compareUnsigned);
        for (Batch batch : log) {
            for (Slice slice : batch.slices()) {
                SliceHeader header = slice.header();
                var entry = new SequenceEntry(
                        header.publisher(), header.session(), header.firstSequence() + header.count());
                if (header.firstSequence() == 0) {
                    rows.values().removeIf(earlier -> entry.key().renews(earlier.key()));
                }
                rows.put(entry.key().encode(), entry);
            }
            Checkpoint checkpoint = batch.checkpoint();
            if (checkpoint != null) {
                List<byte[]> keys = List.copyOf(rows.keySet());
                checkpoint.removal().rows().stream().forEach(place -> rows.remove(keys.get(place)));
            }
        }
        return List.copyOf(rows.values());
    }
}
