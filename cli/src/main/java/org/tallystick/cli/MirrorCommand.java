package org.tallystick.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.node.mirror.ColdSource;
import org.tallystick.node.mirror.Mirror;
import org.tallystick.node.mirror.MirrorConfig;
import org.tallystick.node.mirror.MirrorSource;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "mirror",
        description =
                "Serve subscribers' backlogs from your member's cold history, or from copies. Runs in the foreground.")
final class MirrorCommand implements Callable<Integer> {
    @Parameters(paramLabel = "CONFIG", description = "The mirror's configuration: see docs/guides/mirrors.md.")
    private Path file = Path.of("");

    @Override
    public Integer call() throws IOException, InterruptedException {
        MirrorConfig config = MirrorConfig.read(file);
        try (TallyClient client = TallyClient.connect(config.profile(), ClientOptions.DEFAULT);
                var _ = new Mirror(
                        config,
                        sourceOf(config),
                        reader -> client.governance().readConfirmed(reader),
                        client::roster)) {
            System.out.println("ready: name it in profiles as " + config.name());
            Thread.currentThread().join();
        }
        return 0;
    }

    private static MirrorSource sourceOf(MirrorConfig config) throws IOException {
        return config.copies().isEmpty()
                ? new ColdSource(config)
                : new FollowedCopies(config.copies(), config.profile().roster());
    }
}
