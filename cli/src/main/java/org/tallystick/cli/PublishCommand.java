package org.tallystick.cli;

import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.Publisher;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.Compression;
import org.tallystick.client.model.Content;
import org.tallystick.client.model.Header;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Receipt;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.roster.Names;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "publish", description = "Publish each line of stdin, and exit 0 once all are acknowledged.")
final class PublishCommand implements Callable<Integer> {
    private static final int MAX_UNREPORTED_LINES = 65_536;

    @Parameters(paramLabel = "TOPIC")
    private String topicName = "";

    @Option(
            names = "--partition",
            paramLabel = "P",
            description = "Default: chosen by the key, or spread if there is none. Order is kept within a partition.")
    private @Nullable Integer partition;

    @Option(names = "--key", paramLabel = "TEXT", description = "The key of every message.")
    private @Nullable String key;

    @Option(names = "--header", paramLabel = "NAME=VALUE", description = "A header for every message. May be repeated.")
    private List<String> headers = new ArrayList<>();

    @Option(
            names = "--receipts",
            paramLabel = "DIR",
            description = "Save each message's receipt as DIR/TOPIC-PARTITION-OFFSET.receipt. None is ever replaced.")
    private @Nullable Path receipts;

    @Mixin
    private ReceiptSize receiptSize = new ReceiptSize();

    @Option(names = "--whole", description = "Publish all of stdin as one message, byte for byte.")
    private boolean isWhole;

    // Off by default, because splitting binary input at line feeds could destroy it. Turn it on to publish lines in
    // another encoding, or with control characters. The gain was not measured, and no journal entry covers this switch.
    @Option(
            names = "--any-lines",
            description =
                    "Split stdin at line feeds even if it is not UTF-8 text. Every other byte is kept, also a byte order mark and carriage returns.")
    private boolean splitsAnything;

    // Off by default, because it costs CPU at both ends and saves nothing on small or encrypted messages. Turn it on to
    // save network and disk with large text. The gain was not measured, and no journal entry covers this switch.
    @Option(names = "--compression", paramLabel = "KIND", description = "none (the default), lz4 or zstd.")
    private Compression compression = Compression.NONE;

    // Off by default, because a named ID keeps its part of the member's budget until it is retired. Turn it on if runs
    // must share one sequence of numbers, and a new one must fence the old. The gain was not measured. See
    // journal/publisher-ids-that-end.md.
    @Option(
            names = "--instance",
            paramLabel = "N",
            description = "Publish under this named ID of the app, going on from its sequence numbers and fencing any"
                    + " other process that uses it. Partitions remember it until it is retired. Default: a random ID"
                    + " that expires, so that runs never disturb each other and leave nothing behind.")
    private @Nullable Long instance;

    @Mixin
    private ProfileOptions profile = new ProfileOptions();

    /** One entry for each line, in order, and then an empty one. */
    private final BlockingQueue<Optional<CompletableFuture<Receipt>>> outcomes =
            new ArrayBlockingQueue<>(MAX_UNREPORTED_LINES);

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (instance != null && (instance < 0 || instance >= PublisherId.INSTANCES)) {
            throw new CommandException("An instance is a number from 0 to 2^62 - 1.");
        }
        if (!headers.stream().allMatch(header -> header.contains("="))) {
            throw new CommandException("Nothing was published: write each header as NAME=VALUE.");
        }
        Input input = openInput();
        ReceiptFolder folder = receipts == null ? null : new ReceiptFolder(receipts, topicName);
        try (TallyClient client = profile.connect()) {
            if (partition == null) {
                Names.require(topicName);
                client.prepareToPublish(topicName).join();
            } else {
                TopicArguments.find(client, topicName, partition);
            }
            PublisherOptions ids =
                    instance == null ? PublisherOptions.DEFAULT : PublisherOptions.DEFAULT.withInstance(instance);
            Publisher publisher =
                    client.newPublisher(ids.withCompression(compression).withDeliveryTimeout(profile.timeout()));
            publisher.timeOutInTurn();
            // On a thread of its own, so that a failure is reported even while stdin is silent.
            Thread.ofPlatform().daemon().name("stdin").start(() -> sendLines(publisher, input));
            long acknowledged = awaitOutcomes(folder);
            System.out.println("Published " + SafeText.count(acknowledged, "message") + " to " + topicName + ".");
            return 0;
        }
    }

    /** The values of the messages, and then null. */
    private interface Input {
        byte @Nullable [] next() throws IOException;
    }

    private Input openInput() throws IOException {
        if (isWhole && splitsAnything) {
            throw new CommandException("Give only one of --whole and --any-lines.");
        }
        if (!isWhole) {
            LineSplitter lines = splitsAnything
                    ? LineSplitter.ofBytes(System.in, Content.MAX_VALUE_BYTES)
                    : LineSplitter.ofText(
                            TextInput.checkedInAdvance(new FileInputStream(FileDescriptor.in)),
                            Content.MAX_VALUE_BYTES);
            return lines::next;
        }
        byte[] value = System.in.readNBytes(Content.MAX_VALUE_BYTES + 1);
        if (value.length > Content.MAX_VALUE_BYTES) {
            throw new CommandException("The input is too large, and nothing was published: a message may have at most "
                    + SafeText.count(Content.MAX_VALUE_BYTES, "byte") + ". Publish a reference to it.");
        }
        return new ArrayDeque<>(List.of(value))::poll;
    }

    private void sendLines(Publisher publisher, Input lines) {
        try {
            try {
                for (byte[] line = lines.next(); line != null; line = lines.next()) {
                    outcomes.put(Optional.of(publisher.send(messageOf(line))));
                }
                outcomes.put(Optional.empty());
            } catch (IOException | RuntimeException e) {
                outcomes.put(Optional.of(CompletableFuture.failedFuture(e)));
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private OutgoingMessage messageOf(byte[] line) {
        OutgoingMessage message = OutgoingMessage.of(topicName, line);
        if (partition != null) {
            message = message.withPartition(partition);
        }
        if (key != null) {
            message = message.withKey(key.getBytes(StandardCharsets.UTF_8));
        }
        for (String header : headers) {
            int equals = header.indexOf('=');
            message = message.withHeader(Header.of(header.substring(0, equals), header.substring(equals + 1)));
        }
        return message;
    }

    private long awaitOutcomes(@Nullable ReceiptFolder folder) throws InterruptedException {
        long acknowledged = 0;
        try (folder) {
            for (var next = outcomes.take(); next.isPresent(); next = outcomes.take()) {
                Receipt receipt = next.get().join();
                acknowledged++;
                if (folder != null) {
                    folder.save(receiptSize.applyTo(receipt));
                    // Stdin may now be silent for days.
                    if (outcomes.isEmpty()) {
                        folder.sync();
                    }
                }
            }
        } catch (CompletionException e) {
            Throwable cause = Tally.unwrap(e);
            // A fault of the input names its own line, which may lie beyond others that were not sent.
            String line =
                    cause instanceof CommandException ? "" : "Line " + (acknowledged + 1) + " was not acknowledged. ";
            throw new CommandException(line + cause.getMessage() + "\n" + progress(acknowledged));
        } catch (IOException e) {
            throw new CommandException("The receipts up to line " + acknowledged + " could not all be saved: "
                    + CommandException.describe(e) + "\n" + progress(acknowledged));
        }
        return acknowledged;
    }

    private String progress(long acknowledged) {
        boolean sentMore = outcomes.stream().anyMatch(Optional::isPresent);
        return SafeText.count(acknowledged, "line") + " had been acknowledged."
                + (sentMore ? " Later lines may be in the log too: read the topic before sending them again." : "");
    }
}
