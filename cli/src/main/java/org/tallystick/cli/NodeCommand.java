package org.tallystick.cli;

import java.nio.file.Path;
import org.tallystick.node.Interceptors;
import org.tallystick.node.NodeConfig;
import org.tallystick.node.NodeMain;
import org.tallystick.node.Preflight;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "node", description = "Run one member's node in the foreground, until SIGTERM.")
final class NodeCommand implements Runnable {
    @Parameters(
            paramLabel = "CONFIG",
            description =
                    "The node's configuration: see docs/reference/node.md. `tally dev` writes DIR/MEMBER/node.json.")
    private Path config = Path.of("");

    @Option(
            names = "--check",
            description = "Only check the configuration. It changes nothing, and is safe while the node runs.")
    private boolean check;

    @Override
    public void run() {
        if (check) {
            System.out.println(Preflight.check(NodeConfig.read(config)));
        } else {
            NodeMain.run(config, _ -> Interceptors.DIRECT);
        }
    }
}
