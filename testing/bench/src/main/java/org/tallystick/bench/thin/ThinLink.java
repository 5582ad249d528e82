package org.tallystick.bench.thin;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.MerklePath;
import org.tallystick.ledger.crypto.TagKey;
import org.tallystick.ledger.log.Authorship;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.Votes;
import org.tallystick.ledger.wire.PartitionHeight;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;
import org.tallystick.transport.Connection;
import org.tallystick.transport.ConnectionHandler;
import org.tallystick.transport.TransportException;

/** One app's connection to its home in one group. It steps through the node's frames, since decoding them would hash every record. */
final class ThinLink implements ConnectionHandler {
    // The first bytes of frames, and that of a delivery within a frame of proofs.
    private static final int LOGGED = 2;
    private static final int REFUSED = 3;
    private static final int DELIVER = 6;
    private static final int PROOFS = 23;
    private static final int FROM_THE_DISK = 25;
    private static final int DELIVERED_PART = 1;

    /** Where a batch's header has the number of its slices. */
    private static final int SLICE_COUNT_AT = 30;

    /** Beside its app's name, a publisher ID has the member, the name's length, two keys, an instance and an expiry. */
    private static final int ID_BYTES_BESIDE_NAME = 3 + 64 + 16;

    private static final int CREDIT_BYTES = 64 * Limits.MIB;

    final CompletableFuture<Void> opened = new CompletableFuture<>();
    final List<PartitionHeight> reads = new ArrayList<>();
    final List<TagKey> tagKeys = new ArrayList<>();

    private final List<Submission> unsent = new ArrayList<>();
    private final ThinCounts counts;
    private final @Nullable ThinPublisher publisher;
    private @Nullable Connection connection;
    private int unpaidBytes;

    /** @param publisher null for a subscriber */
    ThinLink(ThinCounts counts, @Nullable ThinPublisher publisher) {
        this.counts = counts;
        this.publisher = publisher;
    }

    @Override
    public void onOpen(Connection made) {
        connection = made;
        if (!reads.isEmpty()) {
            made.send(new ToNode.Subscribe(1, reads));
            made.send(new ToNode.Credit(CREDIT_BYTES));
        }
        opened.complete(null);
    }

    @Override
    public void onClose(Connection closed, TransportException cause) {
        counts.closed.increment();
        opened.completeExceptionally(cause);
    }

    void add(Submission submission) {
        unsent.add(submission);
    }

    /** Sends what was added, as one request. */
    void flush() {
        if (!unsent.isEmpty()) {
            Objects.requireNonNull(connection).send(new ToNode.Publish(unsent));
            unsent.clear();
        }
    }

    @Override
    public void onFrame(Connection from, ByteBuffer frame) {
        long nowNanos = System.nanoTime();
        var in = new ByteReader(frame);
        switch (in.u8()) {
            case LOGGED -> onLogged(in, nowNanos);
            case DELIVER -> onDelivered(in, nowNanos);
            case PROOFS -> onProofs(in, nowNanos);
            case FROM_THE_DISK -> {
                // Only a subscriber that has fallen behind gets these, and its delays must not go uncounted.
                var late = (ToClient.Deliver) ByteReader.decode(frame, ToClient::read);
                onDelivered(new ByteReader(late.range().encode()), nowNanos);
            }
            case REFUSED -> {
                var refused = (ToClient.Refused) ByteReader.decode(frame, ToClient::read);
                counts.refused.increment();
                counts.reasons.add(refused.reason());
                Objects.requireNonNull(publisher).laneOf(refused.partition()).sendAgainSoon(from.loop());
            }
            default -> {}
        }
        unpaidBytes += publisher == null ? frame.remaining() : 0;
        if (unpaidBytes > CREDIT_BYTES / 8) {
            from.send(new ToNode.Credit(unpaidBytes));
            unpaidBytes = 0;
        }
    }

    private void onProofs(ByteReader in, long nowNanos) {
        for (int parts = in.u16(); parts > 0; parts--) {
            if (in.bool()) {
                Votes.read(in);
            }
            in.skip(Leaf.BYTES);
            MerklePath.skip(in);
            if (in.u8() == DELIVERED_PART) {
                onDelivered(in, nowNanos);
            } else {
                onLogged(in, nowNanos);
                Authorship.skip(in);
                in.skip(Integer.BYTES);
                MerklePath.skip(in);
                in.skip(in.u32() * BatchHeader.BYTES);
                in.skip(in.u32() * Digest.BYTES);
            }
        }
    }

    /** Reads a slice's header. */
    private void onLogged(ByteReader in, long nowNanos) {
        skipPublisher(in);
        int partition = in.u32();
        in.skip(2 * Long.BYTES);
        long nextSequence = in.u64() + in.u16();
        in.skip(Digest.BYTES);
        Objects.requireNonNull(publisher).laneOf(partition).onLogged(nextSequence, nowNanos, counts);
    }

    private void onDelivered(ByteReader in, long nowNanos) {
        for (int batches = in.u32(); batches > 0; batches--) {
            int slices = in.peekU16(SLICE_COUNT_AT);
            in.skip(BatchHeader.BYTES);
            if (slices == 0) {
                Checkpoint.read(in);
            }
            for (; slices > 0; slices--) {
                skipPublisher(in);
                in.skip(Slice.PLACE_BYTES);
                Authorship.skip(in);
                for (long end = (long) in.u32() + in.position(); in.position() < end; ) {
                    int length = in.u32();
                    counts.deliveries.recordValue(Math.max(0, nowNanos - in.peekI64(0)) / 1000);
                    in.skip(length);
                }
            }
        }
    }

    private static void skipPublisher(ByteReader in) {
        in.skip(ID_BYTES_BESIDE_NAME + in.peekU16(1));
    }
}
