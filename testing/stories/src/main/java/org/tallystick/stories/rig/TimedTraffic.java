package org.tallystick.stories.rig;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallystick.bench.broker.TopicSpec;
import org.tallystick.bench.schedule.PlannedMessage;
import org.tallystick.bench.schedule.PublisherPlan;
import org.tallystick.bench.schedule.RunLayout;
import org.tallystick.bench.schedule.Schedule;
import org.tallystick.bench.schedule.SubscriberPlan;
import org.tallystick.bench.workload.Interval;
import org.tallystick.bench.workload.Workload;
import org.tallystick.client.engine.publish.PendingMessage;
import org.tallystick.client.engine.publish.PublisherEngine;
import org.tallystick.client.engine.subscribe.SubscriberEngine;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Compression;
import org.tallystick.client.model.Gap;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.MessageHandler;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.Start;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.log.Retention;
import org.tallystick.simulator.world.World;

/** The workload's publishers and subscribers. The load is open: a message is due at its time, whatever became of the last. */
final class TimedTraffic {
    /** Fewer than any member may own. */
    private static final int TOPICS_PER_OWNER = 64;

    /** Resends come sooner than in the benchmark, so that a short story has their full rate. */
    private static final long LATEST_RESEND_MICROS = 8 * World.SECOND;

    private final Rig rig;
    private final RunLayout layout;
    private final Playback playback;
    private final List<Runnable> starts = new ArrayList<>();

    TimedTraffic(Rig rig, RunLayout layout, Playback playback) {
        this.rig = rig;
        this.layout = layout;
        this.playback = playback;
    }

    /** One owner after another, so that the exchange numbers the partitions as the layout does, from 1. */
    CompletableFuture<?> createTopics() {
        CompletableFuture<?> created = CompletableFuture.completedFuture(null);
        List<TopicSpec> topics = layout.topics();
        for (int from = 0; from < topics.size(); from += TOPICS_PER_OWNER) {
            List<TopicSpec> share = topics.subList(from, Math.min(topics.size(), from + TOPICS_PER_OWNER));
            var owner = new TimedClient(rig, from / TOPICS_PER_OWNER % Workload.MEMBERS, "owner-" + from);
            created = created.thenCompose(_ -> ask(
                    owner,
                    () -> all(share.stream()
                            .map(topic -> owner.engine.createTopic(
                                    new CreateTopic(topic.name(), topic.partitions(), Retention.FOREVER)
                                            .with(Access.OPEN))))));
        }
        return created;
    }

    private static CompletableFuture<?> all(Stream<CompletableFuture<?>> steps) {
        return CompletableFuture.allOf(steps.toArray(CompletableFuture<?>[]::new));
    }

    private static CompletableFuture<?> ask(TimedClient client, Supplier<CompletableFuture<?>> request) {
        var begun = new CompletableFuture<CompletableFuture<?>>();
        client.use(() -> begun.complete(request.get()));
        return begun.thenCompose(answer -> answer);
    }

    CompletableFuture<?> connectClients() {
        return all(Stream.concat(
                layout.publishers().stream().map(this::connect),
                layout.subscribers().stream().map(this::connect)));
    }

    void start() {
        starts.forEach(Runnable::run);
    }

    private CompletableFuture<?> connect(PublisherPlan plan) {
        var client = new TimedClient(rig, plan.home(), plan.identity().name());
        return ask(client, () -> {
            var app = new Writer(client, plan);
            starts.add(app::awaitNext);
            return client.engine.topic(plan.topic().name());
        });
    }

