package org.tallystick.cli;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.GroupLag;
import org.tallystick.ledger.roster.GroupTree;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "lag", description = "Show how far behind the groups of your member's apps are, Kafka's too.")
final class LagCommand implements Runnable {
    @Option(
            names = "--group",
            paramLabel = "NAME",
            description = "Only the groups of this name, with a line for each partition.")
    private @Nullable String group;

    @Option(
            names = "--since",
            paramLabel = "TIME",
            converter = TimeConverter.class,
            defaultValue = "25h",
            description =
                    "Find the groups that have been in use since this time, or this long ago, such as 7d. Default: 25h. Less is quicker.")
    private TimeConverter.@Nullable Moment since;

    @Mixin
    private ProfileOptions profile = new ProfileOptions();

    @Override
    public void run() {
        List<GroupLag> lags;
        try (TallyClient client = profile.connect()) {
            lags = client.lags(Objects.requireNonNull(since).age(client, GroupTree.ROOT)).stream()
                    .filter(lag -> group == null || lag.group().equals(group))
                    .toList();
        }
        if (lags.isEmpty()) {
            System.out.println("No such group has saved a position lately. To look further back, pass --since 30d.");
            return;
        }
        (group == null ? byTopic(lags) : byPartition(lags)).print();
        if (lags.stream().anyMatch(GroupLag::isDiverged)) {
            throw new CommandException(
                    "A group that has diverged has a position which is not in the log. A recovery has lost"
                            + " messages that it had read, or its offset was set beyond the end. Choose where it is to go on.");
        }
        if (lags.stream().anyMatch(lag -> lag.endOffset().isEmpty())) {
            throw new CommandException(
                    "A ? means that no quorum showed the end of a partition. Its nodes may be down, which"
                            + " `tally status` shows, or this app may not be allowed to read it.");
        }
    }

    private static Table byTopic(List<GroupLag> lags) {
        var table = new Table("APP", "GROUP", "TOPIC", "PARTITIONS", "LAG");
        lags.stream()
                .collect(Collectors.groupingBy(
                        lag -> List.of(lag.app(), lag.group(), lag.partition().topic()),
                        LinkedHashMap::new,
                        Collectors.toList()))
                .forEach((names, partitions) ->
                        table.add(names.get(0), names.get(1), names.get(2), partitions.size(), totalOf(partitions)));
        return table;
    }

    private static Table byPartition(List<GroupLag> lags) {
        var table = new Table("APP", "TOPIC", "PARTITION", "POSITION", "END", "LAG");
        for (GroupLag lag : lags) {
            table.add(
                    lag.app(),
                    lag.partition().topic(),
                    lag.partition().partition(),
                    lag.nextOffset(),
                    text(lag.endOffset()),
                    totalOf(List.of(lag)));
        }
        return table;
    }

    private static String totalOf(List<GroupLag> lags) {
        return lags.stream().anyMatch(GroupLag::isDiverged) ? "diverged" : text(GroupLag.total(lags));
    }

    private static String text(OptionalLong count) {
        return count.isPresent() ? Long.toString(count.getAsLong()) : "?";
    }
}
