package org.tallystick.acceptance.promises;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.tallystick.checker.history.Fingerprint;
import org.tallystick.client.Subscriber;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Gap;
import org.tallystick.client.model.Identity;
import org.tallystick.client.model.MemberChange;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.MessageHandler;
import org.tallystick.client.model.Start;
import org.tallystick.client.model.TopicPartition;

/** An app that reads through the client library, and records all that it accepts. */
final class RecordedSubscriber implements MessageHandler, AutoCloseable {
    final List<MemberChange> memberChanges = new CopyOnWriteArrayList<>();
    final List<ClientException> errors = new CopyOnWriteArrayList<>();
    final AtomicInteger gaps = new AtomicInteger();
    final AtomicLong markedStale = new AtomicLong();
    final AtomicLong notMarkedStale = new AtomicLong();

    private final RecordedExchange recordedExchange;
    private final int number;
    private final boolean isReadBack;
    private final Map<TopicPartition, Long> nextOffsets = new ConcurrentHashMap<>();
    private final TallyClient client;
    private final Subscriber subscriber;
    private boolean closed;

    private RecordedSubscriber(
            int number, boolean isReadBack, RecordedExchange recordedExchange, Identity app, ClientOptions options) {
        this.recordedExchange = recordedExchange;
        this.number = number;
        this.isReadBack = isReadBack;
        this.client = recordedExchange.connect(app, options.withListener(memberChanges::add));
        this.subscriber = client.newSubscriber(this);
    }

    static RecordedSubscriber numbered(
            int number, RecordedExchange recordedExchange, Identity app, ClientOptions options) {
        return new RecordedSubscriber(number, false, recordedExchange, app, options);
    }

    static RecordedSubscriber readBack(int member, RecordedExchange recordedExchange) {
        return new RecordedSubscriber(
                member,
                true,
                recordedExchange,
                recordedExchange.newApp(member),
                ClientOptions.DEFAULT.withOnlyMember(member));
    }

    /** Reads the governance log now, so that it need not when it subscribes. */
    RecordedSubscriber knowingTheTopics() {
        Wait.on(client.listTopics());
        return this;
    }

    RecordedSubscriber fromStart(List<TopicPartition> partitions) {
        partitions.forEach(partition -> seek(partition, Start.beginning(), 0));
        return this;
    }

    void seek(TopicPartition partition, Start start, long expectedOffset) {
        if (!isReadBack) {
            recordedExchange.recorder.subscribed(number, recordedExchange.idOf(partition), expectedOffset);
        }
        subscriber.seek(partition, start).whenComplete((_, error) -> {
            if (error != null && Wait.cause(error) instanceof ClientException failure) {
                errors.add(failure);
            }
        });
    }

    Subscriber library() {
        return subscriber;
    }

    Map<TopicPartition, Long> nextOffsets() {
        return nextOffsets;
    }

    void awaitOffsets(Map<TopicPartition, Long> ends) {
        Wait.until(
                () -> this + " had caught up. It lacks " + behind(ends) + ", and was told " + memberChanges,
                () -> !errors.isEmpty() || behind(ends).isEmpty());
        assertThat(errors).as("errors of %s", this).isEmpty();
    }

    @Override
    public synchronized void onMessage(Message message) {
        if (closed) {
            return;
        }
        int partition = recordedExchange.idOf(message.topicPartition());
        var seen = message.publisher().isNamed()
                ? new org.tallystick.checker.history.ObservedMessage(
                        partition,
                        Fingerprint.of(message.publisher().encode()),
                        message.sequence(),
                        Fingerprint.ofContent(message.key(), message.value()))
                : LabelledPublisher.messageOf(partition, Objects.requireNonNull(message.value()));
        recordedExchange.recorder.attributed(
                seen,
                Fingerprint.ofOrigin(
                        message.topic(), message.partition(), message.publisherMember(), message.publisherApp()));
        long chainHash = Fingerprint.of(message.chainHash().encode());
        if (isReadBack) {
            // Filed under the member that really served it, so a read from elsewhere cannot hide a loss.
            recordedExchange.recorder.readBack(message.sourceMember(), seen, message.offset(), chainHash);
        } else {
            recordedExchange.recorder.accepted(number, seen, message.offset(), chainHash);
        }
        (message.possiblyStale() ? markedStale : notMarkedStale).incrementAndGet();
        nextOffsets.put(message.topicPartition(), message.offset() + 1);
    }

    @Override
    public synchronized void onGap(Gap gap) {
        if (closed) {
            return;
        }
        int partition = recordedExchange.idOf(gap.topicPartition());
        if (isReadBack) {
            recordedExchange.recorder.readBackGap(number, partition, gap.toOffset(), System.currentTimeMillis());
        } else {
            recordedExchange.recorder.gapReported(number, partition, gap.toOffset(), System.currentTimeMillis());
        }
        gaps.incrementAndGet();
        nextOffsets.put(gap.topicPartition(), gap.toOffset());
    }

    @Override
    public void onError(ClientException error) {
        errors.add(error);
    }

    @Override
    public void close() {
        synchronized (this) {
            closed = true;
        }
        client.close();
    }

    @Override
    public String toString() {
        return (isReadBack ? "the read-back of member " : "subscriber ") + number;
    }

    private List<String> behind(Map<TopicPartition, Long> ends) {
        return ends.entrySet().stream()
                .filter(end -> nextOffsets.getOrDefault(end.getKey(), 0L) < end.getValue())
                .limit(10)
                .map(end -> end.getKey() + " from offset " + nextOffsets.getOrDefault(end.getKey(), 0L) + " to "
                        + end.getValue())
                .toList();
    }
}
