package org.tallystick.node.local;

import java.io.IOException;

/** A way to start the nodes of an {@link ExchangeFolder}. {@link LaunchOptions} starts a process for each. */
public interface NodeLauncher {
    /** Returns without waiting for the node to be ready. */
    Launched launch(ExchangeFolder folder, int member, int group) throws IOException;
}
