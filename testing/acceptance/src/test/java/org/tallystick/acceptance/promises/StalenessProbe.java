package org.tallystick.acceptance.promises;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.Publisher;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.Identity;
import org.tallystick.client.model.MemberChange;
import org.tallystick.client.model.MemberListener;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.wire.Standing;

/**
 * Asks one member alone how far the log has come for a publisher who wrote all of it. An answer that falls short of what
 * was acknowledged is stale, and must come with the warning that it may be. It asks without a pause, both through
 * the library and with a {@link WireStalenessProbe}.
 */
final class StalenessProbe implements AutoCloseable {
    private static final int THREADS = 2;

    private final RecordedExchange recordedExchange;
    private final int member;
    private final Identity app;
    private final Map<TopicPartition, Long> acknowledged;
    private final Set<TopicPartition> answeredInFull = ConcurrentHashMap.newKeySet();
    private final List<String> unmarkedStaleAnswers = new CopyOnWriteArrayList<>();
    private final AtomicInteger staleAnswers = new AtomicInteger();
    private final List<Thread> threads;
    private final WireStalenessProbe onTheWire;

    StalenessProbe(
            RecordedExchange recordedExchange, int member, Identity app, Map<TopicPartition, Long> acknowledged) {
        this.recordedExchange = recordedExchange;
        this.member = member;
        this.app = app;
        this.acknowledged = acknowledged;
        this.onTheWire = new WireStalenessProbe(recordedExchange, member, app, acknowledged);
        this.threads = IntStream.range(0, THREADS)
                .mapToObj(_ -> Thread.ofVirtual().unstarted(this::keepAsking))
                .toList();
        threads.forEach(Thread::start);
    }

    /** Shows that the questions can draw out a stale answer at all. */
    void awaitStaleAnswers() {
        Wait.until(
                "member " + member + " had answered from its old disk",
                () -> staleAnswers.get() >= 2 * THREADS * acknowledged.size());
    }

    void awaitCompleteAnswers() {
        onTheWire.awaitCompleteAnswers();
        Wait.until(
                () -> "member " + member + " had answered in full, which it did only for " + answeredInFull,
                () -> answeredInFull.size() == acknowledged.size());
    }

    @Override
    public void close() {
        threads.forEach(Thread::interrupt);
        Wait.until("the questions had stopped", () -> threads.stream().noneMatch(Thread::isAlive));
        onTheWire.close();
        assertThat(unmarkedStaleAnswers).isEmpty();
    }

    /** Each round has a fresh client, which cannot answer from memory. */
    private void keepAsking() {
        while (!Thread.currentThread().isInterrupted()) {
            var warnings = new LastStanding();
            try (var client = recordedExchange.connect(
                    app, ClientOptions.DEFAULT.withOnlyMember(member).withListener(warnings))) {
                Publisher publisher = client.newPublisher(PublisherOptions.DEFAULT.withInstance(0));
                var answers = acknowledged.keySet().stream()
                        .map(partition -> publisher
                                .nextSequence(partition)
                                .handle((next, error) -> judge(partition, next, error, warnings.standing)))
                        .toArray(CompletableFuture<?>[]::new);
                CompletableFuture.allOf(answers).get();
            } catch (InterruptedException e) {
                return;
            } catch (ExecutionException e) {
                throw new AssertionError(e);
            }
        }
    }

    /** Returns whether there was an answer to judge. To refuse the question is always right. */
    private boolean judge(
            TopicPartition partition, @Nullable Long next, @Nullable Throwable error, @Nullable Standing standing) {
        if (error != null
                && !(Wait.cause(error) instanceof ClientException denial
                        && denial.failure() == Failure.NO_SUCH_TOPIC)) {
            return false;
        }
        long end = acknowledged.getOrDefault(partition, 0L);
        if (next != null && next >= end) {
            answeredInFull.add(partition);
            return true;
        }
        staleAnswers.incrementAndGet();
        if (standing != Standing.CUT_OFF) {
            unmarkedStaleAnswers.add("%s holds %d messages, but as %s it answered %s"
                    .formatted(partition, end, standing, next == null ? error : next));
        }
        return true;
    }

    private static final class LastStanding implements MemberListener {
        volatile @Nullable Standing standing;

        @Override
        public void onLeft(MemberChange change) {}

        @Override
        public void onUsing(int group, int member, Standing now) {
            standing = now;
        }
    }
}
