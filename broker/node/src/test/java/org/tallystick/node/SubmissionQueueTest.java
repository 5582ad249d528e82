package org.tallystick.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.consensus.inspect.AuthenticSlice;
import org.tallystick.consensus.inspect.Inspector;
import org.tallystick.ledger.crypto.SignatureCache;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Courier;
import org.tallystick.ledger.log.Limits;
import org.tallystick.node.assembly.SubmissionQueue;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.node.local.Founding;

class SubmissionQueueTest {
    @Test
    void aVoteGetsThroughToAReplicaThatIsBehindWithOtherTraffic(@TempDir Path folder) {
        ExchangeFolder files = Founding.onLoopback(folder, 4);
        NodeConfig config = NodeConfig.read(files.configFile(0));
        var inspector = new Inspector(
                config.seat(), config.seat()::roster, config.keys().agreement(), new SignatureCache(16), () -> 0);
        var bulk = (AuthenticSlice) inspector.inspect(new TestApp(files).slice(1, 0, new byte[Limits.MIB]), false);
        var vote = (AuthenticSlice) inspector.inspect(
                new TestApp(files, 0, Courier.NAME).slice(Catalog.GOVERNANCE_PARTITION, 0, "vote"), false);
        var queue = new SubmissionQueue(neverTaken -> {});
        while (queue.offer(bulk, _ -> {})) {}

        assertThat(queue.offer(vote, _ -> {})).isTrue();
    }
}
