package org.tallystick.consensus.intake;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import org.tallystick.consensus.core.Partition;
import org.tallystick.consensus.health.PerPartition;

/** Orders the partitions that wait for room in a leader's window, so that one member's flood delays only that member's apps (P9). */
final class MemberTurns {
    private record Place(Partition partition, long bytesAhead) {}

    private MemberTurns() {}

    /** A partition counts for the member whose slice is first there. Each member's own partitions keep their order, so none starves. */
    static void reorder(Collection<Partition> line, PerPartition<Backlog> backlogs, int members) {
        // The last is for checkpoints and inherited batches.
        long[] bytesByMember = new long[members + 1];
        var places = new ArrayList<Place>(line.size());
        for (Partition partition : line) {
            PublisherQueue first = backlogs.of(partition).first();
            places.add(new Place(
                    partition,
                    bytesByMember[first == null ? members : first.first().issuer()]));
            for (PublisherQueue queue : backlogs.of(partition)) {
                for (PublisherQueue.Request request : queue.all()) {
                    bytesByMember[request.issuer()] += request.sizeBytes();
                }
            }
        }
        places.sort(Comparator.comparingLong(Place::bytesAhead));
        line.clear();
        places.forEach(place -> line.add(place.partition()));
    }
}
