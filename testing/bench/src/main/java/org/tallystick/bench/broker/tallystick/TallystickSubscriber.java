package org.tallystick.bench.broker.tallystick;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.tallystick.bench.broker.BenchSubscriber;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Gap;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.MessageHandler;
import org.tallystick.client.model.Start;

/** The library's subscriber, as the runner drives it. */
final class TallystickSubscriber implements BenchSubscriber {
    private static final byte[] NO_VALUE = {};

    private final TallyClient client;
    private final PartitionNumbers partitionNumbers;
    private final org.tallystick.client.Subscriber subscriber;

    TallystickSubscriber(TallyClient client, PartitionNumbers partitionNumbers, Listener listener) {
        this.client = client;
        this.partitionNumbers = partitionNumbers;
        subscriber = client.newSubscriber(new MessageHandler() {
            @Override
            public void onMessage(Message message) {
                listener.delivered(new Delivery(
                        partitionNumbers.number(message.topicPartition()),
                        message.offset(),
                        message.publisher().encode(),
                        message.sequence(),
                        message.key(),
                        Objects.requireNonNullElse(message.value(), NO_VALUE),
                        message.chainHash().encode()));
            }

            @Override
            public void onGap(Gap gap) {
                listener.gap(partitionNumbers.number(gap.topicPartition()), gap.fromOffset(), gap.toOffset());
            }

            @Override
            public void onError(ClientException error) {
                listener.failed(error);
            }
        });
    }

    /** Completes once it reads all of these partitions, from their beginnings. */
    CompletableFuture<Void> read(IntStream numbers) {
        return CompletableFuture.allOf(
                numbers.mapToObj(number -> subscriber.seek(partitionNumbers.name(number), Start.beginning()))
                        .toArray(CompletableFuture<?>[]::new));
    }

    @Override
    public void setOffline(boolean offline) {
        if (offline) {
            client.disconnect();
        } else {
            client.reconnect();
        }
    }

    @Override
    public void setStalled(boolean stalled) {
        if (stalled) {
            subscriber.pauseAll();
        } else {
            subscriber.resumeAll();
        }
    }
}
