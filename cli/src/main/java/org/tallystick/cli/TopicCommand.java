package org.tallystick.cli;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.TopicCreation;
import org.tallystick.client.model.TopicGrowth;
import org.tallystick.client.model.TopicList;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.governance.AllowGuests;
import org.tallystick.ledger.governance.Amounts;
import org.tallystick.ledger.governance.AppSet;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.GrowTopic;
import org.tallystick.ledger.governance.Placement;
import org.tallystick.ledger.governance.Topic;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "topic",
        description = "Create, grow and look at topics. For other changes, see `propose`.",
        synopsisSubcommandLabel = "COMMAND")
final class TopicCommand {
    static final String ORDER_OF_KEYS =
            "Most keys move to another partition, so a key's later messages may be read before its earlier ones.";

    @Command(
            description =
                    "Create a topic, for your member's apps alone unless you list others. It succeeds if your member has already created it just as asked.")
    void create(@Mixin TopicOptions wanted, @Mixin ProfileOptions profile) {
        CreateTopic request = wanted.command();
        try (TallyClient client = profile.connect()) {
            TopicCreation creation = createByLoad(request, client);
            Topic topic = creation.topic();
            String terms = topic.terms() + ".";
            System.out.println(
                    creation.alreadyExisted()
                            ? "The topic " + topic.name() + " already exists with " + terms
                            : "Created the topic " + topic.name() + " with " + terms);
            if (topic.groups().size() < request.spread()) {
                System.err.println(
                        "It is in only " + SafeText.count(topic.groups().size(), "group") + ".");
            }
            if (topic.isEncrypted()) {
                System.err.println(
                        "Only " + topic.owner()
                                + " and the readers' members have its key, which publishing takes too. To change the readers, see `tally topic readers`.");
            } else if (!creation.alreadyExisted() && !topic.access().equals(Access.OPEN)) {
                System.err.println(
                        "No other app may use it. Widening either list takes a quorum of the members: see `tally propose access`.");
            }
        }
    }

    /** The least busy groups are only a preference. The member may have used up its share of them, or another run have picked others. */
    private static TopicCreation createByLoad(CreateTopic request, TallyClient client) {
        CreateTopic placed = placedByLoad(request, client);
        return client.createTopic(placed)
                .exceptionallyCompose(error -> !placed.equals(request)
                                && Tally.unwrap(error) instanceof ClientException refusal
                                && (refusal.failure() == Failure.TOPIC_NOT_CREATED
                                        || refusal.failure() == Failure.TOPIC_DIFFERS)
                        ? client.createTopic(request)
                        : CompletableFuture.failedFuture(error))
                .join();
    }

    /** A topic that exists is asked for as it is, so that the command can be repeated. */
    private static CreateTopic placedByLoad(CreateTopic request, TallyClient client) {
        if (!request.groups().isEmpty()
                || client.governance()
                        .read(catalog -> catalog.roster().groups().size() == 1
                                || catalog.everCreated(request.name()).isPresent())
                        .join()
                        .value()) {
            return request;
        }
        GroupLoads loads = GroupLoads.ask(client);
        return loads.isTelling()
                ? request.inGroups(loads.least(Math.min(request.spread(), request.partitionCount())))
                : request;
    }

    @Command(description = "Show a topic's terms, and each partition's group, leader, offsets, size and rate.")
    int describe(
            @Parameters(paramLabel = "NAME") String name,
            @Option(names = "--json", description = "Print the partitions as JSON.") boolean json,
            @Mixin ProfileOptions profile)
            throws IOException, InterruptedException {
        try (TallyClient client = profile.connect()) {
            Topic found = TopicArguments.find(client, name, null);
            // The member that showed it may have hidden a growth or a change of its terms.
            Topic topic = client.governance()
                    .read(catalog -> catalog.topic(name))
                    .join()
                    .value()
                    .orElse(found);
            return new TopicDescription(client, topic).print(json) ? 0 : 1;
        }
    }

