package org.tallystick.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.ledger.roster.SeatChange;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.node.local.Founding;

/** The first of five members is the only one to know that it has left. */
@Tag("slow")
@Timeout(180)
class FarewellTest {
    @Test
    void itsNodeTellsAQuorumAndOnlyThenStops(@TempDir Path folder) throws Exception {
        ExchangeFolder files = Founding.onLoopback(folder, 5);
        NodeConfig leaver = NodeConfig.read(files.configFile(0));
        Files.createDirectories(leaver.dataFolder());
        RosterStore.keepIfLater(ProvenChanges.first(files, SeatChange.leaving(1, 0)), leaver);
        var run = new GroupRun(
                () -> NodeConfig.read(files.configFile(0)),
                _ -> {
                    throw new AssertionError("it has started");
                },
                (_, _) -> {});
        Thread thread = Thread.ofPlatform().start(run);
        List<Node> staying = new ArrayList<>();
        try {
            for (int member = 1; member <= 3; member++) {
                assertThat(thread.join(Duration.ofMillis(600)))
                        .as("it has stopped")
                        .isFalse();
                staying.add(Node.start(NodeConfig.read(files.configFile(member)), Interceptors.DIRECT, (_, _) -> {}));
                staying.getLast().awaitReplacement();
            }
            thread.join();
        } finally {
            var _ = run.askToStop();
            staying.forEach(Node::close);
        }

        assertThat(run.refusal())
                .hasMessageStartingWith(files.roster().memberName(0) + " has left the exchange in epoch 1")
                .hasMessageContaining(leaver.dataFolder() + " is unchanged");
        assertThat(NodeConfig.read(files.configFile(1)).seat().memberCount()).isEqualTo(4);

        Files.writeString(leaver.keyFile(), "shredded");
        var again = new GroupRun(() -> NodeConfig.read(files.configFile(0)), _ -> staying.getFirst(), (_, _) -> {});
        again.run();
        assertThat(again.refusal()).hasMessageContaining("has left the exchange");
    }
}
