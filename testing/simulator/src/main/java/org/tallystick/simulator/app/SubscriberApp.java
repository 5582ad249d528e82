package org.tallystick.simulator.app;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.Gap;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.MessageHandler;
import org.tallystick.client.model.Position;
import org.tallystick.client.model.Start;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.simulator.invariant.AppAudit;
import org.tallystick.simulator.machine.GroupContext;
import org.tallystick.simulator.world.Accident;
import org.tallystick.simulator.world.SimulatedMembers;

/** Reads every partition of a topic, and after a restart goes on from its saved positions. */
public final class SubscriberApp implements SimulatedApp {
    private final GroupContext context;
    private final AppAudit audit;
    private final SimulatedMembers.App identity;
    private final ClientOptions options;
    private final boolean followsGrowth;
    private final Topic created;
    private final Map<Integer, Position> positions = new HashMap<>();
    private final Map<Integer, ChainHead> pins = new HashMap<>();
    private final List<Message> received = new ArrayList<>();
    private AppProcess process;

    public SubscriberApp(GroupContext context, SimulatedMembers.App identity, ClientOptions options, Topic topic) {
        this(context, identity, options, topic, false);
    }

    /** @param followsGrowth whether it subscribes to the whole topic, and seeks only where it has a position */
    public SubscriberApp(
            GroupContext context,
            SimulatedMembers.App identity,
            ClientOptions options,
            Topic topic,
            boolean followsGrowth) {
        this.context = context;
        this.audit = context.checker().apps();
        this.identity = identity;
        this.options = options;
        this.created = topic;
        this.followsGrowth = followsGrowth;
        process = new AppProcess(context, identity, options);
        subscribe();
    }

    private Topic topic() {
        return followsGrowth
                ? context.checker()
                        .placedTopic(created.name())
                        .filter(latest -> latest.startsWith(created))
                        .orElse(created)
                : created;
    }

    private void subscribe() {
        AppProcess run = process;
        var handler = new MessageHandler() {
            @Override
            public void onMessage(Message message) {
                int index = message.partition();
                long expected = nextOffset(index);
                ChainHead pinned = pins.put(index, message.positionAfter().batch());
                context.world().after(0, () -> {
                    audit.onDelivered(topic().partitionId(index), expected, message);
                    audit.requireOneBranch(pinned, message, run.startedAtMicros());
                });
                positions.put(index, message.positionAfter());
                received.add(message);
            }

            // The audit fails if an honest app sent it, since it then has no content.
            @Override
            public void onUnreadable(ClientException error) {
                onMessage(error.unreadable().orElseThrow());
            }

            @Override
            public void onGap(Gap gap) {
                int index = gap.topicPartition().partition();
                long expected = nextOffset(index);
                context.world().after(0, () -> {
                    audit.onGap(topic().partitionId(index), expected, gap);
                    run.auditGap(topic().partitionId(index), gap);
                });
                positions.put(index, gap.resumeAt());
                pins.remove(index);
            }

            @Override
            public void onError(ClientException error) {
                context.world().after(0, () -> onFailure(run, error));
            }
        };
        run.use(client -> {
            var subscriber = client.newSubscriber(handler);
            if (followsGrowth) {
                run.whenDone(
                        subscriber.subscribe(created.name(), Start.beginning()),
                        _ -> {},
                        error -> onFailure(run, error));
            }
            for (int index = 0; index < topic().partitionCount(); index++) {
                if (followsGrowth && !positions.containsKey(index)) {
                    pins.remove(index);
                    continue;
                }
                var partition = new TopicPartition(topic().name(), index);
                run.whenDone(subscriber.seek(partition, startOf(index)), _ -> {}, error -> onFailure(run, error));
            }
        });
    }

    /** Once a lost position has stopped a partition, it reads that again from the start. */
    private void onFailure(AppProcess run, ClientException error) {
        if (error.position().isEmpty()) {
            run.onUnexpected(error);
            return;
        }
        Position position = error.position().orElseThrow();
        int index = position.topicPartition().partition();
        audit.onPositionInDoubt(topic().partitionId(index), error);
        if (error.failure() != Failure.UNCONFIRMED && run.equals(process)) {
            positions.remove(index);
            restart();
        }
    }

    private Start startOf(int index) {
        Position saved = positions.get(index);
        if (saved == null || context.dice().nextBoolean()) {
            pins.remove(index);
            return Start.offset(nextOffset(index));
        }
        pins.put(index, saved.batch());
        return Position.decode(saved.encode());
    }

    public long nextOffset(int index) {
        Position position = positions.get(index);
        return position == null ? 0 : position.nextOffset();
    }

    public List<Message> received() {
        return Collections.unmodifiableList(received);
    }

    public List<String> texts() {
        return received.stream()
                .map(message -> AppAudit.textOf(message.plainRecord()))
                .toList();
    }

    @Override
    public void restart() {
        context.world().record(Accident.APP_RESTART, process);
        process.kill();
        process = new AppProcess(context, identity, options);
        subscribe();
    }

    @Override
    public AppProcess process() {
        return process;
    }

    @Override
    public Optional<String> unfinished() {
        for (int index = 0; index < topic().partitionCount(); index++) {
            int partition = topic().partitionId(index);
            ChainHead pinned = pins.get(index);
            if (pinned != null && context.messageRecord().isLost(pinned.hash())) {
                return Optional.of(process + " is not told that it has read a lost batch of partition " + partition);
            }
            if (nextOffset(index) < audit.endOffset(partition)) {
                return Optional.of(process + " waits at offset " + nextOffset(index) + " of partition " + partition);
            }
        }
        return Optional.empty();
    }
}
