package org.tallystick.acceptance.cli;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** The wall clock of the processes that are started with its environment. The machine's own is left alone. */
final class WrongClock {
    private final Path library;
    private final Path settings;

    WrongClock(Path folder, Duration error) throws IOException {
        library = folder.resolve("machine.so");
        if (!Files.exists(library)) {
            String source = TallyProcess.ROOT
                    .resolve("testing/promise-check/src/machine.c")
                    .toString();
            TallyProcess.start(folder, Map.of(), List.of("gcc", "-shared", "-fPIC", "-o", "machine.so", source, "-ldl"))
                    .finish()
                    .succeeded();
        }
        settings = Files.createTempFile(folder, "machine", "");
        setError(error);
    }

    /** Running processes have the file mapped, so it is not truncated. */
    void setError(Duration error) throws IOException {
        ByteBuffer bytes =
                ByteBuffer.allocate(16).order(ByteOrder.nativeOrder()).putLong(error.toSeconds());
        Files.write(settings, bytes.array(), StandardOpenOption.WRITE);
    }

    Map<String, String> environment() {
        return Map.of("LD_PRELOAD", library.toString(), "MACHINE_FILE", settings.toString());
    }
}
