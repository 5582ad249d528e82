package org.tallystick.bench.broker.tallystick;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.tallystick.bench.broker.BenchPublisher;
import org.tallystick.bench.broker.TopicSpec;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Content;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.Receipt;

/** The library's publisher, as the runner drives it. */
final class TallystickPublisher implements BenchPublisher {
    private final org.tallystick.client.Publisher publisher;
    private final ReceiptOpener opener;
    private final TopicSpec topic;

    TallystickPublisher(ReceiptOpener opener, org.tallystick.client.Publisher publisher, TopicSpec topic) {
        this.opener = opener;
        this.publisher = publisher;
        this.topic = topic;
    }

    @Override
    public byte[] id() {
        return publisher.id().encode();
    }

    @Override
    public boolean offer(int partition, byte @Nullable [] key, byte[] value, Outcome outcome) {
        return send(partition, null, key, value, outcome);
    }

    @Override
    public boolean resend(int partition, long sequence, byte @Nullable [] key, byte[] value, Outcome outcome) {
        return send(partition, sequence, key, value, outcome);
    }

    private boolean send(int partition, @Nullable Long sequence, byte @Nullable [] key, byte[] value, Outcome outcome) {
        Optional<CompletableFuture<Receipt>> accepted = publisher.trySend(new OutgoingMessage(
                topic.name(), partition - topic.firstPartition(), sequence, new Content(key, value, List.of(), null)));
        accepted.ifPresent(answer -> answer.whenComplete((receipt, failure) -> {
            if (failure instanceof ClientException known && known.failure() == Failure.RECEIPT_EXPIRED) {
                outcome.expired(failure);
                return;
            }
            if (failure != null) {
                outcome.failed(failure);
                return;
            }
            byte[] chainHash = receipt.chainHash().encode();
            if (outcome.wantsReceipt()) {
                outcome.receipt(
                        receipt.offset(), chainHash, opener.open(receipt).encode());
            }
            outcome.acknowledged(receipt.sequence(), receipt.offset(), chainHash);
        }));
        return accepted.isPresent();
    }
}
