package org.tallystick.acceptance.cli;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.node.NodeConfig;

/** A node that will not start, or cannot do its part, is a PROBLEM. */
class DoctorOfADeadNodeTest {
    private static final String DOCTOR = "doctor exchange/shipping-line/node.json";
    private static final int MEMBER = 3;

    @TempDir
    Path folder;

    @Test
    @SuppressWarnings("try")
    void aFrozenNodeIsAProblemAndSoIsAnotherProgramOnBothOfItsPorts() throws IOException {
        try (var rig = CommandRig.started(folder)) {
            rig.tally(DOCTOR).succeeded();

            rig.exchange.node(MEMBER).pause();
            rig.tally(DOCTOR).failedSaying("It is frozen");

            rig.exchange.node(MEMBER).kill();
            NodeConfig config = NodeConfig.read(rig.files().configFile(MEMBER));
            try (var peers = new ServerSocket(config.peerListen().port(), 50, InetAddress.getLoopbackAddress())) {
                rig.tally(DOCTOR).failedSaying("in use by another program");

                try (var clients =
                        new ServerSocket(config.clientListen().port(), 50, InetAddress.getLoopbackAddress())) {
                    rig.shell("TALLY_PROFILE= tally " + DOCTOR).failedSaying("another program holds them");
                }
            }
        }
    }
}
