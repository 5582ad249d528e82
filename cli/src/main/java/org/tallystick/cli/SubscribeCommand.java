package org.tallystick.cli;

import java.io.BufferedOutputStream;
import java.io.Console;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.Subscriber;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.Start;
import org.tallystick.client.model.TopicPartition;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "subscribe", description = "Print each verified message on a line.")
final class SubscribeCommand implements Callable<Integer> {
    @Parameters(paramLabel = "TOPIC")
    private String topicName = "";

    @Option(names = "--from-beginning", description = "Start at the first message. Default: only new ones.")
    private boolean fromBeginning;

    @Option(names = "--partition", paramLabel = "P", description = "Read only this partition.")
    private @Nullable Integer partition;

    @Option(names = "--offset", paramLabel = "N", description = "Start at this offset in each partition read.")
    private @Nullable Long offset;

    @Option(names = "--max", paramLabel = "N", description = "Exit after this many messages.")
    private long max = Long.MAX_VALUE;

    @Option(
            names = "--idle",
            paramLabel = "SECONDS",
            converter = Seconds.class,
            description = "Exit once no message has come for this long. It is a failure if --max was not reached.")
    private @Nullable Duration idle;

    @Option(
            names = "--json",
            description = "Print each message as a JSON object, with its offset, publisher and chain hash. Without"
                    + " this, only the value is printed, with any line feed in it as \\n.")
    private boolean json;

    @Mixin
    private ProfileOptions profile = new ProfileOptions();

    @Override
    public Integer call() {
        Start start = start();
        try (TallyClient client = profile.connect();
                Subscriber subscriber = client.newSubscriber()) {
            Topics.find(client, topicName, partition);
            if (partition == null) {
                subscriber.subscribe(topicName, start).join();
            } else {
                subscriber.seek(new TopicPartition(topicName, partition), start).join();
            }
            if (start == Start.Landmark.END) {
                System.err.println("Waiting for new messages in " + topicName + ".");
            }
            print(subscriber);
            return 0;
        } catch (IOException e) {
            // As in `tally subscribe | head`, the reader has seen all that it wants.
            if ("Broken pipe".equals(e.getMessage())) {
                return 0;
            }
            throw new CommandException("The output could not be written: " + CommandException.describe(e));
        }
    }

    private Start start() {
        if (max < 0 || (offset != null && offset >>> 61 != 0)) {
            throw new CommandException("--max and --offset count from 0.");
        }
        if (offset != null && fromBeginning) {
            throw new CommandException("Give either --from-beginning or --offset, not both.");
        }
        if (offset != null) {
            return Start.offset(offset);
        }
        return fromBeginning ? Start.beginning() : Start.end();
    }

    private void print(Subscriber subscriber) throws IOException {
        // System.out would swallow write errors.
        OutputStream out = new BufferedOutputStream(new FileOutputStream(FileDescriptor.out), 64 * 1024);
        boolean isTerminal = Stream.ofNullable(System.console()).anyMatch(Console::isTerminal);
        long printed = 0;
        while (printed < max) {
            List<Message> messages = subscriber.poll(idle == null ? Duration.ofMinutes(1) : idle);
            if (messages.isEmpty() && idle != null) {
                if (max == Long.MAX_VALUE) {
                    return;
                }
                throw new CommandException("Only " + printed + " of " + Text.count(max, "message") + " came.");
            }
            for (Message message : messages.subList(0, (int) Math.min(messages.size(), max - printed))) {
                out.write(json ? MessageLines.json(message) : MessageLines.plain(message, isTerminal));
                out.write('\n');
                printed++;
            }
            out.flush();
        }
    }
}
