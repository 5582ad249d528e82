package org.tallystick.serving;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.consensus.durable.History;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.proof.CertifiedRange;

/** A stored log that holds only what the test has synced. */
final class FakeHistory implements History {
    private final Map<Integer, List<CertifiedRange>> ranges = new HashMap<>();
    final Set<Integer> damaged = new HashSet<>();
    int reads;

    void add(CertifiedRange range) {
        ranges.computeIfAbsent(range.partition(), _ -> new ArrayList<>()).add(range);
    }

    @Override
    public long height(int partition) {
        List<CertifiedRange> known = ranges.get(partition);
        return known == null ? 0 : known.getLast().last().height();
    }

    @Override
    public Optional<CertifiedRange> read(int partition, long afterHeight, int softLimitBytes) {
        reads++;
        if (damaged.contains(partition)) {
            throw new DamagedHistoryException("a checksum is wrong", null);
        }
        var batches = new ArrayList<Batch>();
        CertifiedRange best = null;
        for (CertifiedRange range : ranges.getOrDefault(partition, List.of())) {
            range.batches().stream().filter(b -> b.height() > afterHeight).forEach(batches::add);
            int bytes = batches.stream().mapToInt(Batch::sizeBytes).sum();
            if (best != null && (bytes > softLimitBytes || batches.size() > Limits.MAX_RANGE_BATCHES)) {
                break;
            }
            best = batches.isEmpty() ? null : new CertifiedRange(List.copyOf(batches), range.certificate());
        }
        return Optional.ofNullable(best);
    }

    @Override
    public Optional<Long> heightOfOffset(int partition, long offset) {
        return last(
                partition,
                b -> b.header().firstOffset() <= offset && offset < b.header().nextOffset());
    }

    @Override
    public Optional<Long> heightOfSequence(int partition, PublisherId publisher, long sequence) {
        return last(
                partition,
                batch -> batch.slices().stream()
                        .map(Slice::header)
                        .anyMatch(s -> s.publisher().equals(publisher)
                                && s.firstSequence() <= sequence
                                && sequence < s.nextSequence()));
    }

    @Override
    public Optional<Long> heightOfLatest(int partition, PublisherId publisher) {
        return last(
                partition,
                b -> b.slices().stream().anyMatch(s -> s.header().publisher().equals(publisher)));
    }

    private Optional<Long> last(int partition, Predicate<Batch> isWanted) {
        return ranges.getOrDefault(partition, List.of()).stream()
                .flatMap(range -> range.batches().stream())
                .filter(isWanted)
                .map(Batch::height)
                .reduce((_, later) -> later);
    }
}
