package org.tallystick.cli;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.Register;
import org.tallystick.config.MemberFile;
import org.tallystick.ledger.crypto.VerifyingKey;
import org.tallystick.ledger.governance.AppSet;
import org.tallystick.ledger.governance.Change;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.DeleteTopic;
import org.tallystick.ledger.governance.GrowTopic;
import org.tallystick.ledger.governance.Limit;
import org.tallystick.ledger.governance.RetirePublishers;
import org.tallystick.ledger.governance.Right;
import org.tallystick.ledger.governance.SetAccess;
import org.tallystick.ledger.governance.SetAppBytes;
import org.tallystick.ledger.governance.SetAppRate;
import org.tallystick.ledger.governance.SetCreators;
import org.tallystick.ledger.governance.SetLevel;
import org.tallystick.ledger.governance.SetLimit;
import org.tallystick.ledger.governance.SetOwner;
import org.tallystick.ledger.governance.SetPublisherBudget;
import org.tallystick.ledger.governance.SetRetention;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.roster.SeatChange;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "propose",
        description =
                "Propose a change for your member. Its own affairs take effect at once, and the rest when a quorum approves.",
        synopsisSubcommandLabel = "COMMAND")
final class ProposeCommand {
    @Command(
            name = "create-topic",
            description = "Create a topic named MEMBER.NAME. A quorum can let it exceed the limits.")
    void createTopic(@Mixin TopicOptions wanted, @Mixin ProposalOptions proposal) {
        List<Change> creation = List.of(wanted.command());
        proposal.propose((catalog, _) -> CreateTopic.withOwners(creation, catalog.roster()));
    }

    @Command(
            name = "delete-topic",
            description = "Destroy a topic's messages and retire its name for ever. It takes a quorum.")
    void deleteTopic(@Parameters(paramLabel = "TOPIC") String topic, @Mixin ProposalOptions proposal) {
        proposal.propose(new DeleteTopic(topic));
    }

    @Command(
            description =
                    "Replace a topic's publishers or readers. A member can narrow them alone in its own namespace.")
    void access(
            @Parameters(paramLabel = "TOPIC") String topic,
            @Option(
                            names = "--publishers",
                            paramLabel = "LIST",
                            description = "The whole new list." + AudienceConverter.HELP)
                    @Nullable
                    AppSet publishers,
            @Option(names = "--readers", paramLabel = "LIST", description = "The whole new list.") @Nullable
                    AppSet readers,
            @Mixin ProposalOptions proposal) {
        var changes = new ArrayList<Change>();
        if (publishers != null) {
            changes.add(new SetAccess(topic, Right.PUBLISH, publishers));
        }
        if (readers != null) {
            changes.add(new SetAccess(topic, Right.READ, readers));
        }
        if (changes.isEmpty()) {
            throw new CommandException("Nothing was proposed. Pass --publishers, --readers or both.");
        }
        proposal.propose((_, _) -> changes);
    }

    @Command(description = "Change how much of a topic is kept. A member can lengthen that alone in its own namespace.")
    void retention(
            @Parameters(index = "0", paramLabel = "TOPIC") String topic,
            @Parameters(
                            index = "1",
                            paramLabel = "AGE",
                            converter = Units.Age.class,
                            description = "Such as 12h, or 'unlimited'.")
                    long millis,
            @Option(
                            names = "--bytes",
                            paramLabel = "SIZE",
                            converter = Units.Size.class,
                            description = "The limit by size, for each partition. Default: as it is.")
                    @Nullable
                    Long bytes,
            @Option(
                            names = "--least-age",
                            paramLabel = "AGE",
                            converter = Units.Age.class,
                            description = "The limit by size drops no younger message. 0s is none. Default: as it is.")
                    @Nullable
                    Long leastMillis,
            @Mixin ProposalOptions proposal) {
        proposal.propose((catalog, _) -> {
            Retention present = catalog.topic(topic).map(Topic::retention).orElse(Retention.DEFAULT);
            long size = Objects.requireNonNullElse(bytes, present.bytes());
            long keptMillis = size == Retention.UNLIMITED ? 0 : Math.min(present.leastMillis(), millis);
            return List.of(new SetRetention(
                    topic, new Retention(millis, size, Objects.requireNonNullElse(leastMillis, keptMillis))));
        });
    }

    @Command(
            description = "Add partitions to a topic. That takes a quorum only where `tally topic grow` says so. "
                    + TopicCommand.ORDER_OF_KEYS)
    void partitions(@Mixin GrowthOptions growth, @Mixin ProposalOptions proposal) {
        GrowTopic command = growth.command();
        proposal.propose((_, _) -> List.of(command));
    }

