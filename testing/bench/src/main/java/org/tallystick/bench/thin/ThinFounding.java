package org.tallystick.bench.thin;

import java.nio.file.Path;
import org.tallystick.node.local.Founding;

/** Runs behind the measured checkout's jars, so that the exchange has the formats and the folders of that release. */
public final class ThinFounding {
    /** So much that no member's share of the disk runs out. */
    private static final int DISK_GIB = 32 * 1024;

    private ThinFounding() {}

    /** Takes the folder, the number of members, and that of groups. */
    public static void main(String[] arguments) {
        Founding.onLoopback(
                Path.of(arguments[0]), Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2]), DISK_GIB);
    }
}
