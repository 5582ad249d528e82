package org.tallystick.bench.backlog;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.tallystick.bench.machine.ProcessUsage;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.MessageHandler;
import org.tallystick.client.model.Start;
import org.tallystick.config.ClientProfile;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.roster.Address;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.roster.NodeEntry;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.node.local.ExchangeFolder;

/** One subscriber with the library's defaults, which reads the whole backlog from member 0. */
public final class BacklogReader implements MessageHandler {
    private static final long PATIENCE_SECONDS = 60;

    /** @param mbPerSecond of payload */
    public record Pass(double seconds, double mbPerSecond, double cpuSeconds, double peakRssMb) {}

    private final long messages;
    private final AtomicLong received = new AtomicLong();
    private final CompletableFuture<Long> finishedNanos = new CompletableFuture<>();

    private BacklogReader(long messages) {
        this.messages = messages;
    }

    /** @param port where member 0 is reached */
    public static Pass read(Path folder, long messages, int port) throws IOException, InterruptedException {
        var reader = new BacklogReader(messages);
        try (TallyClient client = TallyClient.connect(
                through(port, ExchangeFolder.open(folder).issue(0, "returning")),
                ClientOptions.DEFAULT.withOnlyMember(0))) {
            client.topic(BacklogWriter.TOPIC).join();
            double cpuBefore = usage().cpuSeconds();
            long began = System.nanoTime();
            client.newSubscriber(reader).subscribe(BacklogWriter.TOPIC, Start.beginning());
            double seconds = (reader.await() - began) / 1e9;
            return new Pass(
                    seconds,
                    messages * BacklogWriter.MESSAGE_BYTES / seconds / Limits.MIB,
                    usage().cpuSeconds() - cpuBefore,
                    usage().peakRssMb());
        }
    }

    private static ClientProfile through(int port, ClientProfile profile) {
        Roster roster = profile.roster();
        var nodes = new ArrayList<>(roster.group(0).nodes());
        NodeEntry node = nodes.getFirst();
        nodes.set(
                0,
                new NodeEntry(
                        node.keys(),
                        node.peerAddress(),
                        new Address(node.clientAddress().host(), port)));
        return profile.withRoster(
                new Roster(roster.exchange(), roster.name(), roster.members(), List.of(new Group(nodes))));
    }

    private static ProcessUsage usage() {
        return ProcessUsage.of(ProcessHandle.current().pid()).orElseThrow();
    }

    private long await() throws IOException, InterruptedException {
        for (long before = -1; received.get() > before; ) {
            before = received.get();
            try {
                return finishedNanos.get(PATIENCE_SECONDS, TimeUnit.SECONDS);
            } catch (TimeoutException stillReading) {
                System.err.printf("%,d of %,d messages%n", received.get(), messages);
            } catch (ExecutionException e) {
                throw new IOException("The subscriber failed: " + e.getCause(), e);
            }
        }
        throw new IOException("The subscriber stalled after %,d of %,d messages.".formatted(received.get(), messages));
    }

    @Override
    public void onMessage(Message message) {
        byte[] value = message.value();
        if (value == null || value.length != BacklogWriter.MESSAGE_BYTES) {
            finishedNanos.completeExceptionally(new IllegalStateException(message + " is not what was written"));
        } else if (received.incrementAndGet() == messages) {
            finishedNanos.complete(System.nanoTime());
        }
    }

    @Override
    public void onError(ClientException error) {
        finishedNanos.completeExceptionally(error);
    }
}
