package org.tallystick.acceptance.web;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.tallystick.acceptance.cli.TallyProcess;

/** Runs the command of the TypeScript verifier. */
public final class SecondVerifier {
    private SecondVerifier() {}

    /** It is compiled into the folder first, because tests that run side by side would overwrite a shared copy. */
    public static TallyProcess.Result check(Path folder, String roster, List<String> files)
            throws IOException, InterruptedException {
        Path built = folder.resolve("verifier");
        if (!Files.exists(built)) {
            Path source = TallyProcess.ROOT.resolve("clients/verifier-js");
            NodeJs.install();
            NodeJs.run(
                    "npm",
                    "run",
                    "--silent",
                    "--prefix",
                    source.toString(),
                    "build",
                    "--",
                    "--outDir",
                    built.toString());
            for (String shared : List.of("package.json", "node_modules")) {
                Files.createSymbolicLink(built.resolve(shared), source.resolve(shared));
            }
        }
        var command = new ArrayList<>(List.of("node", "verifier/src/cli.js", roster));
        command.addAll(files);
        return TallyProcess.start(folder, Map.of(), command).finish();
    }
}
