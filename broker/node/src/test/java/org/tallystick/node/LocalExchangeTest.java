package org.tallystick.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.ledger.wire.NodeStatus;
import org.tallystick.ledger.wire.Refusal;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;
import org.tallystick.node.local.Founding;
import org.tallystick.node.local.LaunchOptions;
import org.tallystick.node.local.LocalExchange;
import org.tallystick.node.local.LocalNode;
import org.tallystick.storage.StoreOptions;

/** Whole exchanges on real processes, of sizes other than the usual seven. */
@Tag("slow")
class LocalExchangeTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(ints = {4, 10})
    void anExchangeCarriesOnWithoutFMembersAndRefusesWithoutOneMore(int members) throws InvalidProofException {
        try (var exchange = LocalExchange.start(folder, members)) {
            var app = new TestApp(exchange.folder());
            int partition = app.createTopic(0, "releases", 1);
            int last = members - 1;
            assertThat(app.publish(0, app.slice(partition, 0, "with all"))).isZero();
            assertThat(app.read(0, partition, 1)).containsExactly("with all");

            int maxFaulty = exchange.roster().group(0).maxFaulty();
            assertThat(LeaderSchedule.leader(partition, 0, members)).isEqualTo(1);
            IntStream.rangeClosed(1, maxFaulty)
                    .forEach(member -> exchange.node(member).kill());
            assertThat(app.publish(0, app.slice(partition, 1, "without the leader")))
                    .isOne();
            awaitTopic(exchange, last);
            assertThat(app.read(last, partition, 2)).containsExactly("with all", "without the leader");

            exchange.node(maxFaulty + 1).kill();
            exchange.await(last, "cut off", status -> status.standing() == Standing.CUT_OFF);
            try (RawLink link = app.connect(last)) {
                link.send(new ToNode.Publish(List.of(app.slice(partition, 2, "without a quorum"))));
                assertThat(link.await(ToClient.Refused.class).reason()).isEqualTo(Refusal.UNAVAILABLE);
            }
            assertThat(app.read(last, partition, 2)).hasSize(2);
            assertThat(exchange.unexpectedExits()).isEmpty();
        }
    }

    @Test
    void aDiskThatFillsWithoutWarningStopsItsNodeWithAClearErrorAndLosesNothing() throws Exception {
        try (var exchange = new LocalExchange(Founding.onLoopback(folder, 4), LaunchOptions.standard())) {
            LocalNode victim = exchange.node(2);
            var disk = new NodeWithSmallDisk(folder.resolve("disk"));
            victim.start(disk.launch());
            exchange.startAll();
            var app = new TestApp(exchange.folder());
            int partition = app.createTopic(0, "releases", 1);
            app.publish(2, app.slice(partition, 0, "before"));
            Process process = victim.process().orElseThrow();

            disk.fillUnnoticed();
            app.publish(0, app.slice(partition, 1, "meanwhile"));
            assertThat(process.waitFor(1, TimeUnit.MINUTES)).isTrue();
            assertThat(process.exitValue()).isEqualTo(NodeMain.EXIT_FAILED);
            assertThat(victim.log()).contains("No space left on device").doesNotContain("internal error");

            disk.makeRoom();
            victim.start();
            exchange.awaitCurrent(2);
            assertThat(app.read(2, partition, 2)).containsExactly("before", "meanwhile");
        }
    }

    @Test
    void aNearlyFullDiskRefusesPublishesAndRecoversWhenThereIsRoom() throws Exception {
        long reserve = StoreOptions.DEFAULT.reserveBytes();
        try (var exchange = new LocalExchange(Founding.onLoopback(folder, 4), LaunchOptions.standard())) {
            var disk = new NodeWithSmallDisk(folder.resolve("disk"));
            LocalNode victim = exchange.node(1);
            victim.start(disk.launch());
            exchange.startAll();
            var app = new TestApp(exchange.folder());
            int partition = app.createTopic(1, "releases", 1);
            app.publish(1, app.slice(partition, 0, "with room"));

            disk.leaveFree(reserve * 3 / 2);
            exchange.await(1, "short of room", status -> isRefusing(status));
            try (RawLink link = app.connect(1)) {
                link.send(new ToNode.Publish(List.of(app.slice(partition, 1, "short of room"))));
                assertThat(link.await(ToClient.Refused.class).reason()).isEqualTo(Refusal.DISK_FULL);
            }
            // It led this partition, and still votes and serves.
            app.publish(0, app.slice(partition, 1, "short of room"));
            assertThat(app.read(1, partition, 2)).containsExactly("with room", "short of room");

            // Less is left than the others go on to log, so it must stop storing, and must be able to restart.
            disk.leaveFree(4L * Limits.MIB);
            victim.kill();
            victim.start();
            exchange.await(1, "reachable", _ -> true);
            for (int sequence = 2; sequence < 10; sequence++) {
                app.publish(0, app.slice(partition, sequence, new byte[Limits.MIB]));
            }

            disk.makeRoom();
            exchange.await(
                    1, "current and with room", status -> status.standing() == Standing.CURRENT && !isRefusing(status));
            assertThat(app.publish(1, app.slice(partition, 10, "with room again")))
                    .isEqualTo(10);
            assertThat(app.read(1, partition, 11)).hasSize(11);
            assertThat(victim.log()).contains("refuses publishes", "stores no more batches", "takes publishes again");
            assertThat(exchange.unexpectedExits()).isEmpty();
        }
    }

    @Test
    void sigtermStopsANodeCleanlyAndAloneItServesWhatItHolds() throws InvalidProofException {
        try (var exchange = LocalExchange.start(folder, 4)) {
            var app = new TestApp(exchange.folder());
            int partition = app.createTopic(0, "releases", 1);
            app.publish(0, app.slice(partition, 0, "kept"));
            // A later acknowledgement shows that the first certificate has been synced.
            app.publish(0, app.slice(partition, 1, "later"));
            app.publish(0, app.slice(partition, 2, "last"));

            for (LocalNode node : exchange.nodes()) {
                node.stop();
                assertThat(node.log()).contains("Stopped cleanly.").doesNotContain("ERROR");
            }
            exchange.node(0).start();
            exchange.await(0, "cut off", status -> status.standing() == Standing.CUT_OFF);
            assertThat(app.read(0, partition, 1)).startsWith("kept");
        }
    }

    private static boolean isRefusing(NodeStatus status) {
        return status.counters().getOrDefault("disk.refusing", 0L) == 1;
    }

    private static void awaitTopic(LocalExchange exchange, int member) {
        exchange.await(member, "aware of the topic", status -> status.governanceHeight() > 0);
    }
}
