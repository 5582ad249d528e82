package org.tallystick.node.local;

import java.io.IOException;
import java.util.List;

/** A way to start the nodes of an {@link ExchangeFolder}. {@link LaunchOptions} starts a process for each. */
public interface NodeLauncher {
    /** Returns without waiting for the node to be ready. */
    Launched launch(ExchangeFolder folder, int member, int group) throws IOException;

    /** One node that hosts these groups of a member. It logs where the first would. */
    default Launched launch(ExchangeFolder folder, int member, List<Integer> groups) throws IOException {
        if (groups.size() > 1) {
            throw new UnsupportedOperationException("Only a process hosts several groups. Use LaunchOptions.");
        }
        return launch(folder, member, groups.getFirst());
    }
}
