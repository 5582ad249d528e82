package org.tallystick.simulator.app;

import java.util.List;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Gap;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.MessageHandler;
import org.tallystick.client.model.Start;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.simulator.invariant.AppAudit;
import org.tallystick.simulator.machine.GroupContext;
import org.tallystick.simulator.world.SimulatedMembers;
import org.tallystick.simulator.world.World;

/** Reads one partition for a moment, from a time or a landmark instead of an offset. */
public final class SeekingApp implements MessageHandler {
    private static final long UNKNOWN = -1;

    private final GroupContext context;
    private final AppAudit audit;
    private final AppProcess process;
    private final int partition;
    private final Start start;
    private long nextOffset = UNKNOWN;

    private SeekingApp(GroupContext context, SimulatedMembers.App identity, int partition, Start start) {
        this.context = context;
        this.audit = context.checker().apps();
        this.partition = partition;
        this.start = start;
        process = new AppProcess(context, identity, ClientOptions.DEFAULT);
    }

    public static void browse(GroupContext context, SimulatedMembers.App identity, Topic topic, int index) {
        Start time =
                Start.time(context.world().trueDateMillis() - context.dice().nextLong(-1_000, 10_000));
        Start start =
                context.dice().oneOf(List.of(time, time, Start.earliest(), Start.latestCheckpoint(), Start.end()));
        var seekingApp = new SeekingApp(context, identity, topic.partitionId(index), start);
        AppProcess process = seekingApp.process;
        context.world().trace(process, () -> "starts at " + start);
        process.use(client -> process.whenDone(
                client.newSubscriber(seekingApp).seek(new TopicPartition(topic.name(), index), start),
                _ -> {},
                process::onUnexpected));
        context.world().after(5 * World.SECOND, process::kill);
    }

    @Override
    public void onMessage(Message message) {
        context.world().after(0, () -> {
            if (nextOffset == UNKNOWN) {
                nextOffset = message.offset();
                audit.onStarted(partition, start, nextOffset);
            }
            audit.onDelivered(partition, nextOffset++, message);
        });
    }

    @Override
    public void onGap(Gap gap) {
        context.world().after(0, () -> {
            audit.onGap(partition, nextOffset == UNKNOWN ? gap.fromOffset() : nextOffset, gap);
            nextOffset = nextOffset == UNKNOWN ? UNKNOWN : gap.toOffset();
        });
    }

    @Override
    public void onError(ClientException error) {
        context.world().after(0, () -> {
            if (error.position().isPresent()) {
                audit.onPositionInDoubt(partition, error);
            } else {
                process.onUnexpected(error);
            }
        });
    }
}
