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
import org.tallystick.simulator.machine.Stage;
import org.tallystick.simulator.world.Founders;
import org.tallystick.simulator.world.World;

/** Reads one partition for a moment, from a time or a landmark instead of an offset. */
public final class Browser implements MessageHandler {
    private static final long UNKNOWN = -1;

    private final Stage stage;
    private final AppAudit audit;
    private final AppProcess process;
    private final int partition;
    private final Start start;
    private long nextOffset = UNKNOWN;

    private Browser(Stage stage, Founders.App identity, int partition, Start start) {
        this.stage = stage;
        this.audit = stage.auditor().apps();
        this.partition = partition;
        this.start = start;
        process = new AppProcess(stage, identity, ClientOptions.DEFAULT);
    }

    public static void browse(Stage stage, Founders.App identity, Topic topic, int index) {
        Start time = Start.time(stage.world().trueDateMillis() - stage.dice().nextLong(-1_000, 10_000));
        Start start = stage.dice().oneOf(List.of(time, time, Start.earliest(), Start.latestCheckpoint(), Start.end()));
        var browser = new Browser(stage, identity, topic.partitionId(index), start);
        AppProcess process = browser.process;
        stage.world().trace(process, () -> "starts at " + start);
        process.use(client -> process.whenDone(
                client.newSubscriber(browser).seek(new TopicPartition(topic.name(), index), start),
                _ -> {},
                process::onUnexpected));
        stage.world().after(5 * World.SECOND, process::kill);
    }

    @Override
    public void onMessage(Message message) {
        stage.world().after(0, () -> {
            if (nextOffset == UNKNOWN) {
                nextOffset = message.offset();
                audit.onStarted(partition, start, nextOffset);
            }
            audit.onDelivered(partition, nextOffset++, message);
        });
    }

    @Override
    public void onGap(Gap gap) {
        stage.world().after(0, () -> {
            audit.onGap(partition, nextOffset == UNKNOWN ? gap.fromOffset() : nextOffset, gap);
            nextOffset = nextOffset == UNKNOWN ? UNKNOWN : gap.toOffset();
        });
    }

    @Override
    public void onError(ClientException error) {
        stage.world().after(0, () -> process.onUnexpected(error));
    }
}
