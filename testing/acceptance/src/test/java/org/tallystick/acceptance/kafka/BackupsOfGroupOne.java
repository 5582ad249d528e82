package org.tallystick.acceptance.kafka;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.function.IntFunction;
import org.tallystick.node.local.ExchangeFolder;

/** Takes group 1 of an exchange of four members back to its backups. */
final class BackupsOfGroupOne {
    static final List<Integer> ALL = List.of(0, 1, 2, 3);

    private BackupsOfGroupOne() {}

    static void backUp(GatewayRig gatewayRig) throws IOException {
        kill(gatewayRig);
        for (int member : ALL) {
            GatewayAfterALossTest.copy(
                    gatewayRig.exchange.folder().dataFolder(member, 1), gatewayRig.folder.resolve("backup-" + member));
        }
        gatewayRig.exchange.local().startAll();
    }

    static void restoreAndRecover(GatewayRig gatewayRig) throws IOException {
        restoreAndRecover(gatewayRig, 1);
    }

    static void restoreAndRecover(GatewayRig gatewayRig, int number) throws IOException {
        String plan = "plan-" + number;
        ExchangeFolder files = gatewayRig.exchange.folder();
        kill(gatewayRig);
        for (int member : ALL) {
            Files.move(files.dataFolder(member, 1), gatewayRig.folder.resolve("lost-" + number + "-" + member));
            Files.move(gatewayRig.folder.resolve("backup-" + member), files.dataFolder(member, 1));
        }
        List<IntFunction<String>> steps = List.of(
                member -> "report " + files.configFile(member, 1) + " " + plan + " --number " + number,
                member -> "supply " + files.configFile(member, 1) + " " + plan,
                member -> "sign " + plan + " --roster " + files.rosterFile() + " --authority "
                        + files.authorityFile(member),
                member -> "enact " + files.configFile(member, 1) + " " + plan);
        steps.forEach(step -> GatewayAfterALossTest.recover(gatewayRig, ALL, step));
        gatewayRig.exchange.local().startAll();
    }

    private static void kill(GatewayRig gatewayRig) {
        ALL.forEach(member -> gatewayRig
                .exchange
                .local()
                .node(gatewayRig.exchange.folder().nodeNumber(member, 1))
                .kill());
    }
}
