package org.tallystick.gateway.produce;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.errors.InvalidProducerEpochException;
import org.apache.kafka.common.errors.OutOfOrderSequenceException;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.Publisher;
import org.tallystick.client.Register;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.gateway.wire.Failures;
import org.tallystick.gateway.wire.Futures;
import org.tallystick.gateway.wire.InOrder;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.roster.Names;

/**
 * One publisher ID, as lent to one Kafka producer. Thread-safe.
 *
 * <p>A Kafka producer counts from 0 in each partition and epoch, and the publisher's numbers go on for ever. Where the one
 * starts in the other is stored in the exchange before the first batch is sent. So every batch has the same sequence numbers
 * whichever gateway process sends it, and the log takes it once (P4).
 */
final class Lease {
    private static final int FORMAT = 1;
    private static final long SAVE_EVERY_MILLIS = Duration.ofMinutes(10).toMillis();

    /** The publisher's sequence number for the producer's 0. */
    private record Origin(short epoch, long sequence) {}

    /** Only one step at a time touches it. */
    private static final class Lane {
        final InOrder order = new InOrder();
        CompletableFuture<?> allSettled = CompletableFuture.completedFuture(null);

        /** About where the log stands, to place numbers that have wrapped round. Negative until it has been asked. */
        long near = -1;

        /** The origin that is known to be stored, and to have had a batch logged under it by this process. */
        @Nullable
        Origin proven;

        int refusedEpoch = -1;
    }

    private final TallyClient client;
    private final int instance;
    private final Register register;
    private final Supplier<CompletableFuture<Void>> saveCount;
    private final Map<TopicPartition, Origin> origins = new HashMap<>();
    private final Map<TopicPartition, Lane> lanes = new HashMap<>();
    private @Nullable Publisher publisher;
    private long producerId = RecordBatch.NO_PRODUCER_ID;
    private long usedAtMillis;
    private long savedAtMillis;
    private int unsettled;

    Lease(TallyClient client, int instance, Register register, Supplier<CompletableFuture<Void>> saveCount) {
        this.client = client;
        this.instance = instance;
        this.register = register;
        this.saveCount = saveCount;
    }

    synchronized long producerId() {
        return producerId;
    }

    synchronized long idleMillis() {
        return unsettled > 0 ? 0 : System.currentTimeMillis() - usedAtMillis;
    }

    synchronized void lendTo(long next) {
        producerId = next;
        origins.clear();
        lanes.clear();
    }

    CompletableFuture<List<Receipt>> publish(TopicPartition partition, IncomingBatch batch) {
        Lane lane = begin(partition);
        return lane.order
                .then(() -> send(lane, partition, batch))
                .thenCompose(receipts -> receipts)
                .whenComplete((_, _) -> end());
    }

    private synchronized Lane begin(TopicPartition partition) {
        unsettled++;
        return lanes.computeIfAbsent(partition, _ -> new Lane());
    }

    private void end() {
        boolean isSaveDue;
        synchronized (this) {
            unsettled--;
            usedAtMillis = System.currentTimeMillis();
            isSaveDue = usedAtMillis - savedAtMillis > SAVE_EVERY_MILLIS;
        }
        if (isSaveDue) {
            save();
        }
    }

    /** Completes when the lane's next batch may follow, with the future of this one's receipts. */
    private CompletableFuture<CompletableFuture<List<Receipt>>> send(
            Lane lane, TopicPartition partition, IncomingBatch batch) {
        Origin origin = originOf(partition);
        if (origin != null && batch.epoch() < origin.epoch) {
            throw new InvalidProducerEpochException("The producer has gone on to a later epoch.");
        }
        if (batch.epoch() == lane.refusedEpoch) {
            throw new OutOfOrderSequenceException("The log holds other messages under this epoch's numbers.");
        }
        if (origin != null && origin.epoch == batch.epoch() && origin.equals(lane.proven)) {
            return CompletableFuture.completedFuture(sendAt(origin, lane, partition, batch));
        }
        // The first batch goes alone: slices that an earlier process left on their way may yet take its numbers.
        return lane.allSettled
                .thenCompose(_ -> publisher().nextSequence(partition))
                .thenCompose(next -> {
                    lane.near = next;
                    Origin chosen =
                            origin != null && origin.epoch == batch.epoch() ? origin : new Origin(batch.epoch(), next);
                    setOrigin(partition, chosen);
                    return save().thenCompose(_ -> sendAt(chosen, lane, partition, batch))
                            .whenComplete((_, error) -> {
                                lane.proven = error == null ? chosen : null;
                                lane.refusedEpoch = Failures.is(Failure.SEQUENCE_CONFLICT, error)
                                        ? batch.epoch()
                                        : lane.refusedEpoch;
                            });
                })
                .thenApply(CompletableFuture::completedFuture);
    }

    private CompletableFuture<List<Receipt>> sendAt(
            Origin origin, Lane lane, TopicPartition partition, IncomingBatch batch) {
        // Kafka's numbers have 31 bits, so the nearest that fits is meant.
        long first = lane.near + ((int) (origin.sequence + batch.firstSequence() - lane.near) << 1 >> 1);
        if (first < origin.sequence) {
            throw new OutOfOrderSequenceException("The sequence number is far from the producer's last.");
        }
        lane.near = first;
        Publisher sender = publisher();
        CompletableFuture<List<Receipt>> receipts =
                Futures.forEach(sender.sendTogether(partition, first, batch.contents()), receipt -> receipt);
        lane.allSettled = CompletableFuture.allOf(lane.allSettled, receipts).handle((_, error) -> {
            if (Failures.is(Failure.FENCED, error)) {
                forget(sender);
            }
            return null;
        });
        return receipts;
    }

    private synchronized @Nullable Origin originOf(TopicPartition partition) {
        return origins.get(partition);
    }

    private synchronized void setOrigin(TopicPartition partition, Origin origin) {
        origins.put(partition, origin);
    }

    private synchronized Publisher publisher() {
        if (publisher == null) {
            publisher = client.newPublisher(PublisherOptions.DEFAULT.withInstance(instance));
        }
        return publisher;
    }

    private synchronized void forget(Publisher fenced) {
        fenced.abort();
        publisher = fenced.equals(publisher) ? null : publisher;
    }

    private CompletableFuture<Void> save() {
        return CompletableFuture.allOf(saveCount.get(), saveOrigins());
    }

    private synchronized CompletableFuture<Void> saveOrigins() {
        savedAtMillis = System.currentTimeMillis();
        var out = new ByteWriter().u8(FORMAT).i64(producerId).i64(savedAtMillis).u32(origins.size());
        origins.forEach((partition, origin) -> out.string(partition.topic())
                .u32(partition.partition())
                .u16(origin.epoch)
                .i64(origin.sequence));
        return register.write(out.toArray());
    }

    CompletableFuture<Lease> load() {
        return register.takeOver()
                .thenApply(saved -> saved.map(bytes -> ByteReader.decode(bytes, this::restore))
                        .orElse(this));
    }

    private synchronized Lease restore(ByteReader in) {
        MalformedException.require(in.u8() == FORMAT, "a later release of the gateway has numbered these producers");
        producerId = in.i64();
        savedAtMillis = in.i64();
        // Its producer may have been retrying for all the time that no gateway ran.
        usedAtMillis = System.currentTimeMillis();
        for (int left = in.u32(); left > 0; left--) {
            origins.put(
                    new TopicPartition(in.string(Names.MAX_LENGTH), in.u32()), new Origin((short) in.u16(), in.u64()));
        }
        return this;
    }
}