    @Command(
            description =
                    "Give any of a member's nodes new keys, new machines, or both. It takes a quorum, and then `tally roster enact`.")
    void node(
            @Parameters(paramLabel = "NODE.pub", description = "From `tally keys node`.", arity = "1..*")
                    List<Path> files,
            @Option(
                            names = "--group",
                            paramLabel = "N",
                            split = ",",
                            description = "Each file's group, unless the files name theirs. Default: 0, 1 and so on.")
                    @Nullable
                    List<Integer> groups,
            @Option(
                            names = "--member",
                            paramLabel = "NAME",
                            description = "Whose node it is. Default: your own member's.")
                    @Nullable
                    String owner,
            @Mixin ProposalOptions proposal) {
        List<SeatChange.Node> nodes = NodeFiles.byGroup(files, groups).entrySet().stream()
                .map(node -> new SeatChange.Node(node.getKey(), node.getValue()))
                .toList();
        proposal.propose(
                (catalog, member) -> SeatChangeBuilder.nodes(catalog.roster(), owner == null ? member : owner, nodes));
    }

    @Command(description = "Change your member's authority key. It takes a quorum, and then `tally roster enact`.")
    void authority(
            @Parameters(paramLabel = "KEY", description = "From `tally keys authority`. Only its public half is sent.")
                    Path file,
            // Off by default, because it cuts off all of the member's apps that have no new credential yet. Turn it on
            // once they have, or at once if the old key was stolen: it ends that key's power to issue credentials. The
            // gain was not measured, and no journal entry covers this switch.
            @Option(
                            names = "--void-credentials",
                            description =
                                    "End all that your earlier keys have issued. Without it, they can still issue more.")
                    boolean voidsCredentials,
            @Mixin ProposalOptions proposal) {
        VerifyingKey key = RosterCommand.readAuthority(file).verifyingKey();
        proposal.propose(
                (catalog, member) -> SeatChangeBuilder.authority(catalog.roster(), member, key, !voidsCredentials));
    }

    @Command(
            description =
                    "Give a member's seat to another, or all new keys to itself. It takes a quorum, and then `tally roster enact`.")
    void member(
            @Parameters(
                            index = "0",
                            paramLabel = "NAME",
                            description = "The member that has the seat. Its apps' credentials become void.")
                    String leaving,
            @Parameters(index = "1", paramLabel = "MEMBER_FILE", description = "From `tally roster member`.") Path file,
            @Mixin ProposalOptions proposal) {
        MemberFile successor = MemberFile.read(file);
        proposal.propose((catalog, _) -> SeatChangeBuilder.member(catalog.roster(), leaving, successor));
    }

    @Command(description = "Admit one more member, in a new seat. It takes a quorum, and then `tally roster enact`.")
    void seat(
            @Parameters(paramLabel = "MEMBER_FILE", description = "The newcomer's, from `tally roster member`.")
                    Path file,
            @Mixin ProposalOptions proposal) {
        MemberFile newcomer = MemberFile.read(file);
        proposal.propose((catalog, _) -> SeatChangeBuilder.seat(catalog.roster(), newcomer));
    }

    @Command(
            description =
                    "Vacate a member's seat for good, with or without its consent. It takes a quorum, and then `tally roster enact`.")
    void leave(
            @Parameters(paramLabel = "NAME", description = "The member that leaves. Its apps' credentials become void.")
                    String leaver,
            @Mixin ProposalOptions proposal) {
        proposal.propose((catalog, _) -> SeatChangeBuilder.leave(catalog.roster(), leaver));
    }

    @Command(description = "Pass a former member's topic to a present one. It takes a quorum, and adds no reader.")
    void owner(
            @Parameters(index = "0", paramLabel = "TOPIC") String topic,
            @Parameters(
                            index = "1",
                            paramLabel = "MEMBER",
                            description = "The new owner, against whose limits it will count.")
                    String owner,
            @Mixin ProposalOptions proposal) {
        proposal.propose(new SetOwner(topic, owner));
    }

    @Command(description = "Change an agreed limit. It takes a quorum.")
    void limit(
            @Parameters(index = "0", paramLabel = "LIMIT", description = "As in `tally limit list`.") String name,
            @Parameters(index = "1", paramLabel = "VALUE", description = "A count, an age, or a rate such as 10MiB/s.")
                    String value,
            @Option(
                            names = "--member",
                            paramLabel = "NAME",
                            defaultValue = "",
                            description = "For this member only. Default: for all without a value of their own.")
                    String member,
            @Mixin ProposalOptions proposal) {
        Limit limit = LimitCommand.named(name);
        proposal.propose(new SetLimit(limit, member, LimitCommand.parse(limit, value)));
    }

