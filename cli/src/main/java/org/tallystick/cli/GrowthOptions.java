package org.tallystick.cli;

import java.util.ArrayList;
import java.util.List;
import org.tallystick.ledger.governance.GrowTopic;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The arguments that say how a topic is to grow. */
final class GrowthOptions {
    @Parameters(paramLabel = "NAME")
    private String name = "";

    @Option(names = "--partitions", paramLabel = "N", required = true, description = "How many it is to have in all.")
    private int partitions;

    @Option(
            names = "--groups",
            paramLabel = "N",
            split = ",",
            description = "The groups that take the new partitions in turn. Default: those that host the topic.")
    private List<Integer> groups = new ArrayList<>();

    GrowTopic command() {
        return new GrowTopic(name, partitions, groups);
    }
}
