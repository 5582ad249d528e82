package org.tallystick.serving;

import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Supplier;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.log.MemberRows;

/**
 * The rows that were last shown from checkpoints. To work them out takes a whole stored block, and readers that restart together all ask
 * for the same. Thread-safe.
 */
final class CheckpointRows {
    /** Each can take about a megabyte (P9). */
    private static final int MAX_KEPT = 8;

    private record Key(Digest checkpoint, int member) {}

    private final SequencedMap<Key, MemberRows> kept = new LinkedHashMap<>(MAX_KEPT, 1, true);

    /** @param read may wait for the disk, and holds up no other reader meanwhile */
    Optional<MemberRows> of(Digest checkpoint, int member, Supplier<Optional<MemberRows>> read) {
        var key = new Key(checkpoint, member);
        return find(key).or(() -> read.get().map(rows -> keep(key, rows)));
    }

    private synchronized Optional<MemberRows> find(Key key) {
        return Optional.ofNullable(kept.get(key));
    }

    private synchronized MemberRows keep(Key key, MemberRows rows) {
        kept.put(key, rows);
        if (kept.size() > MAX_KEPT) {
            kept.pollFirstEntry();
        }
        return rows;
    }
}
