package org.tallystick.gateway.produce;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.UnknownProducerIdException;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.Register;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.gateway.wire.App;
import org.tallystick.gateway.wire.Futures;
import org.tallystick.gateway.wire.InOrder;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;

/**
 * Lends an app's publisher IDs to its idempotent producers. A Kafka producer gets a new ID at each start, while a partition
 * remembers publishers for ever and takes only so many. So IDs are used again. Thread-safe.
 */
final class Leases {
    static final int MAX_LEASES = 1024;
    private static final int FIRST_INSTANCE = Register.FIRST_INSTANCE / 2;

    private final App app;
    private final int gatewayId;
    private final Duration idle;
    private final InOrder order = new InOrder();
    private final List<Lease> all = new ArrayList<>();

    /** Holds the number of leases. Null until they have been read. */
    private @Nullable Register count;

    Leases(App app, int gatewayId, Duration idle) {
        this.idle = idle;
        this.app = app;
        this.gatewayId = gatewayId;
    }

    static int instanceOf(int gatewayId, int lease) {
        return FIRST_INSTANCE + gatewayId * (MAX_LEASES + 1) + lease;
    }

    CompletableFuture<List<Receipt>> publish(TopicPartition partition, IncomingBatch batch) {
        return order.then(() ->
                        load().thenApply(counted -> leaseOf(batch, counted).publish(partition, batch)))
                .thenCompose(receipts -> receipts);
    }

    private CompletableFuture<Register> load() {
        if (count != null) {
            return CompletableFuture.completedFuture(count);
        }
        Register counted = app.client().register(nameOf("count"));
        return counted.takeOver()
                .thenApply(saved -> saved.map(bytes -> ByteReader.decode(bytes, ByteReader::u16))
                        .orElse(0))
                .thenCompose(size -> Futures.forEach(
                        IntStream.range(0, size).boxed().toList(),
                        number -> newLease(number, counted).load()))
                .thenApply(loaded -> {
                    all.addAll(loaded);
                    count = counted;
                    return counted;
                });
    }

    private Lease newLease(int number, Register counted) {
        Register own = app.client().register(nameOf(Integer.toString(number)));
        // The count is written with every lease, so that it never expires before one of them.
        return new Lease(app.client(), instanceOf(gatewayId, number), own, () -> saveCount(counted));
    }

    private CompletableFuture<Void> saveCount(Register counted) {
        synchronized (all) {
            return counted.write(new ByteWriter().u16(all.size()).toArray());
        }
    }

    private String nameOf(String part) {
        return "producers/" + gatewayId + "/" + part;
    }

    private Lease leaseOf(IncomingBatch batch, Register counted) {
        Lease oldest = null;
        for (Lease lease : all) {
            if (lease.producerId() == batch.producerId()) {
                return lease;
            }
            oldest = oldest == null || lease.idleMillis() > oldest.idleMillis() ? lease : oldest;
        }
        if (batch.firstSequence() != 0) {
            throw new UnknownProducerIdException(
                    "The producer has been idle for so long that the gateway has forgotten it.");
        }
        if (oldest == null || oldest.idleMillis() < idle.toMillis()) {
            if (all.size() == MAX_LEASES) {
                throw new PolicyViolationException(
                        "This app has lately had 1,024 idempotent producers. Keep producers open, or run another gateway with its own --id.");
            }
            oldest = newLease(all.size(), counted);
            synchronized (all) {
                all.add(oldest);
            }
        }
        oldest.lendTo(batch.producerId());
        return oldest;
    }
}
