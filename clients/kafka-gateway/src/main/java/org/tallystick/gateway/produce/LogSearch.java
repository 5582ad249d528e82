package org.tallystick.gateway.produce;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import org.apache.kafka.common.errors.NotEnoughReplicasException;
import org.tallystick.client.Subscriber;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.MessageHandler;
import org.tallystick.client.model.Start;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.gateway.app.GatewayApp;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.roster.AppId;

/** Reads one partition from a time to its present end, for the {@link LoggedRecords} of one app. */
final class LogSearch implements MessageHandler {
    /** Half of the time for which Kafka's Java producer waits by default. */
    private static final long MAX_SECONDS = 60;

    private final AppId app;
    private final long endOffset;
    private final LoggedRecords found = new LoggedRecords();
    private final CompletableFuture<Optional<LoggedRecords>> result = new CompletableFuture<>();

    private LogSearch(AppId app, long endOffset) {
        this.app = app;
        this.endOffset = endOffset;
    }

    /**
     * Empty if not all of that can be read. It fails, with an error that producers retry, if too few members answer.
     *
     * @param takeRoom is asked for the memory for so many records
     */
    static CompletableFuture<Optional<LoggedRecords>> of(
            GatewayApp app, TopicPartition partition, long fromMillis, LongPredicate takeRoom) {
        TallyClient client = app.client();
        // In this order, the span shows any trim that the offset has skipped.
        return client.offsetAt(partition, fromMillis)
                .thenCompose(first -> client.spanOfOffsets(partition).thenCompose(span -> {
                    // P4: a recovery may keep a lock that is yet to be certified. Until then, members mark their
                    // answers.
                    if (span.possiblyStale()) {
                        throw notNow();
                    }
                    long end = span.end().nextOffset();
                    boolean isTrimmed = span.start().nextOffset() > 0
                            && span.start().batch().timeMillis() >= fromMillis;
                    return isTrimmed || first > end || !takeRoom.test(end - first)
                            ? CompletableFuture.completedFuture(Optional.<LoggedRecords>empty())
                            : new LogSearch(app.id(), end).read(client, partition, first);
                }));
    }

    private static NotEnoughReplicasException notNow() {
        return new NotEnoughReplicasException("Too few members answer to tell what the last recovery has kept.");
    }

    private CompletableFuture<Optional<LoggedRecords>> read(TallyClient client, TopicPartition partition, long first) {
        if (first == endOffset) {
            return CompletableFuture.completedFuture(Optional.of(found));
        }
        Subscriber subscriber = client.newSubscriber(this);
        var _ = subscriber.seek(partition, Start.offset(first));
        return result.completeOnTimeout(Optional.empty(), MAX_SECONDS, TimeUnit.SECONDS)
                .whenComplete((_, _) -> subscriber.close());
    }

    @Override
    public void onMessage(Message message) {
        if (message.possiblyStale()) {
            result.completeExceptionally(notNow());
        }
        if (!result.isDone() && mayBeOfARun(message.publisher(), app)) {
            PublisherId id = message.publisher();
            found.add(
                    new SharedIds.Id(id.instance(), id.expiresAtMillis()),
                    message.session(),
                    message.sequence(),
                    message.content());
        }
        if (message.offset() + 1 >= endOffset) {
            result.complete(Optional.of(found));
        }
    }

    /** Whatever its keys, since a gateway whose takeover is lost may have had others. */
    static boolean mayBeOfARun(PublisherId id, AppId app) {
        return !id.isNamed()
                && !id.isRenewable()
                && id.app().member() == app.member()
                && id.app().name().equals(app.name());
    }

    @Override
    public void onUnreadable(ClientException error) {
        Message sealed = error.unreadable().orElseThrow();
        if (mayBeOfARun(sealed.publisher(), app)) {
            onError(error);
        } else {
            onMessage(sealed);
        }
    }

    @Override
    public void onError(ClientException error) {
        result.complete(Optional.empty());
    }
}
