package org.tallystick.cli;

import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.GroupSubscriber;
import org.tallystick.client.SavedPositions;
import org.tallystick.client.Subscriber;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Gap;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.Position;
import org.tallystick.client.model.PositionWarning;
import org.tallystick.client.model.Start;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.governance.Topic;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "subscribe", description = "Print each verified message on a line.")
final class SubscribeCommand implements Callable<Integer> {
    /** The name is stored with a length of 16 bits, at up to three bytes a character. */
    private static final int MAX_GROUP_CHARACTERS = 10_000;

    @Parameters(paramLabel = "TOPIC")
    private String topicName = "";

    @Option(
            names = "--from-beginning",
            description = "Start at the first message that is still kept. Default: only new ones.")
    private boolean fromBeginning;

    @Option(names = "--partition", paramLabel = "P", description = "Read only this partition.")
    private @Nullable Integer partition;

    @Option(names = "--offset", paramLabel = "N", description = "Start at this offset in each partition read.")
    private @Nullable Long offset;

    @Option(
            names = "--since",
            paramLabel = "TIME",
            converter = TimeConverter.class,
            description = "Start at this certified time, such as 2027-01-31T09:00:00Z, or this long ago, such as 15m.")
    private TimeConverter.@Nullable Moment since;

    // Off by default, because expired messages cannot be had again, and what follows them still can. Turn it on in a
    // script that must not go on past a missed message. See journal/bugs/subscribe-exits-0-after-a-gap.md.
    @Option(
            names = "--fail-on-gap",
            description = "Stop at once if messages expired before they were read. Default: say so on stderr, go on,"
                    + " and exit 1 at the end.")
    private boolean failOnGap;

    // Turn it on to pass a record that its publisher has spoilt. It is off by default, because a group that has gone
    // past a message does not get it again once the missing key is there. See journal/encrypted-topics.md.
    @Option(
            names = "--skip-unreadable",
            description =
                    "If a message of an encrypted topic cannot be opened, say so on stderr, go on, and exit 1 at the end. Default: stop there.")
    private boolean skipsUnreadable;

    private final StartingGaps startingGaps = new StartingGaps();
    private final Printing printing = new Printing();

    private final Set<TopicPartition> warnedOf = ConcurrentHashMap.newKeySet();

    private @Nullable Gap firstMissed;
    private volatile @Nullable PositionWarning doubt;
    private long unreadable;

    @Option(names = "--max", paramLabel = "N", description = "Exit after this many messages.")
    private long max = Long.MAX_VALUE;

    @Option(
            names = "--idle",
            paramLabel = "SECONDS",
            description = "Exit once no message has come for this long. It is a failure if --max was not reached.")
    private @Nullable Duration idle;

    @Option(
            names = "--json",
            description = "Print each message as a JSON object, with its offset, publisher and chain hash. Without"
                    + " this, only the value is printed, with any line feed in it as \\n.")
    private boolean json;

    // It costs a check of a signature for each request, which would slow every reader of a backlog. So it is off by
    // default.
    // Turn it on for messages that you act on and may have to prove. See journal/bugs/bug-kc-10.md.
    @Option(
            names = "--check-signatures",
            description = "With --json, add `signed`, which is false if the message has no valid receipt, so that its"
                    + " publisher could disown it.")
    private boolean checksSignatures;

    @Option(names = "--raw", description = "Write each value byte for byte, with nothing between them.")
    private boolean isRaw;

    private boolean hasWarnedOfLineFeeds;

    @Option(
            names = "--group",
            paramLabel = "NAME",
            description =
                    "Go on from where this group left off, and save in the exchange what has been printed. It shares that with the Kafka consumer group of this name. One reader at a time, unless all pass --share.")
    private @Nullable String group;

    // It lets several processes divide a topic. It is off by default, because a lone reader takes over from a dead one
    // at once, and
    // these wait 10 s for it. Turn it on where one process cannot keep up. See journal/groups-without-a-coordinator.md.
    @Option(
            names = "--share",
            description = "Divide the topic's partitions among the group's readers that run at the same time.")
    private boolean shares;

    @Mixin
    private ProfileOptions profile = new ProfileOptions();

