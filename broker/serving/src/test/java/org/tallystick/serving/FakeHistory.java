package org.tallystick.serving;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.consensus.durable.History;
import org.tallystick.ledger.crypto.Accumulator;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.InclusionProof;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.SequenceEntry;
import org.tallystick.ledger.log.SequenceTable;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.LogStart;

/** A stored log that holds only what the test has synced. */
final class FakeHistory implements History {
    private final Map<Integer, List<CertifiedRange>> ranges = new HashMap<>();
    final Set<Integer> damaged = new HashSet<>();
    Runnable beforeNextRead = () -> {};
    int reads;
    int looksAtHeights;
    int searches;

    void add(CertifiedRange range) {
        ranges.computeIfAbsent(range.partition(), _ -> new ArrayList<>()).add(range);
    }

    @Override
    public long height(int partition) {
        looksAtHeights++;
        List<CertifiedRange> known = ranges.get(partition);
        return known == null ? 0 : known.getLast().last().height();
    }

    @Override
    public Optional<CertifiedRange> read(int partition, long afterHeight, int softLimitBytes) {
        reads++;
        if (damaged.contains(partition)) {
            throw new DamagedHistoryException("a checksum is wrong", null);
        }
        Runnable interruption = beforeNextRead;
        beforeNextRead = () -> {};
        interruption.run();
        if (afterHeight < startHeight(partition)) {
            return Optional.empty();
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
        searches++;
        return last(
                partition,
                batch -> batch.slices().stream()
                        .map(Slice::header)
                        .anyMatch(s -> s.publisher().sharesRowWith(publisher)
                                && s.firstSequence() <= sequence
                                && sequence < s.nextSequence()));
    }

    @Override
    public Optional<Long> heightOfLatest(int partition, PublisherId publisher) {
        return last(
                partition,
                b -> b.slices().stream().anyMatch(s -> s.header().publisher().sharesRowWith(publisher)));
    }

    @Override
    public Optional<Long> heightOfTime(int partition, long timeMillis) {
        return kept(partition)
                .filter(batch -> batch.header().timeMillis() >= timeMillis)
                .map(Batch::height)
                .findFirst();
    }

    @Override
    public Optional<CertifiedCheckpoint> checkpoint(int partition) {
        return ranges.getOrDefault(partition, List.of()).reversed().stream()
                .filter(range -> range.first().checkpoint() != null)
                .findFirst()
                .map(range -> CertifiedCheckpoint.of(range, 0));
    }

    @Override
    public long startHeight(int partition) {
        return checkpoint(partition)
                .map(latest -> latest.checkpoint().start().height())
                .orElse(0L);
    }

    @Override
    public Optional<LogStart> logStart(int partition) {
        List<Batch> trimmed = all(partition).limit(startHeight(partition)).toList();
        var hashes = new Accumulator();
        trimmed.forEach(batch -> hashes.append(batch.hash(), _ -> {}));
        return checkpoint(partition)
                .filter(_ -> !trimmed.isEmpty())
                .map(trim -> new LogStart(trim, hashes, sequencesOf(trimmed)));
    }

    @Override
    public Optional<InclusionProof> proveHistory(int partition, long height, long size) {
        List<Digest> hashes = all(partition).map(Batch::hash).toList();
        return height <= startHeight(partition)
                ? Optional.empty()
                : Optional.of(
                        InclusionProof.of(height - 1, size, (level, i) -> level == 0 ? hashes.get((int) i) : null));
    }

    @Override
    public Optional<Long> heightOfCheckpoint(int partition, long timeMillis) {
        return kept(partition)
                .filter(batch -> batch.checkpoint() != null && batch.header().timeMillis() >= timeMillis)
                .map(Batch::height)
                .findFirst();
    }

    @Override
    public Optional<SequenceTable> sequencesBefore(int partition, long height) {
        return Optional.of(new SequenceTable(
                        sequencesOf(all(partition).limit(height - 1).toList())))
                .filter(_ -> height > startHeight(partition));
    }

    static List<SequenceEntry> sequencesOf(List<Batch> batches) {
        var latest = new LinkedHashMap<PublisherId, SequenceEntry>();
        batches.stream()
                .flatMap(batch -> batch.slices().stream())
                .map(Slice::header)
                .forEach(s ->
                        latest.put(s.publisher(), new SequenceEntry(s.publisher(), s.session(), s.nextSequence())));
        return List.copyOf(latest.values());
    }

    private Stream<Batch> all(int partition) {
        return ranges.getOrDefault(partition, List.of()).stream().flatMap(range -> range.batches().stream());
    }

    private Stream<Batch> kept(int partition) {
        return all(partition).skip(startHeight(partition));
    }

    private Optional<Long> last(int partition, Predicate<Batch> isWanted) {
        return kept(partition).filter(isWanted).map(Batch::height).reduce((_, later) -> later);
    }
}
