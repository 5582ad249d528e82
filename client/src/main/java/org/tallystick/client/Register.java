package org.tallystick.client;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Compression;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.crypto.MerkleTree;

/**
 * One named value that an app keeps in the exchange, such as where it has read up to. Thread-safe.
 *
 * <p>The name picks a publisher ID of the app and a partition, and the value is that publisher's last message. So only the
 * app can write it, reading it scans nothing, and a process that writes it fences the one that did before. It is lost if it
 * is not written for as long as the topic's retention.
 */
public final class Register implements AutoCloseable {
    /** Publisher instances from here on are chosen by names. */
    public static final int FIRST_INSTANCE = 1 << 30;

    private final TallyClient client;
    private final String topic;
    private final String name;
    private final byte[] key;
    private final long hash;
    private final List<CompletableFuture<Void>> awaitingNext = new ArrayList<>();
    private @Nullable Publisher publisher;
    private byte @Nullable [] next;
    private boolean isWriting;

    Register(TallyClient client, String topic, String name) {
        this.client = client;
        this.topic = topic;
        this.name = name;
        this.key = name.getBytes(StandardCharsets.UTF_8);
        this.hash = MerkleTree.leafHash(out -> out.raw(key)).a();
    }

    private int instance() {
        return FIRST_INSTANCE | (int) (hash & (FIRST_INSTANCE - 1));
    }

    private CompletableFuture<TopicPartition> partition() {
        return client.topic(topic)
                .thenApply(found -> new TopicPartition(topic, (int) ((hash >>> 32) % found.partitionCount())));
    }

    /** The value that was last written, as a quorum of members can prove it. */
    public CompletableFuture<Optional<byte[]>> read() {
        return partition()
                .thenCompose(partition -> client.lastOf(partition, instance()))
                .thenApply(last -> last.map(receipt -> {
                    if (!Arrays.equals(key, receipt.content().key())) {
                        throw new ClientException(
                                Failure.SEQUENCE_CONFLICT,
                                "By a rare chance, '" + name
                                        + "' has the same publisher ID as another name of this app in " + topic
                                        + ". Choose another name.");
                    }
                    return receipt.content().value();
                }));
    }

    /** Completes once this value, or a later one, is certified. Values that pile up behind a write are skipped. */
    public CompletableFuture<Void> write(byte[] value) {
        var written = new CompletableFuture<Void>();
        synchronized (this) {
            next = value;
            awaitingNext.add(written);
            if (isWriting) {
                return written;
            }
            isWriting = true;
        }
        writeNext();
        return written;
    }

    private void writeNext() {
        byte[] value;
        List<CompletableFuture<Void>> waiting;
        synchronized (this) {
            value = next;
            waiting = List.copyOf(awaitingNext);
            next = null;
            awaitingNext.clear();
            isWriting = value != null;
        }
        if (value != null) {
            partition()
                    .thenCompose(partition -> publisher()
                            .send(OutgoingMessage.of(topic, value).withKey(key).withPartition(partition.partition())))
                    .whenComplete((receipt, error) -> {
                        for (CompletableFuture<Void> written : waiting) {
                            var unused = error == null ? written.complete(null) : written.completeExceptionally(error);
                        }
                        writeNext();
                    });
        }
    }

    private synchronized Publisher publisher() {
        if (publisher == null) {
            publisher = client.newPublisher(
                    PublisherOptions.DEFAULT.withInstance(instance()).withCompression(Compression.LZ4));
        }
        return publisher;
    }

    /** Does not wait for writes. */
    @Override
    public void close() {
        Publisher open;
        synchronized (this) {
            open = publisher;
        }
        if (open != null) {
            open.abort();
        }
    }
}
