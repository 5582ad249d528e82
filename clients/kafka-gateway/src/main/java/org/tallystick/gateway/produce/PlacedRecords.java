package org.tallystick.gateway.produce;

import java.util.List;
import org.tallystick.client.model.Compression;
import org.tallystick.client.model.Content;
import org.tallystick.ledger.log.Records;

/**
 * Records, and the numbers of one publisher ID under which they are to be sent.
 *
 * @param hashes of the records
 * @param mayBeRestamped whether an earlier try may have had other timestamps. The hashes then leave those out
 */
record PlacedRecords(SharedIds.Id id, long firstSequence, List<Long> hashes, boolean mayBeRestamped) {
    /** The bits of a hash that stand for the timestamp. */
    private static final long STAMP_BITS = (1 << 16) - 1;

    static PlacedRecords of(SharedIds.Id id, long firstSequence, List<Content> contents) {
        return new PlacedRecords(
                id, firstSequence, contents.stream().map(PlacedRecords::hashOf).toList(), false);
    }

    PlacedRecords withAnyStamps() {
        return new PlacedRecords(
                id,
                firstSequence,
                hashes.stream().map(PlacedRecords::withoutStamp).toList(),
                true);
    }

    static long hashOf(Content content) {
        var unstamped = new Content(content.key(), content.value(), content.headers(), null);
        return withoutStamp(Records.hashOf(unstamped.encode(Compression.NONE)).a())
                | (Records.hashOf(content.encode(Compression.NONE)).a() & STAMP_BITS);
    }

    static long withoutStamp(long hash) {
        return hash & ~STAMP_BITS;
    }

    boolean mayHaveBeenLoggedAs(int index, long hash) {
        return hashes.get(index) == (mayBeRestamped ? withoutStamp(hash) : hash);
    }
}
