package org.tallystick.acceptance.promises;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.Publisher;
import org.tallystick.client.TallyClient;
import org.tallystick.client.engine.Identity;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.MemberChange;
import org.tallystick.client.model.MemberListener;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.wire.Standing;

/**
 * Asks one member alone, over and over with fresh clients, how far the log has come for a publisher who wrote all of it.
 * An answer that falls short of what was acknowledged is stale, and must come with the warning that it may be.
 */
final class Examiner implements AutoCloseable {
    private static final Duration ATTEMPT = Duration.ofMillis(100);
    private static final int MAX_OPEN_CLIENTS = 20;

    private final Trial trial;
    private final int member;
    private final Identity app;
    private final Map<TopicPartition, Long> acknowledged;
    private final Set<TopicPartition> answeredInFull = ConcurrentHashMap.newKeySet();
    private final List<String> unmarkedStaleAnswers = new CopyOnWriteArrayList<>();
    private final Set<TallyClient> clients = ConcurrentHashMap.newKeySet();
    private final Set<TallyClient> finished = ConcurrentHashMap.newKeySet();

    Examiner(Trial trial, int member, Identity app, Map<TopicPartition, Long> acknowledged) {
        this.trial = trial;
        this.member = member;
        this.app = app;
        this.acknowledged = acknowledged;
    }

    void awaitCompleteAnswers() {
        Wait.until(() -> "member " + member + " had answered in full, which it did only for " + answeredInFull, () -> {
            for (TallyClient client : finished) {
                finished.remove(client);
                clients.remove(client);
                client.close();
            }
            if (clients.size() < MAX_OPEN_CLIENTS) {
                ask();
            }
            Wait.pass(ATTEMPT);
            return !unmarkedStaleAnswers.isEmpty() || answeredInFull.size() == acknowledged.size();
        });
        assertThat(unmarkedStaleAnswers).isEmpty();
    }

    @Override
    public void close() {
        clients.forEach(TallyClient::close);
    }

    private void ask() {
        var standing = new AtomicReference<@Nullable Standing>();
        TallyClient client =
                trial.connect(app, ClientOptions.DEFAULT.withOnlyMember(member).withListener(new MemberListener() {
                    @Override
                    public void onLeft(MemberChange change) {}

                    @Override
                    public void onUsing(int group, int used, Standing now) {
                        standing.set(now);
                    }
                }));
        clients.add(client);
        var unanswered = new AtomicInteger(acknowledged.size());
        Publisher publisher = client.newPublisher(PublisherOptions.DEFAULT);
        acknowledged.forEach((partition, end) -> publisher
                .nextSequence(partition)
                .whenComplete((next, error) -> {
                    if (unanswered.decrementAndGet() == 0) {
                        finished.add(client);
                    }
                    if (error != null
                            && !(Wait.cause(error) instanceof ClientException denial
                                    && denial.failure() == Failure.NO_SUCH_TOPIC)) {
                        return;
                    }
                    if (error == null && next >= end) {
                        answeredInFull.add(partition);
                    } else if (standing.get() != Standing.CUT_OFF) {
                        unmarkedStaleAnswers.add("%s holds %d messages, but as %s it answered %s"
                                .formatted(partition, end, standing.get(), error == null ? next : error));
                    }
                }));
    }
}
