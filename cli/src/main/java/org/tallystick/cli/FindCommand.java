package org.tallystick.cli;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.Content;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.config.ClientProfile;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Retention;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "find",
        description = {
            "Print the verified messages with a key, a header or a text, and save their receipts.",
            "It reads every partition, and exits 0 if it has found one and missed none. Only messages of one partition come in order."
        })
final class FindCommand implements Callable<Integer> {
    @Parameters(paramLabel = "TOPIC")
    private String topicName = "";

    @Mixin
    private MessageFilter filter = new MessageFilter();

    @Mixin
    private PeriodOptions period = new PeriodOptions();

    @Option(names = "--partition", paramLabel = "P", description = "Search only this partition.")
    private @Nullable Integer partition;

    @Option(names = "--max", paramLabel = "N", description = "Stop after this many matches.")
    private long max = Long.MAX_VALUE;

    @Option(names = "--json", description = "Print each as a JSON object, as `tally subscribe` does.")
    private boolean json;

    @Option(names = "--receipts", paramLabel = "DIR", description = "Save the receipt of each match in this folder.")
    private @Nullable Path receiptFolder;

    @Mixin
    private ReceiptSize size = new ReceiptSize();

    @Mixin
    private ProfileOptions profile = new ProfileOptions();

    /** System.out would spell out what a pipe must get byte for byte. */
    private final OutputStream out = new FileOutputStream(FileDescriptor.out);

    private final boolean isTerminal = Terminal.showsOutput();

    private long found;

    @Override
    public Integer call() throws IOException {
        Predicate<Content> isWanted = filter.toPredicate();
        if (max < 1) {
            throw new CommandException("--max counts from 1.");
        }
        ClientProfile reader = profile.read();
        try (TallyClient client = profile.connect(reader)) {
            Topic known = TopicArguments.findReadable(client, reader, topicName, partition);
            Optional<Topic> confirmed =
                    partition == null ? TopicArguments.confirmed(client, topicName) : Optional.of(known);
            Topic topic = confirmed.orElse(known);
            List<TopicPartition> partitions = IntStream.range(0, topic.partitionCount())
                    .filter(index -> partition == null || index == partition)
                    .mapToObj(index -> new TopicPartition(topicName, index))
                    .toList();
            PeriodOptions.Times times = period.at(client, topic);
            List<Retention> retentions =
                    times.sinceMillis() == null ? List.of() : ExpiredMessages.retentionsOf(topic, client, reader);
            var scan = new TopicScan(client, partitions, times, retentions);
            if (confirmed.isEmpty()) {
                scan.doubts().add("Too few members answered to be sure that the topic has no further partitions.");
            }
            try (ReceiptFolder receipts = receiptFolder == null ? null : new ReceiptFolder(receiptFolder, topicName);
                    var progress =
                            new ProgressBar("Searching", () -> (double) scan.scanned() / Math.max(1, scan.total()))) {
                scan.run(
                        number -> profile.connectAnother(reader, number),
                        profile.timeout(),
                        message -> !isWanted.test(message.content()) || take(message, client, receipts, progress));
            }
            System.err.println("Found " + found + " among " + SafeText.count(scan.scanned(), "message") + "."
                    + (found > 0 && receiptFolder != null ? " The receipts are in " + receiptFolder + "." : ""));
            if (found < max && !scan.doubts().isEmpty()) {
                throw new CommandException("There may be others. " + String.join(" ", scan.doubts()));
            }
            return found > 0 ? 0 : 1;
        }
    }

    /** Returns whether more are wanted. */
    private boolean take(Message message, TallyClient client, @Nullable ReceiptFolder receipts, ProgressBar progress) {
        Receipt receipt = receipts == null ? null : size.applyTo(receiptOf(message, client));
        byte[] line = json ? MessageLines.json(message, false, isTerminal) : MessageLines.plain(message, isTerminal);
        synchronized (this) {
            try {
                if (found < max) {
                    if (receipts != null && receipt != null) {
                        receipts.saveUnlessThere(receipt, client.roster());
                    }
                    progress.makeWayFor(() -> print(line));
                    found++;
                }
                return found < max;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private void print(byte[] line) {
        try {
            out.write(new ByteWriter(line.length + 1).raw(line).u8('\n').array());
        } catch (IOException e) {
            if (!SafeOutput.isReaderGone(e)) {
                throw new CommandException("The output could not be written: " + CommandException.describe(e));
            }
            max = found + 1;
        }
    }

    private static Receipt receiptOf(Message message, TallyClient client) {
        return client.receiptAt(message.topicPartition(), message.offset())
                .join()
                .filter(receipt -> receipt.chainHash().equals(message.chainHash()))
                .orElseThrow(() -> new CommandException("The search was stopped, because " + message
                        + " left the log before its receipt was fetched."));
    }
}