    @Command(description = "Raise the exchange's format level by one, for good. It takes every member's approval.")
    void level(
            @Parameters(paramLabel = "LEVEL", description = "Upgrade your nodes to a release that knows it first.")
                    int level,
            // Off by default, because a quorum may include two liars, and the nodes of members who have not upgraded
            // stop. It gains an upgrade that one member cannot veto. Turn it on when a member refuses or is gone for
            // good. See journal/format-levels.md.
            @Option(names = "--by-quorum", description = "Let a quorum decide. Nodes that lack the level then stop.")
                    boolean isByQuorum,
            @Mixin ProposalOptions proposal) {
        proposal.propose(new SetLevel(level, isByQuorum));
    }

    @Command(
            name = "app-bytes",
            description = "Cap what one of your own apps may hold of your share of the disks. It takes effect at once.")
    void appBytes(
            @Parameters(
                            index = "0",
                            paramLabel = "APP",
                            description = "Or '*' for each app that has no cap of its own.")
                    String app,
            @Parameters(index = "1", paramLabel = "BYTES", description = "Such as 10GiB, or 'unlimited'.") String size,
            @Mixin ProposalOptions proposal) {
        long bytes = LimitCommand.parse(Limit.RETAINED_BYTES, size);
        proposal.propose((_, member) -> List.of(new SetAppBytes(member, app, bytes)));
    }

    @Command(name = "app-rate", description = "Hold one of your own apps to a rate. It takes effect at once.")
    void appRate(
            @Parameters(index = "0", paramLabel = "APP") String app,
            @Parameters(
                            index = "1",
                            paramLabel = "RATE",
                            description = "Such as 10MiB/s, or 'unlimited' for the agreed limit.")
                    String rate,
            @Mixin ProposalOptions proposal) {
        long bytesPerSecond = LimitCommand.parse(Limit.APP_RATE, rate);
        proposal.propose((_, member) -> List.of(new SetAppRate(member, app, bytesPerSecond)));
    }

    @Command(
            name = "retire-publishers",
            description =
                    "End named publisher IDs for ever, so that partitions forget them. For one of your own apps it"
                            + " takes effect at once. Anything else takes a quorum.")
    void retirePublishers(
            @Parameters(index = "0", paramLabel = "APP", description = "Its name, or '*' for all of the member's apps.")
                    String app,
            @Parameters(index = "1", paramLabel = "FIRST", description = "The first instance to retire.") long first,
            @Parameters(index = "2", paramLabel = "LAST", arity = "0..1", description = "Default: the first.") @Nullable
                    Long last,
            @Option(
                            names = "--member",
                            paramLabel = "NAME",
                            description = "Whose app it is. Default: your own member's.")
                    @Nullable
                    String owner,
            @Mixin ProposalOptions proposal) {
        if (last != null && first < last && last >= Register.FIRST_INSTANCE && first < 2L * Register.FIRST_INSTANCE) {
            throw new CommandException(
                    "Nothing was proposed. That range would end the app's saved positions and gateways for ever. End it below "
                            + Register.FIRST_INSTANCE + ", or retire those instances one by one.");
        }
        proposal.propose((_, member) ->
                List.of(new RetirePublishers(owner == null ? member : owner, app, first, last == null ? first : last)));
    }

    @Command(
            name = "publisher-budget",
            description = "Set how many publisher IDs each member's apps may have in each of a topic's partitions. One"
                    + " app may use half. It costs every node memory, and takes a quorum.")
    void publisherBudget(
            @Parameters(index = "0", paramLabel = "TOPIC") String topic,
            @Parameters(index = "1", paramLabel = "IDS") int budget,
            @Mixin ProposalOptions proposal) {
        proposal.propose(new SetPublisherBudget(topic, budget));
    }

    @Command(description = "Say which of your own apps may create topics. It takes effect at once.")
    void creators(
            @Parameters(
                            paramLabel = "LIST",
                            description =
                                    "Such as customs/ops,customs/ci. Your member's name is all its apps, and '' none.")
                    AppSet apps,
            @Mixin ProposalOptions proposal) {
        proposal.propose((_, member) -> List.of(new SetCreators(member, apps)));
    }
}