    private CompletableFuture<?> connect(SubscriberPlan plan) {
        var client = new TimedClient(rig, plan.home(), plan.identity().name());
        for (Interval away : plan.group().offline()) {
            starts.add(() -> {
                rig.at(away.fromMicros(), () -> client.use(client.engine::disconnect));
                rig.at(away.toMicros(), () -> client.use(client.engine::reconnect));
            });
        }
        return ask(client, () -> {
            SubscriberEngine subscriber = client.engine.newSubscriber(new MessageHandler() {
                @Override
                public void onMessage(Message message) {
                    int number = ByteBuffer.wrap(Objects.requireNonNull(message.key()))
                            .getInt();
                    playback.onDelivered(number, plan, rig.nowMicros());
                }

                @Override
                public void onGap(Gap gap) {
                    playback.onError(plan.identity().name() + " met a gap, though nothing expires: " + gap);
                }

                @Override
                public void onError(ClientException error) {
                    playback.onError(plan.identity().name() + ": " + error.getMessage());
                }
            });
            return all(layout.topics().stream()
                    .flatMap(topic -> IntStream.range(
                                    Math.max(plan.from(), topic.firstPartition()),
                                    Math.min(plan.to(), topic.firstPartition() + topic.partitions()))
                            .mapToObj(
                                    partition -> new TopicPartition(topic.name(), partition - topic.firstPartition())))
                    .map(partition -> subscriber.seek(partition, Start.beginning())));
        });
    }

    /** One publisher. As in the library, what does not fit its buffer waits outside the engine. */
    private final class Writer {
        private final TimedClient client;
        private final PublisherPlan plan;
        private final Schedule schedule;
        private final PublisherEngine publisher;
        private final Queue<Integer> due = new ArrayDeque<>();
        private long roomBytes = PublisherOptions.DEFAULT.bufferBytes();

        Writer(TimedClient client, PublisherPlan plan) {
            this.client = client;
            this.plan = plan;
            schedule = layout.scheduleOf(plan);
            // A named ID, because workloads send messages again under their sequence numbers.
            publisher = client.engine.newPublisher(PublisherOptions.DEFAULT.withInstance(0), this::onReleased);
        }

        void awaitNext() {
            PlannedMessage next = schedule.next();
            if (next != null) {
                rig.at(next.intendedMicros(), () -> {
                    due.add(playback.onOffered(next));
                    client.use(this::sendWhatFits);
                    awaitNext();
                });
            }
        }

        private void onReleased(int bytes) {
            roomBytes += bytes;
            if (!due.isEmpty()) {
                client.use(this::sendWhatFits);
            }
        }

        private void sendWhatFits() {
            while (roomBytes > 0 && !due.isEmpty()) {
                int number = due.remove();
                PlannedMessage planned = playback.message(number);
                if (rig.nowMicros() - planned.intendedMicros()
                        > Workload.micros(layout.workload().timeout())) {
                    playback.onDropped(number);
                } else {
                    send(messageOf(number), receipt -> onAcknowledged(number, receipt));
                }
            }
        }

        private OutgoingMessage messageOf(int number) {
            PlannedMessage planned = playback.message(number);
            double others = (rig.hardware.thinning() - 1) * plan.stream().spec().meanSizeBytes();
            return OutgoingMessage.of(plan.topic().name(), new byte[planned.sizeBytes() + (int) others])
                    .withKey(ByteBuffer.allocate(Integer.BYTES).putInt(number).array())
                    .withPartition(planned.partition() - plan.topic().firstPartition());
        }

        private void send(OutgoingMessage message, Consumer<Receipt> whenAcknowledged) {
            PendingMessage pending = PendingMessage.of(message, Compression.NONE);
            roomBytes -= pending.costBytes();
            var _ = publisher.send(pending).whenComplete((receipt, failure) -> {
                if (failure == null) {
                    whenAcknowledged.accept(receipt);
                } else {
                    playback.onError(plan.identity().name() + ": " + failure.getMessage());
                }
            });
        }

        private void onAcknowledged(int number, Receipt receipt) {
            playback.onAcknowledged(rig.nowMicros());
            long resendAfter = playback.message(number).resendAfterMicros();
            long sequence = receipt.sequence();
            long offset = receipt.offset();
            if (resendAfter >= 0) {
                client.thread.after(
                        Math.min(
                                resendAfter,
                                resendAfter
                                        * LATEST_RESEND_MICROS
                                        / Workload.micros(layout.workload().timeout())),
                        () -> client.give(() -> send(messageOf(number).withSequence(sequence), again -> {
                            if (again.offset() != offset) {
                                playback.onError("message " + number + " got a second offset");
                            }
                        })));
            }
        }
    }
}
