package org.tallystick.acceptance.cli;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.tallystick.consensus.recovery.NodeReport;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.node.NodeConfig;
import org.tallystick.node.local.ExchangeFolder;

/** A member's report in a recovery's folder, for tests that have it say something else. */
record ReportFile(Path recovery, ExchangeFolder exchange, int member) {
    private static final String FIRST_LINE = "tallystick-recovery-report-1\n";

    NodeReport read() throws IOException {
        byte[] bytes = Files.readAllBytes(path());
        return ByteReader.decode(
                        Arrays.copyOfRange(bytes, FIRST_LINE.length() + Integer.BYTES, bytes.length),
                        NodeReport.WithSignature::read)
                .report();
    }

    void write(NodeReport report) throws IOException {
        NodeConfig node = NodeConfig.read(exchange.configFile(member));
        byte[] signed = report.signedBy(node.keys().signing(), exchange.roster().exchange())
                .encode();
        Files.write(
                path(),
                ByteBuffer.allocate(FIRST_LINE.length() + Integer.BYTES + signed.length)
                        .put(FIRST_LINE.getBytes(StandardCharsets.US_ASCII))
                        .putInt(signed.length)
                        .put(signed)
                        .array());
    }

    private Path path() {
        return recovery.resolve(exchange.roster().memberName(member) + ".report");
    }
}
