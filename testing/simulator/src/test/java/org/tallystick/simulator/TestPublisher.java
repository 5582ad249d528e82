package org.tallystick.simulator;

import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.publish.PublisherEngine;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Receipt;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.simulator.app.AppProcess;
import org.tallystick.simulator.invariant.AppAudit;
import org.tallystick.simulator.world.SimulatedMembers;

/** One process with one publisher, whose options the story chooses. It keeps each message's outcome, by its text. */
final class TestPublisher {
    final Map<String, Receipt> receipts = new LinkedHashMap<>();
    final Map<String, ClientException> failures = new LinkedHashMap<>();
    final AppProcess process;

    private final SimulatedExchange exchange;
    private final PublisherOptions options;
    private @Nullable PublisherEngine engine;
    private int waiting;

    TestPublisher(SimulatedExchange exchange, SimulatedMembers.App app, PublisherOptions options) {
        this(exchange, new AppProcess(exchange.context(), app, ClientOptions.DEFAULT), options);
    }

    TestPublisher(SimulatedExchange exchange, AppProcess process, PublisherOptions options) {
        this.exchange = exchange;
        this.options = options;
        this.process = process;
    }

    TestPublisher send(Topic topic, int index, String text) {
        return send(topic, index, text, null);
    }

    TestPublisher send(Topic topic, int index, String text, @Nullable Long sequence) {
        AppAudit audit = exchange.context().checker().apps();
        OutgoingMessage message = OutgoingMessage.of(topic.name(), new byte[10])
                .withKey(text.getBytes(StandardCharsets.UTF_8))
                .withPartition(index);
        waiting++;
        process.use(client -> {
            PublisherEngine publisher = engine != null ? engine : client.newPublisher(options);
            engine = publisher;
            audit.onSent(publisher.id(), text);
            process.whenDone(
                    publisher.send(sequence == null ? message : message.withSequence(sequence)),
                    receipt -> {
                        audit.onAcknowledged(text, topic.partitionId(index), receipt);
                        receipts.put(text, receipt);
                        waiting--;
                    },
                    failure -> {
                        if (failure.failure() == Failure.ID_EXPIRED) {
                            audit.onDisowned(text);
                        } else if (failure.failure() == Failure.RECEIPT_EXPIRED && sequence == null) {
                            audit.onExpired(text, topic.partitionId(index));
                        }
                        failures.put(text, failure);
                        waiting--;
                    });
        });
        return this;
    }

    boolean isDone() {
        return waiting == 0;
    }

    TestPublisher await() {
        exchange.runUntil(this::isDone);
        return this;
    }
}