    @Override
    public Integer call() {
        checkOptions();
        try (TallyClient client = profile.connect();
                MessageFeed feed = open(client)) {
            if (!fromBeginning && offset == null && since == null) {
                System.err.println("Waiting for new messages in " + topicName + ".");
            }
            print(client, feed);
        } catch (IOException e) {
            if (!SafeOutput.isReaderGone(e)) {
                throw new CommandException("The output could not be written: " + CommandException.describe(e));
            }
        }
        if (unreadable > 0) {
            throw new CommandException(
                    "The output is not complete: " + SafeText.count(unreadable, "message") + " could not be opened.");
        }
        if (doubt != null) {
            throw new CommandException("The output may not be complete. " + doubt);
        }
        if (firstMissed != null) {
            throw new CommandException("The output is not complete: messages expired before they were read, first in "
                    + firstMissed.topicPartition() + ". Read more often, or have the topic keep its messages longer.");
        }
        return 0;
    }

    /** If it fails, closing the client is enough. */
    private MessageFeed open(TallyClient client) {
        Topic topic = TopicArguments.find(client, topicName, partition);
        Start start = start(client, topic);
        if (fromBeginning && !hasGroupBegun(client)) {
            for (int index = 0; index < topic.partitionCount(); index++) {
                var name = new TopicPartition(topicName, index);
                if (partition == null || partition == index) {
                    startingGaps.expect(name, offsetOf(client, name, true));
                }
            }
        }
        if (group != null && shares) {
            GroupSubscriber member = client.joinGroup(group, topicName, start, this::onWarning);
            member.whenStarted().join();
            return new MessageFeed.Share(member, printing);
        }
        Subscriber subscriber = client.newSubscriber();
        SavedPositions saved = group == null ? null : client.savedPositions(group, this::onWarning);
        if (saved != null) {
            resume(saved, subscriber, topic, start);
        } else if (partition == null) {
            subscriber.subscribe(topicName, start).join();
        } else {
            subscriber.seek(new TopicPartition(topicName, partition), start).join();
        }
        return new MessageFeed.Whole(subscriber, saved, printing);
    }

    private boolean hasGroupBegun(TallyClient client) {
        if (group == null) {
            return false;
        }
        try (SavedPositions saved = client.savedPositions(group)) {
            return saved.load().join().byPartition().keySet().stream()
                    .anyMatch(name -> name.topic().equals(topicName));
        }
    }

    private void checkOptions() {
        if (max < 0 || (offset != null && offset >>> 61 != 0)) {
            throw new CommandException("--max and --offset count from 0.");
        }
        if (Collections.frequency(List.of(fromBeginning, offset != null, since != null), true) > 1) {
            throw new CommandException("Give only one of --from-beginning, --offset and --since.");
        }
        if (isRaw && json) {
            throw new CommandException("Give only one of --raw and --json.");
        }
        if (checksSignatures && !json) {
            throw new CommandException("--check-signatures adds a field to each JSON object. Give --json too.");
        }
        if (shares && group == null) {
            throw new CommandException("--share divides a topic among a group's readers. Name the group with --group.");
        }
        if (group != null && partition != null) {
            throw new CommandException("A group reads every partition. Leave out --group or --partition.");
        }
        if (group != null && group.length() > MAX_GROUP_CHARACTERS) {
            throw new CommandException("A group's name may have at most " + MAX_GROUP_CHARACTERS + " characters.");
        }
    }

    private Start start(TallyClient client, Topic topic) {
        if (since != null) {
            return Start.time(since.dateMillis(client, topic.groupOf(partition == null ? 0 : partition)));
        }
        if (offset != null) {
            return Start.offset(offset);
        }
        return fromBeginning ? Start.beginning() : Start.end();
    }

