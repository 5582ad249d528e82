package org.tallystick.faults.lies;

import java.util.ArrayList;
import java.util.List;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.log.Snapshot;

/** Rebuilds pieces of a hash chain, so that a forgery is well formed. */
final class ChainEdits {
    private ChainEdits() {}

    /** A head that {@code batch} follows. */
    static ChainHead before(Batch batch) {
        BatchHeader header = batch.header();
        return new ChainHead(header.partition(), header.height() - 1, header.firstOffset(), 0, 0, header.parent());
    }

    /** A batch like {@code model}, with another parent, time or slices. A checkpoint keeps its contents. */
    static Batch like(Batch model, ChainHead parent, long laterByMillis, List<Slice> slices) {
        BatchHeader header = model.header();
        long time = header.timeMillis() + laterByMillis;
        Checkpoint checkpoint = model.checkpoint();
        return checkpoint != null
                ? Batch.checkpointAfter(
                        parent, header.group(), header.epoch(), time, header.governanceHeight(), checkpoint)
                : Batch.after(parent, header.group(), header.epoch(), time, header.governanceHeight(), slices);
    }

    /** A checkpoint batch that trims more than the true one. */
    static Batch falsified(Batch model, Checkpoint truth) {
        BatchHeader header = model.header();
        return Batch.checkpointAfter(
                before(model),
                header.group(),
                header.epoch(),
                header.timeMillis(),
                header.governanceHeight(),
                falsified(truth));
    }

    /** It trims all that there is, and one offset more. */
    static Checkpoint falsified(Checkpoint truth) {
        Snapshot here = truth.here();
        ChainHead head = here.head();
        var beyond = new ChainHead(
                head.partition(),
                head.height(),
                head.nextOffset() + 1,
                head.timeMillis(),
                head.governanceHeight(),
                head.hash());
        return new Checkpoint(
                here,
                new Snapshot(beyond, here.totalBytes(), here.historyRoot(), here.publishers(), here.sequencesRoot()),
                Retention.DEFAULT);
    }

    /** A slice with other records and the hashes to match. Its publisher's signature no longer fits. */
    static Slice withRecords(Slice slice, List<byte[]> records) {
        SliceHeader old = slice.header();
        Records changed = Records.of(records);
        var header = new SliceHeader(
                old.publisher(), old.partition(), old.session(), old.firstSequence(), changed.count(), changed.root());
        return new Slice(header, slice.authorship(), changed);
    }

    /** The same slice with one bit of its last record changed. */
    static Slice altered(Slice slice) {
        var records = new ArrayList<>(slice.records().toList());
        byte[] last = records.removeLast();
        if (last.length == 0) {
            last = new byte[1];
        }
        last[last.length - 1] ^= 1;
        records.add(last);
        return withRecords(slice, records);
    }
}