    @Command(
            description =
                    "Say who reads your member's encrypted topic from now on, and give it a new key. It takes no vote.")
    void readers(
            @Parameters(index = "0", paramLabel = "NAME") String name,
            @Parameters(
                            index = "1",
                            paramLabel = "LIST",
                            description =
                                    "All the readers, as MEMBER or MEMBER/APP with commas between. They can read its whole history.")
                    AppSet readers,
            @Mixin GovernanceOptions governance,
            @Mixin KeyringOptions keyring) {
        try (TallyClient client = governance.connect(keyring)) {
            client.governance().setReaders(name, readers).join();
            System.out.println("The topic " + name + " has a new key, for the readers " + readers
                    + ". Every publisher uses it within two minutes.");
        }
    }

    @Command(
            description =
                    "Show the guests of a topic, or say whether other members may grant theirs rights in your member's topic.")
    void guests(
            @Parameters(paramLabel = "NAME") String name,
            @Option(names = "--allow", description = "Each member may pass on the rights that it has there.")
                    boolean allows,
            @Option(names = "--forbid", description = "Only the owner's guests have rights there, as in a new topic.")
                    boolean forbids,
            @Mixin ProposalOptions proposal) {
        if (allows && forbids) {
            throw new CommandException("Nothing was done. Give either --allow or --forbid.");
        } else if (allows || forbids) {
            proposal.propose(new AllowGuests(name, allows));
            return;
        }
        proposal.governance()
                .show(
                        catalog -> {
                            if (catalog.topic(name).isEmpty()) {
                                throw new CommandException("There is no topic '" + SafeText.printable(name) + "'.");
                            }
                            return Map.entry(
                                    catalog.guests().areAllowedIn(name, Long.MAX_VALUE),
                                    GrantCommand.tableOf(
                                            catalog, grant -> grant.topic().equals(name)));
                        },
                        shown -> {
                            System.out.println(
                                    "Other members' guests are " + (shown.getKey() ? "allowed." : "forbidden."));
                            shown.getValue().print();
                        });
    }

    @Command(
            description = "Add partitions to your member's topic, while it is in use. They can never be taken away. "
                    + ORDER_OF_KEYS)
    void grow(
            @Mixin GrowthOptions wanted,
            @Option(
                            names = "--spread",
                            paramLabel = "N",
                            description = "Put the new partitions in the N least busy groups.")
                    @Nullable
                    Integer spread,
            @Mixin ProfileOptions profile) {
        GrowTopic request = wanted.command();
        if (spread != null && (spread < 1 || !request.groups().isEmpty())) {
            throw new CommandException("Give either --groups, or a --spread of at least 1.");
        }
        try (TallyClient client = profile.connect()) {
            if (spread != null) {
                request = new GrowTopic(
                        request.topic(),
                        request.partitionCount(),
                        GroupLoads.ask(client).least(spread));
            }
            TopicGrowth growth = client.growTopic(request).join();
            String count = SafeText.count(growth.topic().partitionCount(), "partition");
            if (growth.countBefore() == request.partitionCount()) {
                System.out.println("The topic " + request.topic() + " already has " + count + ".");
            } else {
                System.out.println("The topic " + request.topic() + " has grown from " + growth.countBefore() + " to "
                        + count + ".");
                System.err.println("Its subscribers and groups read the new ones from offset 0. " + ORDER_OF_KEYS);
            }
        }
    }

    private static String idsOf(Placement placement) {
        return placement.firstPartition() + "-" + (placement.firstPartition() + placement.partitionCount() - 1);
    }

    @Command(description = "List the topics.")
    void list(@Mixin ProfileOptions profile) {
        try (TallyClient client = profile.connect()) {
            TopicList list = client.listTopics().join();
            var table = new Table(
                    "TOPIC",
                    "PARTITIONS",
                    "RETENTION",
                    "PARTITION IDS",
                    "GROUP",
                    "OWNER",
                    "PUBLISHERS",
                    "READERS",
                    "ENCRYPTED");
            for (Topic topic : list.topics()) {
                String ids =
                        topic.placements().stream().map(TopicCommand::idsOf).collect(Collectors.joining(","));
                table.add(
                        topic.name(),
                        topic.partitionCount(),
                        Amounts.of(topic.retention()),
                        ids,
                        topic.groups().stream().map(String::valueOf).collect(Collectors.joining(",")),
                        topic.owner(),
                        topic.access().publishers(),
                        topic.access().readers(),
                        topic.isEncrypted() ? "yes" : "no");
            }
            table.print();
            GovernanceSource.failIfInDoubt(list.possiblyStale());
        }
    }
}
