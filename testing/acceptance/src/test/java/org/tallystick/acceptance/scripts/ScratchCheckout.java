package org.tallystick.acceptance.scripts;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import org.tallystick.acceptance.cli.TallyProcess;

/** A folder that holds copies of some of the repository's scripts, and whatever a test puts beside them. */
record ScratchCheckout(Path root) {
    static ScratchCheckout with(Path folder, String... scripts) throws IOException {
        var checkout = new ScratchCheckout(folder.toRealPath());
        for (String script : scripts) {
            Path copy = checkout.root.resolve(script);
            Files.createDirectories(copy.getParent());
            Files.copy(TallyProcess.ROOT.resolve(script), copy, StandardCopyOption.COPY_ATTRIBUTES);
        }
        return checkout;
    }

    Path write(String file, String text) throws IOException {
        Path path = root.resolve(file);
        Files.createDirectories(path.getParent());
        return Files.writeString(path, text);
    }

    Path writeScript(String file, String commands) throws IOException {
        Path script = write(file, "#!/bin/sh\n" + commands + "\n");
        if (!script.toFile().setExecutable(true)) {
            throw new IOException("Cannot make " + script + " executable.");
        }
        return script;
    }

    TallyProcess start(String commands) {
        return TallyProcess.start(
                root,
                Map.of("JAVA_HOME", System.getProperty("java.home"), "TALLY_JAVA_HOME", "", "no_proxy", "127.0.0.1"),
                List.of("bash", "-euo", "pipefail", "-c", commands));
    }

    TallyProcess.Result run(String commands) {
        return start(commands).finish();
    }
}
