package org.tallystick.cli;

import java.util.stream.Collectors;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.TopicCreation;
import org.tallystick.client.model.TopicList;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Retention;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "topic",
        description = "Create and list topics. To change or delete one, see `propose`.",
        synopsisSubcommandLabel = "COMMAND")
final class TopicCommand {
    @Command(description = "Create a topic. It succeeds if the topic already exists just as asked.")
    void create(@Mixin TopicOptions wanted, @Mixin ProfileOptions profile) {
        CreateTopic request = wanted.command();
        String name = request.name();
        try (TallyClient client = profile.connect()) {
            TopicCreation creation = client.createTopic(request).join();
            Topic topic = creation.topic();
            int groups = topic.groups().size();
            int groupsAsked = Math.min(
                    Math.min(request.spread(), request.partitionCount()),
                    client.roster().groups().size());
            String shape = SafeText.count(topic.partitionCount(), "partition") + " and retention "
                    + describe(topic.retention()) + (topic.checksSignatures() ? " (all signatures checked)" : "")
                    + (groups > 1 || request.spread() > 1 ? ", in " + SafeText.count(groups, "group") : "")
                    + (topic.access().equals(Access.OPEN)
                            ? ""
                            : ", for the publishers " + topic.access().publishers() + " and the readers "
                                    + topic.access().readers());
            if (topic.partitionCount() != request.partitionCount()
                    || (creation.alreadyExisted() && groups != groupsAsked)
                    || !topic.retention().equals(request.retention())
                    || topic.checksSignatures() != request.checksSignatures()
                    || !topic.access().equals(request.accessFor(topic.owner()))) {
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
            var table = new Table(
                    "TOPIC", "PARTITIONS", "RETENTION", "PARTITION IDS", "GROUP", "OWNER", "PUBLISHERS", "READERS");
            for (Topic topic : list.topics()) {
                String ids = topic.firstPartition() + "-" + topic.partitionId(topic.partitionCount() - 1);
                table.add(
                        topic.name(),
                        topic.partitionCount(),
                        describe(topic.retention()),
                        ids,
                        topic.groups().stream().map(String::valueOf).collect(Collectors.joining(",")),
                        topic.owner(),
                        topic.access().publishers(),
                        topic.access().readers());
            }
            table.print();
            if (list.possiblyStale()) {
                System.err.println("Too few members answered to be sure that there are no newer topics.");
            }
        }
    }
}
