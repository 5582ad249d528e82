package org.tallystick.storage.history;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.storage.archive.Block;

/** A damaged block's table of lengths may be wrong too, so a batch is searched for by its header. */
record DiskRemains(BlockLocator blocks, int partition) implements Remains {
    @Override
    public long nextAfter(long height) {
        long next = blocks.nextOnDisk(partition, height);
        return blocks.storeState.bounds(partition).holds(next) ? next : Long.MAX_VALUE;
    }

    @Override
    public Optional<CertifiedRange> rangeWith(long height) throws IOException {
        var reader = new RangeReader(blocks);
        try {
            return reader.read(partition, height - 1, 1);
        } catch (DamagedHistoryException e) {
            if (e.isOutage()) {
                throw new IOException(e.getMessage(), e);
            }
            return reader.salvage(partition, height - 1);
        }
    }

    @Override
    public List<Fragment> fragmentsAt(long height) throws IOException {
        var fragments = new ArrayList<Fragment>();
        for (Block block : blocks.holding(partition, height, BlockLocator.MAX_COPIES)) {
            ByteBuffer bytes = block.uncheckedBytesWith(height).slice();
            for (int at = 0; at + BatchHeader.BYTES <= bytes.limit(); at++) {
                if (BatchHeader.mayBeginAt(bytes, at, partition, height)) {
                    readFrom(new ByteReader(bytes.slice(at, bytes.limit() - at)))
                            .ifPresent(fragments::add);
                }
            }
        }
        return fragments;
    }

    private static Optional<Fragment> readFrom(ByteReader in) {
        BatchHeader header = null;
        var slices = new ArrayList<Slice>();
        try {
            header = BatchHeader.read(in);
            while (slices.size() < header.sliceCount()) {
                slices.add(Slice.read(in));
            }
        } catch (MalformedException damaged) {
            // The slices before it may be sound.
        }
        return Optional.ofNullable(header).map(read -> new Fragment(read, slices));
    }
}
