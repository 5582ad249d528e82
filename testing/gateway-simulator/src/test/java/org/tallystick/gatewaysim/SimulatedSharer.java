package org.tallystick.gatewaysim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Future;
import org.tallystick.client.GroupSubscriber;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.Position;
import org.tallystick.client.model.Start;
import org.tallystick.simulator.world.World;

/** One subscriber of a shared group. It shares the fate of a gateway's process, and ends when a poll says that it is fenced. */
final class SimulatedSharer {
    private record Reached(Position position, long givenAtMicros) {}

    private final World world;
    private final ReaderAudit audit;
    private final SimulatedGateway process;
    private final List<SimulatedSharer> all;
    private final TallyClient client;
    private final GroupSubscriber share;
    private final Map<Integer, Reached> unsaved = new TreeMap<>();
    private boolean hasEnded;

    /** Call it on the process's thread for clients. */
    SimulatedSharer(SimulatedGateway process, ReaderAudit audit, List<SimulatedSharer> all) {
        this.world = process.world;
        this.audit = audit;
        this.process = process;
        this.all = all;
        this.client = process.connect(process.profile());
        this.share = client.joinGroup(SimulatedReader.GROUP, GatewaySimulation.TOPIC, Start.end());
        repeat(world.dice().anyScale(50 * World.MILLISECOND, 2 * World.SECOND), this::poll);
        repeat(world.dice().anyScale(200 * World.MILLISECOND, 4 * World.SECOND), this::save);
    }

    boolean isRunning() {
        return process.isAlive && !hasEnded;
    }

    boolean hasStarted() {
        return share.whenStarted().state() == Future.State.SUCCESS;
    }

    private void repeat(long everyMicros, Runnable step) {
        world.repeat(
                everyMicros,
                this::isRunning,
                () -> process.clientThread.execute(() -> {
                    if (isRunning()) {
                        step.run();
                    }
                }));
    }

    private void poll() {
        try {
            for (Message message : share.poll(Duration.ZERO)) {
                audit.onFirstGiven(message.partition(), message.offset(), world.nowMicros());
                audit.onGiven(message.partition(), message.offset());
                unsaved.put(message.partition(), new Reached(message.positionAfter(), world.nowMicros()));
            }
        } catch (ClientException e) {
            assertThat(e.failure()).as(e.getMessage()).isEqualTo(Failure.FENCED);
            leave();
        }
        assertThat(all.stream().filter(SimulatedSharer::isRunning).flatMap(one -> one.share.partitions().stream()))
                .as("two owners of a partition")
                .doesNotHaveDuplicates();
    }

    private void save() {
        unsaved.forEach((partition, reached) -> {
            ReaderAudit.Write save = audit.beforeSaving(partition, reached.position.nextOffset());
            var _ = share.save(List.of(reached.position))
                    .thenRun(() -> world.after(0, () -> audit.onSaved(save, reached.givenAtMicros)));
        });
        unsaved.clear();
    }

    void leave() {
        hasEnded = true;
        process.clientThread.execute(share::close);
        world.after(
                world.dice().anyScale(World.MILLISECOND, 10 * World.SECOND),
                () -> process.clientThread.execute(client::close));
    }
}
