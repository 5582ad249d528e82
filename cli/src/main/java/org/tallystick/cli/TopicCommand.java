package org.tallystick.cli;

import java.util.stream.Collectors;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.TopicCreation;
import org.tallystick.client.model.TopicList;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Retention;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "topic", description = "Create and list topics.", synopsisSubcommandLabel = "COMMAND")
final class TopicCommand {
    @Command(description = "Create a topic. It succeeds if the topic already exists just as asked.")
    void create(
            @Parameters(paramLabel = "NAME", description = "Letters, digits, '.', '_' and '-'.") String name,
            @Option(names = "--partitions", paramLabel = "N", defaultValue = "1", description = "Default: 1.")
                    int partitions,
            @Option(
                            names = "--retention",
                            paramLabel = "AGE",
                            defaultValue = "30d",
                            converter = Units.Age.class,
                            description = "How long messages are kept, such as 12h, or 'unlimited'. Default: 30d.")
                    long millis,
            @Option(
                            names = "--retention-bytes",
                            paramLabel = "SIZE",
                            defaultValue = "unlimited",
                            converter = Units.Size.class,
                            description =
                                    "Older messages go once a partition holds this much, such as 10GiB. Default: unlimited.")
                    long bytes,
            @Option(
                            names = "--check-signatures",
                            description =
                                    "Every member checks every signature, so that no sender can disown a message. Slower.")
                    boolean checksSignatures,
            @Option(
                            names = "--spread",
                            paramLabel = "N",
                            defaultValue = "1",
                            description =
                                    "Spread its partitions over up to N groups, if it is too busy for one. Default: 1.")
                    int spread,
            @Mixin ProfileOptions profile) {
        var request = new CreateTopic(name, partitions, new Retention(millis, bytes), checksSignatures, spread);
        try (TallyClient client = profile.connect()) {
            TopicCreation creation = client.createTopic(request).join();
            Topic topic = creation.topic();
            String shape = Text.count(topic.partitionCount(), "partition") + " and retention "
                    + describe(topic.retention()) + (topic.checksSignatures() ? " (all signatures checked)" : "");
            if (topic.partitionCount() != partitions
                    || !topic.retention().equals(request.retention())
                    || topic.checksSignatures() != checksSignatures) {
                throw new CommandException("The topic " + name + " already exists with " + shape
                        + ", and was left as it is. Use it, or choose another name.");
            }
            System.out.println(
                    creation.alreadyExisted()
                            ? "The topic " + name + " already exists with " + shape + "."
                            : "Created the topic " + name + " with " + shape + ".");
        }
    }

    private static String describe(Retention retention) {
        String age = Units.MILLIS.exactly(retention.millis());
        if (retention.bytes() == Retention.UNLIMITED) {
            return age;
        }
        String size = Units.BYTES.exactly(retention.bytes()) + " per partition";
        return retention.millis() == Retention.UNLIMITED ? size : age + " or " + size;
    }

    @Command(description = "List the topics.")
    void list(@Mixin ProfileOptions profile) {
        try (TallyClient client = profile.connect()) {
            TopicList list = client.listTopics().join();
            var table = new Table("TOPIC", "PARTITIONS", "RETENTION", "PARTITION IDS", "GROUP");
            for (Topic topic : list.topics()) {
                String ids = topic.firstPartition() + "-" + topic.partitionId(topic.partitionCount() - 1);
                table.add(
                        topic.name(),
                        topic.partitionCount(),
                        describe(topic.retention()),
                        ids,
                        topic.groups().stream().map(String::valueOf).collect(Collectors.joining(",")));
            }
            table.print();
            if (list.possiblyStale()) {
                System.err.println("Too few members answered to be sure that there are no newer topics.");
            }
        }
    }
}
