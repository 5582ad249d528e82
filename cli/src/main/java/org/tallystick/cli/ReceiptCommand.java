package org.tallystick.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.LogSpan;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.config.SyncedFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "receipt", description = "Fetch the receipt of any message that is still kept.")
final class ReceiptCommand implements Callable<Integer> {
    @Parameters(paramLabel = "TOPIC")
    private String topic = "";

    @Option(names = "--partition", paramLabel = "P", description = "Default: 0.")
    private int partition;

    @Option(names = "--offset", paramLabel = "N", required = true)
    private long offset;

    @Option(names = "--out", paramLabel = "FILE", required = true)
    private Path out = Path.of("");

    @Mixin
    private ReceiptSize size = new ReceiptSize();

    @Mixin
    private ProfileOptions profile = new ProfileOptions();

    @Override
    public Integer call() throws IOException {
        try (TallyClient client = profile.connect()) {
            TopicArguments.find(client, topic, partition);
            var place = new TopicPartition(topic, partition);
            Receipt receipt = client.receiptAt(place, offset).join().orElseThrow(() -> {
                LogSpan span = client.span(place).join();
                return new CommandException(place + " does not hold offset " + offset + ". It starts at "
                        + span.start().nextOffset() + ", and its next message will get "
                        + span.end().nextOffset() + ".");
            });
            SyncedFiles.create(out, size.applyTo(receipt).encode());
            System.out.println("Wrote " + out + ". Check it with `tally verify`.");
            return 0;
        }
    }
}
