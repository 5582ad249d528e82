package org.tallystick.gateway.produce;

import java.util.List;
import org.tallystick.client.model.Compression;
import org.tallystick.client.model.Content;
import org.tallystick.ledger.log.Records;

/**
 * Records, and the numbers of one publisher ID under which they are to be sent.
 *
 * @param hashes of the records, with their timestamps
 */
record PlacedRecords(SharedIds.Id id, long firstSequence, List<Long> hashes) {
    static PlacedRecords of(SharedIds.Id id, long firstSequence, List<Content> contents) {
        return new PlacedRecords(
                id, firstSequence, contents.stream().map(PlacedRecords::hashOf).toList());
    }

    static long hashOf(Content content) {
        return Records.hashOf(content.encode(Compression.NONE)).a();
    }
}
