package org.tallystick.cli;

import java.nio.file.Path;
import java.util.List;
import org.tallystick.node.Interceptors;
import org.tallystick.node.NodeMain;
import org.tallystick.node.Preflight;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "node", description = "Run one member's node in the foreground, until SIGTERM.")
final class NodeCommand implements Runnable {
    @Parameters(
            paramLabel = "CONFIG",
            arity = "1..*",
            description =
                    "The node's configuration: see docs/reference/node.md. `tally dev` writes DIR/MEMBER/node.json."
                            + " With several, one process hosts the groups of them all.")
    private List<Path> configs = List.of();

    @Option(
            names = "--check",
            description = "Only check the configuration. It changes nothing, and is safe while the node runs.")
    private boolean check;

    @Override
    public void run() {
        if (check) {
            System.out.println(Preflight.check(configs));
        } else {
            NodeMain.run(configs, _ -> Interceptors.DIRECT);
        }
    }
}
