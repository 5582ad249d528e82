package org.tallystick.cli;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.governance.AppSet;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.log.Retention;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The options that describe a topic to be created. */
final class TopicOptions {
    @Parameters(
            paramLabel = "NAME",
            description = "Letters, digits, '.', '_' and '-'. A name that begins with MEMBER. is that member's alone.")
    private String name = "";

    @Option(names = "--partitions", paramLabel = "N", description = "Default: 1.")
    private int partitions = 1;

    @Option(
            names = "--retention",
            paramLabel = "AGE",
            converter = Units.Age.class,
            description = "How long messages are kept, such as 12h, or 'unlimited'. Default: 30d.")
    private long millis = Retention.DEFAULT.millis();

    // Off by default. It bounds a partition's room on the disks. It is off because any publisher could then push
    // others' messages out before their time. Set it where room matters more than age, and the publishers are trusted.
    // The gain was not measured. See journal/shares-that-come-back.md.
    @Option(
            names = "--retention-bytes",
            paramLabel = "SIZE",
            converter = Units.Size.class,
            description = "Older messages go once a partition holds this much, such as 10GiB. Default: unlimited.")
    private long bytes = Retention.UNLIMITED;

    @Option(
            names = "--least-age",
            paramLabel = "AGE",
            converter = Units.Age.class,
            description = "The limit by size drops no younger message. It is needed if other members may publish.")
    private long leastMillis;

    // Off by default, because one run took 17.5 cores with it and 12.1 without. Turn it on where no sender may disown a
    // message, a gain that was not measured. See CreateTopic, and journal/tags-in-place-of-signatures.md.
    @Option(
            names = "--check-signatures",
            description = "Every member checks every signature, so that no sender can disown a message. Slower.")
    private boolean checksSignatures;

    // Off at 1, because each client needs a connection to each of the topic's groups. Raise it to carry more than one
    // group can. That gain was reckoned on paper, and not measured. See CreateTopic, and journal/many-groups.md.
    @Option(
            names = "--spread",
            paramLabel = "N",
            description = "Spread its partitions over up to N groups, if it is too busy for one. Default: 1.")
    private int spread = 1;

    @Option(
            names = "--groups",
            paramLabel = "N",
            split = ",",
            description = "The groups that take its partitions in turn. Default: the least busy ones.")
    private List<Integer> groups = new ArrayList<>();

    @Option(
            names = "--publishers",
            paramLabel = "LIST",
            description = "Who may publish. Default: the owner's apps. Adding to it later takes a quorum."
                    + AudienceConverter.HELP)
    private @Nullable AppSet publishers;

    @Option(
            names = "--readers",
            paramLabel = "LIST",
            description =
                    "Who may read. Default: the owner's apps. Adding to it later takes a quorum. Every member's node holds the messages all the same, and can read them without --encrypted.")
    private @Nullable AppSet readers;

    // It keeps the messages from the other members, so turn it on if they must not read them. It is off by default,
    // because a member that loses its authority key loses them too. See journal/encrypted-topics.md.
    @Option(
            names = "--encrypted",
            description =
                    "Only the owner and the readers' members can open its messages. The owner alone changes the readers.")
    private boolean isEncrypted;

    CreateTopic command() {
        if (spread != 1 && !groups.isEmpty()) {
            throw new CommandException("Give only one of --spread and --groups.");
        }
        var command = new CreateTopic(
                name,
                partitions,
                new Retention(millis, bytes, leastMillis),
                checksSignatures,
                spread,
                publishers,
                readers,
                false,
                isEncrypted);
        return groups.isEmpty() ? command : command.inGroups(groups);
    }
}
