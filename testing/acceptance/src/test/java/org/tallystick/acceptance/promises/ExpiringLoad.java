package org.tallystick.acceptance.promises;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.Identity;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.TopicPartition;

/**
 * Traffic under publisher IDs that expire. Publishers with the library's defaults and its shortest ID life start one after
 * another, so that some renewal falls into every fault. Every third has a delivery timeout. Beside them one app runs jobs, each
 * under a fixed ID that expires within seconds, and so many that they can use up its budget.
 */
final class ExpiringLoad implements AutoCloseable {
    static final Duration ID_LIFE = Duration.ofMinutes(5);

    private static final int TICK_MILLIS = 100;
    private static final int TICKS_PER_PUBLISHER = 100;
    private static final int TICKS_PER_JOB = 15;
    private static final int MAX_PUBLISHERS = 35;
    private static final int MAX_OUTSTANDING = 60;
    private static final int MESSAGE_BYTES = 200;

    private record App(Identity identity, TallyClient client) {}

    private record Job(LabelledPublisher publisher, long expiresAtMillis) {}

    private final RecordedExchange recordedExchange;
    private final List<TopicPartition> partitions;
    private final Random random;
    private final List<App> apps;
    private final App jobRunner;
    private final List<LabelledPublisher> renewing = new CopyOnWriteArrayList<>();
    private final List<LabelledPublisher> patient = new CopyOnWriteArrayList<>();
    private final List<Job> jobs = new ArrayList<>();
    private final Map<String, Integer> outcomes = new ConcurrentSkipListMap<>();
    private final Thread thread = new Thread(this::run, "expiring-load");
    private volatile boolean stopped;
    private volatile @Nullable Throwable failure;

    ExpiringLoad(RecordedExchange recordedExchange, List<TopicPartition> partitions, long seed) {
        this.recordedExchange = recordedExchange;
        this.partitions = partitions;
        this.random = new Random(seed);
        this.apps = IntStream.range(0, recordedExchange.members)
                .mapToObj(this::connect)
                .toList();
        this.jobRunner = connect(random.nextInt(recordedExchange.members));
        apps.forEach(_ -> addPublisher());
        thread.setUncaughtExceptionHandler((_, error) -> failure = error);
        thread.setDaemon(true);
        thread.start();
    }

    /** Returns once each publisher without a timeout has had an answer to a fresh message in every partition. */
    void awaitProgress() {
        var fresh = new ArrayList<CompletableFuture<?>>();
        patient.forEach(publisher -> partitions.forEach(to -> fresh.add(publisher.send(to, MESSAGE_BYTES))));
        Wait.until(
                () -> "these had their answers: " + waiting(patient),
                () -> fresh.stream().allMatch(CompletableFuture::isDone));
    }

    /** Spreads this many messages over the publishers without a timeout, and does not wait. */
    void burst(int messages, int bytes) {
        for (int n = 0; n < messages; n++) {
            patient.get(n % patient.size()).send(partitions.get(random.nextInt(partitions.size())), bytes);
        }
    }

    /** A publisher that the story steers. Every message of it must be acknowledged. */
    LabelledPublisher forIdlePartitions() {
        return publisher(apps.getFirst(), PublisherOptions.DEFAULT.withIdLife(ID_LIFE), _ -> false);
    }

    /** How often each failure and each kind of renewal occurred. A story shows with it that it reached them. */
    Map<String, Integer> outcomes() {
        return outcomes;
    }

    /** Stops sending, and waits for every outcome. */
    void finish() throws InterruptedException {
        close();
        var all = new ArrayList<>(renewing);
        jobs.forEach(job -> all.add(job.publisher()));
        Wait.until(
                () -> "these had their answers: " + waiting(all),
                () -> waiting(all).isEmpty());
    }

    @Override
    public void close() throws InterruptedException {
        stopped = true;
        thread.join();
        assertThat(failure).isNull();
    }

    private static List<LabelledPublisher> waiting(List<LabelledPublisher> publishers) {
        return publishers.stream().filter(each -> each.outstanding() > 0).toList();
    }

    private void run() {
        for (int tick = 1; !stopped; tick++) {
            if (tick % TICKS_PER_PUBLISHER == 0 && renewing.size() < MAX_PUBLISHERS) {
                addPublisher();
            }
            if (tick % TICKS_PER_JOB == 0) {
                addJob();
            }
            renewing.forEach(this::sendUnlessBehind);
            jobs.removeIf(this::stepOrEnd);
            Wait.pass(Duration.ofMillis(TICK_MILLIS));
        }
    }

    /** A job sends until just after its ID has expired, so that its last messages race the expiry. */
    private boolean stepOrEnd(Job job) {
        if (System.currentTimeMillis() < job.expiresAtMillis() + 2 * TICK_MILLIS) {
            sendUnlessBehind(job.publisher());
        } else if (job.publisher().outstanding() == 0) {
            job.publisher().close();
            return true;
        }
        return false;
    }

    private void sendUnlessBehind(LabelledPublisher publisher) {
        if (publisher.outstanding() < MAX_OUTSTANDING) {
            publisher.send(partitions.get(random.nextInt(partitions.size())), MESSAGE_BYTES);
        }
    }

    private void addPublisher() {
        App app = apps.get(renewing.size() % apps.size());
        PublisherOptions options = PublisherOptions.DEFAULT.withIdLife(ID_LIFE);
        if (renewing.size() % 3 == 2) {
            renewing.add(publisher(
                    app,
                    options.withDeliveryTimeout(Duration.ofSeconds(4)),
                    error -> Set.of(Failure.TIMED_OUT, Failure.OUTCOME_UNKNOWN).contains(error.failure())
                            && !error.isDueTo(Failure.OVER_QUOTA)));
        } else {
            renewing.add(publisher(app, options, _ -> false));
            patient.add(renewing.getLast());
        }
    }

    private void addJob() {
        long expiresAtMillis = System.currentTimeMillis() + random.nextInt(1_000, 8_000);
        PublisherOptions options = PublisherOptions.DEFAULT.withId(random.nextInt(1 << 28), expiresAtMillis);
        jobs.add(new Job(
                publisher(
                        jobRunner,
                        options,
                        error -> error.failure() == Failure.ID_EXPIRED || error.isDueTo(Failure.OVER_QUOTA)),
                expiresAtMillis));
    }

    private LabelledPublisher publisher(App app, PublisherOptions options, Predicate<ClientException> allowed) {
        return new LabelledPublisher(
                recordedExchange,
                app.identity(),
                app.client().newPublisher(options),
                allowed,
                outcome -> outcomes.merge(outcome, 1, Integer::sum));
    }

    private App connect(int member) {
        Identity app = recordedExchange.newApp(member);
        return new App(app, recordedExchange.connect(app, ClientOptions.DEFAULT));
    }
}
