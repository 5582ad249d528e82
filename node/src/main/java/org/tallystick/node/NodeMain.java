package org.tallystick.node;

import java.nio.file.Path;
import java.util.function.Function;

/** Runs one node until it is told to stop. */
public final class NodeMain {
    private NodeMain() {}

    public static void main(String[] args) {
        run(Path.of(args[0]), config -> Wiring.DIRECT);
    }

    /** Makes this process a node. It never returns. */
    public static void run(Path configFile, Function<NodeConfig, Wiring> wiring) {
        throw new UnsupportedOperationException();
    }
}