    private void print(TallyClient client, MessageFeed feed) throws IOException {
        // System.out would swallow write errors.
        OutputStream out = new BufferedOutputStream(new FileOutputStream(FileDescriptor.out), 64 * 1024);
        boolean isTerminal = Terminal.showsOutput();
        long printed = 0;
        var idleWait = new IdleWait<Message>(
                topicName, profile.timeout(), wait -> poll(feed, wait), feed::wasHeldUp, System::nanoTime);
        while (printed < max) {
            List<Message> messages = idle == null ? poll(feed, Duration.ofMinutes(1)) : idleWait.next(idle);
            if (messages.isEmpty() && idle != null) {
                if (max == Long.MAX_VALUE) {
                    return;
                }
                throw new CommandException("Only " + printed + " of " + SafeText.count(max, "message") + " came.");
            }
            List<Message> taken = messages.subList(0, (int) Math.min(messages.size(), max - printed));
            printing.begin();
            try {
                var written = new ArrayList<Position>();
                for (Iterator<Message> next = taken.iterator(); next.hasNext() && !printing.isEnded(); printed++) {
                    Message message = next.next();
                    startingGaps.onMessageOf(message.topicPartition(), other -> offsetOf(client, other, false));
                    write(message, out, isTerminal);
                    written.add(message.positionAfter());
                }
                out.flush();
                if (!written.isEmpty()) {
                    feed.save(written);
                }
            } finally {
                printing.finish();
            }
        }
    }

    /** Of the partition's end, or of its first message that is kept. It is 0 if no quorum answers. */
    private static CompletableFuture<Long> offsetOf(TallyClient client, TopicPartition name, boolean isEnd) {
        return client.spanOfOffsets(name)
                .handle((span, error) -> error == null ? (isEnd ? span.end() : span.start()).nextOffset() : 0);
    }

    private void resume(SavedPositions saved, Subscriber subscriber, Topic topic, Start start) {
        saved.resume(subscriber, topic, start).join();
        PositionWarning revoked = doubt;
        if (revoked != null) {
            // The save makes them this key's own, so that they are reported once.
            var positions = new HashMap<>(saved.load().join().byPartition());
            positions.keySet().retainAll(Set.copyOf(revoked.partitions()));
            saved.save(positions).join();
        }
    }

    private void onWarning(PositionWarning warning) {
        if (warning.reason() == PositionWarning.Reason.REVOKED_KEY) {
            doubt = warning;
        }
        System.err.println("Warning: " + warning);
        warnedOf.addAll(warning.partitions());
    }

    private void write(Message message, OutputStream out, boolean isTerminal) throws IOException {
        byte[] value = Objects.requireNonNullElse(message.value(), new byte[0]);
        if (isRaw) {
            out.write(value);
            return;
        }
        byte[] line = json
                ? MessageLines.json(message, checksSignatures, isTerminal)
                : MessageLines.plain(message, isTerminal);
        if (!json && !isTerminal && line.length != value.length && !hasWarnedOfLineFeeds) {
            hasWarnedOfLineFeeds = true;
            System.err.println(
                    "Line feeds within messages are written as \\n. For the exact bytes, pass --raw or --json.");
        }
        out.write(line);
        out.write('\n');
    }

    private List<Message> poll(MessageFeed feed, Duration wait) {
        while (true) {
            try {
                return feed.poll(wait);
            } catch (ClientException e) {
                if (e.unreadable().isPresent()) {
                    stepPast(e, feed);
                    continue;
                }
                Gap gap = e.gap().orElseThrow(() -> e);
                if (failOnGap) {
                    throw new CommandException("A certified checkpoint proves that " + gap.topicPartition()
                            + " now starts at offset " + gap.toOffset() + ". The messages before it have expired.");
                }
                System.err.println("Gap: " + gap);
                // Whoever asks for the first message that is still kept has not missed those before it.
                // But where a position has expired, so may messages that the group never read.

                boolean isBeforeTheStart = startingGaps.includes(gap.topicPartition(), gap.toOffset())
                        && !warnedOf.contains(gap.topicPartition());
                if (firstMissed == null && !isBeforeTheStart) {
                    firstMissed = gap;
                }
                feed.save(List.of(gap.resumeAt()));
            }
        }
    }

    private void stepPast(ClientException error, MessageFeed feed) {
        if (!skipsUnreadable) {
            throw new CommandException(error.getMessage() + " To go on past it, pass --skip-unreadable.");
        }
        System.err.println(error.getMessage());
        unreadable++;
        feed.save(List.of(error.unreadable().orElseThrow().positionAfter()));
    }
}
