package org.tallystick.acceptance.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.cli.TallyProcess.Result;
import org.tallystick.node.NodeConfig;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.node.local.Founding;
import org.tallystick.node.recovery.NodeRecovery;

/** A member signs one plan for each number of a recovery, whatever the file of its authority key is called. */
class OnePlanForEachNumberTest {
    private final Path folder;
    private final ExchangeFolder exchange;

    OnePlanForEachNumberTest(@TempDir Path folder) {
        this.folder = folder;
        exchange = Founding.onLoopback(folder.resolve("exchange"), 4);
    }

    @Test
    void aKeyUnderAnotherNameSignsTheSamePlanAndNoOther() throws IOException {
        Files.copy(exchange.authorityFile(0), folder.resolve("first.key"));
        Files.copy(exchange.authorityFile(1), folder.resolve("other-member.key"));
        for (int member = 0; member < 3; member++) {
            report(member);
        }
        supply(3);
        sign("first.key").succeeded();
        Files.move(folder.resolve("first.key"), folder.resolve("second.key"));
        sign("second.key").succeeded();
        Files.move(folder.resolve("second.key"), folder.resolve("third.key"));

        report(3);
        supply(4);

        sign("third.key").failedSaying("has signed another plan", "higher number");
        sign("other-member.key").succeeded();
    }

    @Test
    void aFileBesideTheNotesThatIsNotTextStopsNothing() throws IOException {
        Files.copy(exchange.authorityFile(0), folder.resolve("first.key"));
        Files.write(folder.resolve("._first.key.recoveries"), new byte[] {0, 5, (byte) 0xff});
        for (int member = 0; member < 3; member++) {
            report(member);
        }
        supply(3);

        sign("first.key").succeeded();
    }

    private void report(int member) throws IOException {
        nodeOf(member).report(1);
    }

    private void supply(int members) throws IOException {
        for (int member = 0; member < members; member++) {
            nodeOf(member).supply(List.of());
        }
    }

    private NodeRecovery nodeOf(int member) {
        return new NodeRecovery(NodeConfig.read(exchange.configFile(member)), folder.resolve("recovery"), _ -> {});
    }

    private Result sign(String key) {
        String options =
                " --authority " + key + " --without " + exchange.roster().memberName(3);
        return TallyProcess.tally(folder, Map.of(), "recover sign recovery --roster exchange/roster.json" + options)
                .finish();
    }
}
