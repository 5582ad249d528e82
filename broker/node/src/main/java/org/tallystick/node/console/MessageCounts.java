package org.tallystick.node.console;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.tallystick.consensus.durable.History;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.CertifiedRange;

/** How many messages partitions keep. A busy one's count takes a read of its newest batch, so each question renews only so many. */
final class MessageCounts {
    private static final int MAX_READS = 256;
    private static final int MAX_BYTES_READ = 8 * Limits.MIB;

    private record Head(long height, long nextOffset) {}

    private final History history;
    private final Map<Integer, Head> heads = new HashMap<>();

    MessageCounts(History history) {
        this.history = history;
    }

    /** By partition ID. One that has never been read is left out. */
    synchronized Map<Integer, Long> of(List<Integer> partitions) {
        var counts = new HashMap<Integer, Long>();
        var inTurn = new ArrayList<>(partitions);
        Collections.shuffle(inTurn);
        int reads = 0;
        long bytesRead = 0;
        for (int partition : inTurn) {
            long height = history.height(partition);
            Optional<CertifiedCheckpoint> latest = history.checkpoint(partition);
            Head known = heads.get(partition);
            if (height == 0
                    || latest.filter(checkpoint -> checkpoint.batch().header().height() == height)
                            .isPresent()) {
                heads.put(
                        partition,
                        new Head(
                                height,
                                latest.map(checkpoint ->
                                                checkpoint.batch().header().nextOffset())
                                        .orElse(0L)));
            } else if ((known == null || known.height != height) && reads++ < MAX_READS && bytesRead < MAX_BYTES_READ) {
                CertifiedRange range = history.read(partition, height - 1, 1).orElse(null);
                if (range != null) {
                    bytesRead += range.sizeBytes();
                    heads.put(partition, new Head(height, range.first().nextOffset()));
                }
            }
            long expired = latest.map(
                            checkpoint -> checkpoint.checkpoint().start().head().nextOffset())
                    .orElse(0L);
            if (heads.containsKey(partition)) {
                counts.put(partition, Math.max(0, heads.get(partition).nextOffset - expired));
            }
        }
        return counts;
    }
}
