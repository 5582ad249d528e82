package org.tallystick.consensus;

import java.util.ArrayList;
import java.util.Optional;
import java.util.function.Consumer;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.consensus.durable.History;
import org.tallystick.consensus.message.Height;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.CertifiedRange;

/** Answers peers that are catching up. It reads the disk, so it runs away from the replica's thread. */
public final class HistoryServer {
    private static final int REPLY_BYTES = 2 * Limits.MIB;
    private static final int RANGE_BYTES = Limits.MIB;

    private final History history;
    private final Consumer<DamagedHistoryException> onDamage;

    public HistoryServer(History history, Consumer<DamagedHistoryException> onDamage) {
        this.history = history;
        this.onDamage = onDamage;
    }

    public HistoryReply answer(HistoryQuery query) {
        var ranges = new ArrayList<CertifiedRange>();
        int bytes = 0;
        for (Height after : query.after()) {
            CertifiedRange range = read(after).orElse(null);
            if (range == null) {
                continue;
            }
            bytes += range.sizeBytes();
            if (bytes > REPLY_BYTES && !ranges.isEmpty()) {
                break;
            }
            ranges.add(range);
        }
        return new HistoryReply(query.id(), ranges);
    }

    private Optional<CertifiedRange> read(Height after) {
        try {
            return history.read(after.partition(), after.height(), RANGE_BYTES);
        } catch (DamagedHistoryException e) {
            onDamage.accept(e);
            return Optional.empty();
        }
    }
}
