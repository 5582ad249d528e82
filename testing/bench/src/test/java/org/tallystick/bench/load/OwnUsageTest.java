package org.tallystick.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.FileInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.Test;

class OwnUsageTest {
    /** A process that samples its usage while it can open no file. */
    static final class OutOfFiles {
        private OutOfFiles() {}

        public static void main(String[] args) {
            var usage = new OwnUsage(List.of(), new LongAdder());
            usage.sample();
            var open = new ArrayList<FileInputStream>();
            try {
                while (true) {
                    open.add(new FileInputStream("/dev/null"));
                }
            } catch (IOException outOfFiles) {
                System.out.println(open.size() + " files, " + (usage.sample().rssMb() > 0 ? "sampled" : "empty"));
            }
        }
    }

    @Test
    void aProcessWhoseClientsHaveTakenEveryFileGoesOn() throws IOException, InterruptedException {
        Process process = new ProcessBuilder(
                        "sh",
                        "-c",
                        "ulimit -n 512 && exec \"$@\"",
                        "sh",
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        OutOfFiles.class.getName())
                .redirectErrorStream(true)
                .start();

        assertThat(new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                .contains("files, sampled");
        assertThat(process.waitFor()).isZero();
    }
}
