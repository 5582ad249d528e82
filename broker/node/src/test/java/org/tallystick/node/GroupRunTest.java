package org.tallystick.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.node.local.Founding;
import org.tallystick.node.monitor.NodePorts;
import org.tallystick.storage.device.StorageException;

/** A group that fails to close leaves threads behind, so this needs a JVM of its own. */
@Tag("slow")
@Timeout(180)
class GroupRunTest {
    private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();

    private NodeConfig config;
    private SharedParts shared;
    private GroupRun run;
    private Thread thread;

    @BeforeEach
    void start(@TempDir Path folder) throws InterruptedException {
        Thread.UncaughtExceptionHandler onFailure = (_, failure) -> failures.add(failure);
        config = NodeConfig.read(Founding.onLoopback(folder, 4).configFile(0));
        shared = new SharedParts(config, 1, new NodePorts(), onFailure);
        run = new GroupRun(
                () -> config,
                _ -> Node.start(config, shared, Interceptors.DIRECT, onFailure),
                (candidate, isCalledOff) -> {});
        thread = Thread.ofPlatform().uncaughtExceptionHandler(onFailure).start(run);
        while (!run.isServing()) {
            assertThat(thread.isAlive()).isTrue();
            Thread.sleep(10);
        }
    }

    @AfterEach
    void closeTheSharedParts() {
        shared.close();
    }

    /** Otherwise the node would say that it has stopped cleanly, and that a folder is free which it still holds. */
    @Test
    void aFailureWhileItClosesIsAFailureAndNoRefusalToStart() throws Exception {
        Files.delete(config.dataFolder().resolve("count"));
        stop();

        assertThat(run.refusal()).isNull();
        assertThat(failures).singleElement().isInstanceOf(StorageException.class);
    }

    private void stop() throws InterruptedException {
        assertThat(run.askToStop()).isTrue();
        thread.join();
    }
}
