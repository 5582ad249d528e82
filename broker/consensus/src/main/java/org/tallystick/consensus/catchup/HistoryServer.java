package org.tallystick.consensus.catchup;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.Anchors;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.consensus.durable.History;
import org.tallystick.consensus.message.Height;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.consensus.message.HistoryQuery.Purpose;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.LogStart;
import org.tallystick.ledger.roster.Roster;

/** Answers peers that are catching up. It reads the disk, so it runs away from the replica's thread. */
public final class HistoryServer {
    static final int REPLY_BYTES = 2 * Limits.MIB;
    static final int RANGE_BYTES = Limits.MIB;

    private final History history;
    private final Anchors anchors;
    private final Consumer<DamagedHistoryException> onDamage;

    public HistoryServer(History history, Supplier<Roster> rosters, Consumer<DamagedHistoryException> onDamage) {
        this.anchors = new Anchors(history, rosters);
        this.history = history;
        this.onDamage = onDamage;
    }

    private record Part(CertifiedRange range, @Nullable LogStart start) {
        int sizeBytes() {
            return range.sizeBytes() + (start == null ? 0 : start.sizeBytes());
        }
    }

    public HistoryReply answer(HistoryQuery query) {
        var ranges = new ArrayList<CertifiedRange>();
        var starts = new ArrayList<LogStart>();
        int bytes = 0;
        int rangeBytes = query.purpose() == Purpose.COMPARISON ? 1 : RANGE_BYTES;
        for (Height after : query.after()) {
            Part part = read(after.partition(), after.height(), rangeBytes).orElse(null);
            if (part == null) {
                continue;
            }
            bytes += part.sizeBytes();
            if (bytes > REPLY_BYTES && !ranges.isEmpty()) {
                break;
            }
            ranges.add(part.range());
            if (part.start() != null) {
                starts.add(part.start());
            }
        }
        return new HistoryReply(query.purpose(), query.id(), ranges, starts);
    }

    /** For a node of a child group, which gets nothing but the governance log. */
    public List<CertifiedRange> governanceAfter(long height) {
        return read(Catalog.GOVERNANCE_PARTITION, height, RANGE_BYTES).map(Part::range).stream()
                .toList();
    }

    private Optional<Part> read(int partition, long afterHeight, int softLimitBytes) {
        try {
            LogStart start = afterHeight < history.startHeight(partition)
                    ? history.logStart(partition).orElse(null)
                    : null;
            long from = start == null ? afterHeight : start.snapshot().height();
            return history.read(partition, from, softLimitBytes).map(range -> new Part(anchors.addTo(range), start));
        } catch (DamagedHistoryException e) {
            onDamage.accept(e);
            return Optional.empty();
        }
    }
}
