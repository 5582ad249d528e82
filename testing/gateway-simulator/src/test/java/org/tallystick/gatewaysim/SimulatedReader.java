package org.tallystick.gatewaysim;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.SavedPositions;
import org.tallystick.client.Subscriber;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.Position;
import org.tallystick.client.model.Start;
import org.tallystick.gateway.wire.KafkaErrors;
import org.tallystick.simulator.world.World;

/** One run of a lone reader. It shares the fate of a gateway's process, and ends when it is fenced or cannot resume. */
final class SimulatedReader {
    static final String GROUP = "clearing";

    private final World world;
    private final ReaderAudit audit;
    private final SimulatedGateway process;
    private final TallyClient client;
    private final SavedPositions saved;
    private final long beganAtMicros;
    private final Map<Integer, Position> reached = new TreeMap<>();
    private final Map<Integer, Position> confirmed = new HashMap<>();
    private ReaderAudit.@Nullable Takeover takeover;
    private boolean isSaving;
    private boolean hasEnded;

    /** Call it on the process's thread for clients. */
    SimulatedReader(SimulatedGateway process, ReaderAudit audit, Start otherwise) {
        this.world = process.world;
        this.audit = audit;
        this.process = process;
        this.client = process.connect(process.profile());
        this.saved = client.savedPositions(GROUP);
        this.beganAtMicros = world.nowMicros();
        world.trace(this, () -> "starts");
        Subscriber subscriber = client.newSubscriber(message -> world.after(0, () -> onMessage(message)));
        whenEnded(
                client.topic(GatewaySimulation.TOPIC).thenCompose(topic -> saved.resume(subscriber, topic, otherwise)),
                error -> {
                    if (error == null) {
                        takeover = audit.onResumed(beganAtMicros);
                    } else {
                        end();
                    }
                });
        world.repeat(world.dice().anyScale(20 * World.MILLISECOND, 2 * World.SECOND), this::isRunning, this::saveOne);
    }

    boolean isRunning() {
        return process.isAlive && !hasEnded;
    }

    boolean hasResumed() {
        return takeover != null;
    }

    private void onMessage(Message message) {
        if (reached.put(message.partition(), message.positionAfter()) == null) {
            audit.onFirstGiven(message.partition(), message.offset(), beganAtMicros);
        }
        audit.onGiven(message.partition(), message.offset());
    }

    private void saveOne() {
        ReaderAudit.Takeover own = takeover;
        List<Position> unsaved = reached.values().stream()
                .filter(at -> !confirmed.containsValue(at))
                .toList();
        if (own == null || isSaving || unsaved.isEmpty()) {
            return;
        }
        isSaving = true;
        Position position = world.dice().oneOf(unsaved);
        int partition = position.topicPartition().partition();
        ReaderAudit.Write save = audit.beforeSaving(partition, position.nextOffset());
        world.trace(this, () -> "saves " + position.nextOffset() + " in " + partition);
        process.clientThread.execute(() -> whenEnded(saved.save(List.of(position)), error -> {
            isSaving = false;
            if (error == null) {
                confirmed.put(partition, position);
                audit.onSaved(save, own);
            } else if (KafkaErrors.is(Failure.FENCED, error)) {
                end();
            }
        }));
    }

    /** The outcome is handled in an event of its own, where no future can swallow a failed check. */
    private void whenEnded(CompletableFuture<?> work, Consumer<@Nullable Throwable> onOutcome) {
        var _ = work.whenComplete((_, error) -> world.after(0, () -> {
            world.trace(this, () -> error == null ? "has succeeded" : "has failed: " + error);
            onOutcome.accept(error);
        }));
    }

    private void end() {
        hasEnded = true;
        process.clientThread.execute(client::close);
    }

    @Override
    public String toString() {
        return "reader-" + beganAtMicros / World.MILLISECOND;
    }
}
