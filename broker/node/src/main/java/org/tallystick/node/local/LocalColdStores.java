package org.tallystick.node.local;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import java.util.TreeMap;
import org.tallystick.config.JsonFile;
import org.tallystick.node.ColdConfig;

/** Gives the nodes of an exchange on one machine cold history, from their next start on. A node that has some is left as it is. */
public final class LocalColdStores {
    private static final String FOLDER = "cold";
    private static final String SEAL = "cold.key";

    private LocalColdStores() {}

    public static Path folderOf(ExchangeFolder exchange, int member, int group) {
        return exchange.nodeFolder(member, group).resolve(FOLDER);
    }

    /** @param settings more of the section "cold". Unless they name an endpoint, each node gets a folder beside its data */
    public static void addTo(ExchangeFolder exchange, Map<String, ?> settings) throws IOException {
        for (int node = 0; node < exchange.nodeCount(); node++) {
            Path file = exchange.configFile(exchange.memberOf(node), exchange.groupOf(node));
            ObjectNode config = JsonFile.readUnchecked(file, "node configuration");
            if (!config.has("cold")) {
                ObjectNode cold = config.putObject("cold").put("seal", SEAL);
                new TreeMap<>(settings).forEach((name, value) -> {
                    String text = value.toString();
                    cold.set(
                            name,
                            text.matches("[0-9]{1,9}") ? cold.numberNode(Integer.parseInt(text)) : cold.textNode(text));
                });
                if (!cold.has("endpoint")) {
                    Files.createDirectories(
                            file.resolveSibling(FOLDER),
                            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
                    cold.put("folder", FOLDER);
                }
                if (!Files.exists(file.resolveSibling(SEAL))) {
                    ColdConfig.writeSeal(file.resolveSibling(SEAL));
                }
                JsonFile.write(file, config);
            }
        }
    }
}
