package org.tallystick.bench.run;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.tallystick.bench.groups.GroupsStory;
import org.tallystick.consensus.env.Tuning;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code tally bench groups}. */
@Command(
        name = "groups",
        description = "Another benchmark: very many groups go through a freeze, a change of keys and outages.")
final class GroupsCommand implements Callable<Integer> {
    @Option(names = "--groups", paramLabel = "N", description = "Each has seven replicas. Default: 143.")
    private int groups = 143;

    @Option(names = "--together", paramLabel = "N", description = "Groups in a process. Default: as open files allow.")
    private int together;

    @Option(names = "--rate", paramLabel = "X", description = "Messages a second in each group. Default: 1.")
    private double rate = 1;

    @Option(names = "--seconds", paramLabel = "N", description = "How long a calm or a freeze lasts. Default: 15.")
    private int seconds = 15;

    @Option(names = "--heartbeat-ms", paramLabel = "N", description = "The nodes' setting. Default: theirs, 100.")
    private int heartbeatMillis = (int) (Tuning.DEFAULT.heartbeatMicros() / 1000);

    @Option(names = "--out", required = true, paramLabel = "DIR", description = "For the logs, and the data meanwhile.")
    private Path out = Path.of("");

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (groups < 4 || together == 1 || together < 0 || !(rate > 0) || seconds < 1 || heartbeatMillis < 1) {
            throw new IllegalArgumentException(
                    "It takes four groups or more, two or more together, and some messages and time.");
        }
        try (var workspace = new RunWorkspace(out, false, List.of())) {
            var size = new GroupsStory.Size(groups, together, groups * rate, seconds, heartbeatMillis);
            return GroupsStory.run(size, workspace.folder().exchange().toAbsolutePath(), workspace.logs()) ? 0 : 1;
        }
    }
}
