package org.tallystick.simulator.machine;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.tallystick.config.MirrorAddress;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;
import org.tallystick.simulator.world.MessageRecord;

/** What followers have copied of every partition, with holes. Nothing in it expires. An honest mirror serves each at a port of its own. */
public enum SimulatedCopy {
    /** It has the log as the recoveries have kept it. */
    RENEWED,
    /** It has what was certified first at each height, though a recovery may have lost that. */
    FIRST_HAND;

    private static final int FIRST_PORT = 101;

    int port() {
        return FIRST_PORT + ordinal();
    }

    static Optional<SimulatedCopy> at(MirrorAddress address) {
        return Stream.of(values())
                .filter(copy -> copy.port() == address.address().port())
                .findFirst();
    }

    /** Whether a client's complaint is about its mirror. */
    public boolean isNamedIn(String complaint) {
        return complaint.contains("@mirror:" + port() + ":");
    }

    /** The two have their holes in different places, and some in common. */
    private Stream<CertifiedRange> ranges(MessageRecord record, int partition) {
        return (this == RENEWED ? record.ranges(partition).stream() : record.rangesOfEveryBranch(partition))
                .filter(range -> (range.last().height() / (5 + 4 * ordinal()) + partition) % 3 != 0);
    }

    public boolean holdsAnyMessage(MessageRecord record, int partition, long fromOffset, long toOffset) {
        return ranges(record, partition)
                .flatMap(range -> range.batches().stream())
                .anyMatch(batch ->
                        Math.max(fromOffset, batch.header().firstOffset()) < Math.min(toOffset, batch.nextOffset()));
    }

    /** The frames that answer the request, but for the one that ends it. */
    List<byte[]> answer(MessageRecord record, ToNode.Fetch fetch) {
        var frames = new ArrayList<byte[]>();
        long reached = fetch.afterHeight();
        int bytesLeft = fetch.softLimitBytes();
        for (CertifiedRange whole : ranges(record, fetch.partition()).toList()) {
            long after = reached;
            List<Batch> rest = whole.batches().stream()
                    .filter(batch -> batch.height() > after)
                    .toList();
            if (!rest.isEmpty()) {
                long latestStart = Math.max(after + 1, frames.isEmpty() ? fetch.untilHeight() : 0);
                if (bytesLeft <= 0 || rest.getFirst().height() > latestStart) {
                    break;
                }
                var range = new CertifiedRange(rest, whole.certificate());
                frames.add(new ToClient.Fetched(fetch.id(), fetch.partition(), range).encode());
                bytesLeft -= range.sizeBytes();
                reached = range.last().height();
            }
        }
        return frames;
    }
}
