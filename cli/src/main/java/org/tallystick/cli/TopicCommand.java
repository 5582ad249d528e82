package org.tallystick.cli;

import org.tallystick.client.TallyClient;
import org.tallystick.client.model.TopicCreation;
import org.tallystick.client.model.TopicList;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.Topic;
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
            @Mixin ProfileOptions profile) {
        var request = new CreateTopic(name, partitions);
        try (TallyClient client = profile.connect()) {
            TopicCreation creation =
                    client.createTopic(request.name(), request.partitionCount()).join();
            String size = Text.count(creation.topic().partitionCount(), "partition");
            if (creation.topic().partitionCount() != partitions) {
                throw new CommandException("The topic " + name + " already exists with " + size
                        + ", and was left as it is. Use it, or choose another name.");
            }
            System.out.println(
                    creation.alreadyExisted()
                            ? "The topic " + name + " already exists with " + size + "."
                            : "Created the topic " + name + " with " + size + ".");
        }
    }

    @Command(description = "List the topics.")
    void list(@Mixin ProfileOptions profile) {
        try (TallyClient client = profile.connect()) {
            TopicList list = client.listTopics().join();
            var table = new Table("TOPIC", "PARTITIONS", "PARTITION IDS", "GROUP");
            for (Topic topic : list.topics()) {
                String ids = topic.firstPartition() + "-" + topic.partitionId(topic.partitionCount() - 1);
                table.add(topic.name(), topic.partitionCount(), ids, topic.group());
            }
            table.print();
            if (list.possiblyStale()) {
                System.err.println("Too few members answered to be sure that there are no newer topics.");
            }
        }
    }
}
