package org.tallystick.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.config.ConfigException;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.SeatChange;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.node.local.Founding;

/** The first of five members leaves, and only its own running node learns of that. No node's files can be read any more. */
@Tag("slow")
@Timeout(180)
class RunningNodeInAResizeTest {
    private final BlockingQueue<Node> startsOfTheLeaver = new LinkedBlockingQueue<>();
    private final List<String> hostsAmongFour = new CopyOnWriteArrayList<>();
    private final AtomicBoolean hasLostAPort = new AtomicBoolean();

    @Test
    void noNodeReadsItsSettingsOrKeysAgainOrEndsForAPortThatIsBusyForAMoment(@TempDir Path folder) throws Exception {
        ExchangeFolder files = Founding.onLoopback(folder, 5);
        Roster later = ProvenChanges.first(files, SeatChange.leaving(1, 0));
        NodeConfig leaver = NodeConfig.read(files.configFile(0));
        Path named = files.configFile(1);
        int port = files.roster().group(0).node(1).peerAddress().port();
        Files.writeString(
                named, Files.readString(named).replaceFirst("\\{", "{ \"peerListen\": \"localhost:" + port + "\","));
        List<GroupRun> runs = IntStream.range(0, 4)
                .mapToObj(member ->
                        new GroupRun(() -> NodeConfig.read(files.configFile(member)), this::start, (_, _) -> {}))
                .toList();
        List<Thread> threads = runs.stream().map(Thread.ofPlatform()::start).toList();
        try {
            while (!runs.stream().allMatch(GroupRun::isServing)) {
                assertThat(threads).allMatch(Thread::isAlive);
                Thread.sleep(10);
            }
            for (int member = 0; member < runs.size(); member++) {
                Files.writeString(files.configFile(member), "{ half edited");
                Files.writeString(files.keyFile(member, 0), "behind a passphrase");
            }

            RosterStore.keepIfLater(later, leaver);
            startsOfTheLeaver.take().endWait();

            threads.getFirst().join();
            assertThat(runs.getFirst().refusal()).hasMessageContaining("has left the exchange");
            while (hostsAmongFour.size() < 3) {
                assertThat(runs.subList(1, 4)).allMatch(run -> run.refusal() == null);
                Thread.sleep(10);
            }
            assertThat(hasLostAPort).isTrue();
            assertThat(hostsAmongFour).as("no name is looked up again").containsOnly("127.0.0.1");
        } finally {
            runs.forEach(GroupRun::askToStop);
            for (Thread thread : threads) {
                thread.join();
            }
        }
    }

    private Node start(NodeConfig config) {
        boolean isAmongFour = config.seat().memberCount() == 4;
        if (isAmongFour && !hasLostAPort.getAndSet(true)) {
            throw new ConfigException("Cannot listen for peers");
        }
        Node node = Node.start(config, Interceptors.DIRECT, (_, _) -> {});
        if (isAmongFour) {
            hostsAmongFour.add(config.peerListen().host());
        } else if (config.seat().member() == 0) {
            startsOfTheLeaver.add(node);
        }
        return node;
    }
}
