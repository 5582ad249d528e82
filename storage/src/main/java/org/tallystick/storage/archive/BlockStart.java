package org.tallystick.storage.archive;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.stream.IntStream;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.Accumulator;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.SequenceEntry;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.storage.journal.VarLongs;

/**
 * What a partition's log added up to just before a block. Every search is a binary search over these, and the state at
 * any height is one block's batches away, so there is no index entry for a single batch, publisher or subtree.
 *
 * @param skippedTo the height of the partition's last jump to a trim point, which fixes the order of its publishers
 * @param sessions by the publisher's row in the partition's table; rows are only ever added
 */
public record BlockStart(ChainHead parent, long skippedTo, Accumulator history, long[] sessions, long[] nextSequences)
        implements Encodable {
    public BlockStart {
        MalformedException.require(
                history.size() == parent.height() && sessions.length == nextSequences.length,
                "a block's start contradicts itself");
    }

    /** @param publishers the partition's, in the order of their rows */
    public static BlockStart of(
            ChainHead parent,
            long skippedTo,
            Accumulator history,
            Collection<SequenceEntry> sequences,
            List<PublisherId> publishers) {
        var byPublisher = new HashMap<PublisherId, SequenceEntry>();
        sequences.forEach(entry -> byPublisher.put(entry.publisher(), entry));
        List<SequenceEntry> rows = publishers.stream()
                .takeWhile(byPublisher::containsKey)
                .map(byPublisher::get)
                .toList();
        MalformedException.require(rows.size() == byPublisher.size(), "a sequence table names an unknown publisher");
        return new BlockStart(
                parent,
                skippedTo,
                history,
                rows.stream().mapToLong(SequenceEntry::session).toArray(),
                rows.stream().mapToLong(SequenceEntry::nextSequence).toArray());
    }

    public long nextSequence(int row) {
        return row < nextSequences.length ? nextSequences[row] : 0;
    }

    public List<SequenceEntry> sequences(List<PublisherId> publishers) {
        MalformedException.require(sessions.length <= publishers.size(), "a block's start names an unknown publisher");
        return IntStream.range(0, sessions.length)
                .mapToObj(row -> new SequenceEntry(publishers.get(row), sessions[row], nextSequences[row]))
                .toList();
    }

    /** The state after these batches, which must follow the parent. */
    public BlockStart after(List<Batch> batches, List<PublisherId> publishers) {
        Accumulator tree = history.copy();
        var entries = new ArrayList<>(sequences(publishers));
        for (Batch batch : batches) {
            tree.append(batch.hash(), _ -> {});
            for (Slice slice : batch.slices()) {
                SliceHeader header = slice.header();
                entries.add(new SequenceEntry(header.publisher(), header.session(), header.nextSequence()));
            }
        }
        return of(batches.isEmpty() ? parent : batches.getLast().head(), skippedTo, tree, entries, publishers);
    }

    public static BlockStart read(ByteReader in) {
        return new BlockStart(
                ChainHead.read(in),
                VarLongs.read(in),
                Accumulator.read(in),
                VarLongs.readAll(in),
                VarLongs.readAll(in));
    }

    @Override
    public void write(ByteWriter out) {
        VarLongs.write(out.put(parent), skippedTo);
        VarLongs.writeAll(out.put(history), sessions);
        VarLongs.writeAll(out, nextSequences);
    }
}
