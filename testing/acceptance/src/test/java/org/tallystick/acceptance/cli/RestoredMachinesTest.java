package org.tallystick.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.faults.NodeInThisJvm;
import org.tallystick.node.local.LocalExchange;
import org.tallystick.node.local.LocalNode;

/** Snapshots of whole machines take a node's mark back with its folder, so only a peer can show that it has forgotten (P7). */
class RestoredMachinesTest {
    private static final int UNTOUCHED = 3;

    private final Path folder;
    private final LocalExchange exchange;

    RestoredMachinesTest(@TempDir Path folder) {
        this.folder = folder;
        exchange = LocalExchange.start(folder.resolve("exchange"), 4, NodeInThisJvm::new);
        tally("topic create releases --partitions 1").succeeded();
        publish("first");
        exchange.nodes().forEach(LocalNode::stop);
        run("cp", "-a", "exchange", "snapshots");
        exchange.startAll();
        publish("acknowledged");
        tally("receipt releases --partition 0 --offset 1 --out acknowledged.receipt")
                .succeeded();
        exchange.nodes().forEach(LocalNode::stop);
    }

    @AfterEach
    void stop() {
        exchange.close();
    }

    @Test
    void upToFRestoredMachinesLoseNothing() {
        restore(0);
        exchange.startAll();

        publish("later");

        assertThat(firstMessagesAt(0, 3)).containsExactly("first", "acknowledged", "later");
    }

    /** The three see just what they would see after a power cut, which they must outlast unaided (P8). */
    @Test
    void aQuorumOfThemGivesAnAcknowledgedOffsetAwayAndTheReceiptStillProvesTheLoss() {
        List<Integer> restored = List.of(0, 1, 2);
        restored.forEach(this::restore);
        restored.forEach(member -> exchange.node(member).start());
        assertThat(exchange.node(UNTOUCHED).isRunning()).isFalse();

        publish("later");

        assertThat(firstMessagesAt(0, 2)).containsExactly("first", "later");
        assertThat(tally("verify acknowledged.receipt --roster exchange/roster.json")
                        .succeeded()
                        .out())
                .contains("acknowledged");
    }

    private void restore(int member) {
        String name = exchange.roster().memberName(member);
        run("mv", "exchange/" + name, "replaced-" + name);
        run("mv", "snapshots/" + name, "exchange/" + name);
    }

    private List<String> firstMessagesAt(int member, int count) {
        String name = exchange.roster().memberName(member);
        return tally("subscribe releases --from-beginning --max " + count + " --only-member " + name)
                .succeeded()
                .lines();
    }

    private void publish(String text) {
        start("publish releases --timeout 120").type(text + "\n").finish().succeeded();
    }

    private void run(String... command) {
        TallyProcess.start(folder, Map.of(), List.of(command)).finish().succeeded();
    }

    private TallyProcess.Result tally(String arguments) {
        return start(arguments).finish();
    }

    private TallyProcess start(String arguments) {
        return TallyProcess.tally(folder, Map.of("TALLY_PROFILE", "exchange/client.profile"), arguments);
    }
}
