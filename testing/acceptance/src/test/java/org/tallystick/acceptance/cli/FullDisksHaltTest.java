package org.tallystick.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.promises.SmallDisks;
import org.tallystick.node.NodeConfig;
import org.tallystick.node.local.LaunchOptions;
import org.tallystick.node.monitor.GroupHealth;

/** "status, doctor, /ready, the console and the alerts all go by one rule", also when it is full disks that take votes away. */
class FullDisksHaltTest {
    private static final long SMALL_DISK_BYTES = 96L << 20;

    @TempDir
    Path folder;

    @Test
    void membersWithFullDisksAreNotCountedAsVoters() throws Exception {
        try (var rig = new CommandRig(folder, LaunchOptions.standard().withMain(SmallDisks.class))) {
            rig.exchange.startAll();
            await(rig, "/ready", "\"ok\":true");

            fill(rig, 3);
            await(rig, "/metrics", "(?m)^tallystick_voters.* 3\\.0$");
            await(rig, "/ready", "\"ok\":false.*no member to spare.*\"halted\":false");
            assertThat(rig.tally("status").err()).contains("3 of 4 members can vote");

            fill(rig, 2);
            await(rig, "/ready", "\"ok\":false.*\"halted\":true");
            rig.tally("status").failedSaying("HALTED. 2 of 4");
        }
    }

    private static void fill(CommandRig rig, int member) throws IOException {
        try (var ballast = new RandomAccessFile(
                rig.files().dataFolder(member).resolve("ballast").toFile(), "rw")) {
            ballast.setLength(SMALL_DISK_BYTES);
        }
        rig.exchange.await(member, "full", GroupHealth::isDiskFull);
    }

    /** What the port says is up to a second old. */
    private static void await(CommandRig rig, String path, String pattern) throws IOException, InterruptedException {
        long deadline = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
        String body = "";
        while (!Pattern.compile(pattern).matcher(body).find() && System.nanoTime() - deadline < 0) {
            Thread.sleep(200);
            try {
                body = get(rig, path).body();
            } catch (ConnectException notOpenYet) {
                // The port opens last.
            }
        }
        assertThat(body).containsPattern(pattern);
    }

    private static HttpResponse<String> get(CommandRig rig, String path) throws IOException, InterruptedException {
        URI uri = URI.create(
                "http://" + NodeConfig.read(rig.files().configFile(0)).httpListen() + path);
        try (var http = HttpClient.newHttpClient()) {
            return http.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString());
        }
    }
}
