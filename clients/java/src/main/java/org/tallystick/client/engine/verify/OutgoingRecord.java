package org.tallystick.client.engine.verify;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.RecordOrigin;
import org.tallystick.client.model.RecordSealer;
import org.tallystick.client.model.SealedRecord;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Records;

/** What a {@link Sequencer} knows of a message. */
public abstract class OutgoingRecord {
    /** Records that get consecutive offsets, because they make one slice. */
    private record Run(int count, int bytes, Call call) {}

    /** The runs that the application has sent together. */
    private static final class Call {
        private final List<? extends OutgoingRecord> records;
        private @Nullable ClientException conflict;

        Call(List<? extends OutgoingRecord> records) {
            this.records = records;
        }
    }

    /** As the application gave it. Only {@link #seal} lets it out. */
    private final byte[] bytes;

    private RecordSealer sealer = RecordSealer.NONE;
    private int sealingBytes;
    private @Nullable Digest plainHash;
    private byte @Nullable [] sealed;

    /** Null unless the application chose the number. */
    final @Nullable Long sequence;

    private @Nullable Run run;
    private boolean isQueued;

    protected OutgoingRecord(byte[] bytes, @Nullable Long sequence) {
        this.bytes = bytes;
        this.sequence = sequence;
    }

    /** Divides new records into as few runs as slices can hold. */
    protected static void keepTogether(List<? extends OutgoingRecord> records) {
        var call = new Call(records);
        for (OutgoingRecord record : records) {
            record.run = null;
        }
        for (int from = 0, to = 0; from < records.size(); from = to) {
            int bytes = 0;
            do {
                bytes += records.get(to++).bytesInSlice();
            } while (to < records.size()
                    && to - from < Limits.MAX_SLICE_RECORDS
                    && bytes + records.get(to).bytesInSlice() <= Limits.MAX_SLICE_BODY_BYTES);
            var run = new Run(to - from, bytes, call);
            for (OutgoingRecord record : records.subList(from, to)) {
                record.run = run;
            }
        }
    }

    /**
     * Has it sealed when it gets its number. That makes it longer, so the records that were sent with it are divided into runs again.
     *
     * @return false if it, or one of those, would then be too large
     */
    public final boolean sealWith(RecordSealer topicsSealer) {
        if (sealingBytes > 0) {
            return true;
        }
        List<? extends OutgoingRecord> all = run == null ? List.of(this) : run.call.records;
        for (OutgoingRecord record : all) {
            if (record.bytes.length > Limits.MAX_RECORD_BYTES - SealedRecord.OVERHEAD_BYTES) {
                return false;
            }
        }
        for (OutgoingRecord record : all) {
            record.sealer = topicsSealer;
            record.sealingBytes = SealedRecord.OVERHEAD_BYTES;
        }
        if (run != null) {
            keepTogether(all);
        }
        return true;
    }

    /** On the thread that made it, which spares the client's thread a third of its work for a large slice. */
    protected final void hashAhead() {
        plainHash = Records.hashOf(bytes);
    }

    /** That of {@link #sealed}, if it is known. */
    @SuppressWarnings("ReferenceEquality")
    final @Nullable Digest knownHash() {
        return sealed == bytes ? plainHash : null;
    }

    final byte[] seal(RecordOrigin origin) {
        sealed = sealer.seal(origin, bytes);
        return sealed;
    }

    /** As its present slice holds it. */
    final byte[] sealed() {
        return Objects.requireNonNull(sealed);
    }

    /** The logged record with that hash, if it is this message. Otherwise null. */
    final byte @Nullable [] match(RecordOrigin origin, Digest logged) {
        return sealer.match(origin, bytes, logged);
    }

    final RecordSealer sealer() {
        return sealer;
    }

    public final int sizeBytes() {
        return bytes.length;
    }

    public final boolean isPinned() {
        return sequence != null;
    }

    /** Two runs of the same size are still two runs. */
    @SuppressWarnings("ReferenceEquality")
    final boolean sharesRunWith(OutgoingRecord other) {
        return run != null && run == other.run;
    }

    final boolean wasSentWith(OutgoingRecord other) {
        return run != null && other.run != null && run.call.equals(other.run.call);
    }

    /** The records that were sent with this one are from now on only compared with the log, and never published. */
    final void onConflict(ClientException conflict) {
        if (run != null) {
            run.call.conflict = conflict;
        }
    }

    /** That of a record that was sent with this one, if there has been one. */
    final @Nullable ClientException conflict() {
        return run == null ? null : run.call.conflict;
    }

    /** What a slice needs room for, to take this record and the rest of its run. */
    final int bytesInSlice() {
        return run == null ? Integer.BYTES + bytes.length + sealingBytes : run.bytes;
    }

    final int recordsInSlice() {
        return run == null ? 1 : run.count;
    }

    final boolean isQueued() {
        return isQueued;
    }

    final void setQueued(boolean isQueued) {
        this.isQueued = isQueued;
    }
}
