package org.tallystick.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.client.Publisher;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.faults.NodeInThisJvm;
import org.tallystick.node.NodeConfig;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.node.local.Founding;
import org.tallystick.node.local.LocalExchange;

/** What the commands and the console show of four members with three groups. */
@Timeout(300)
class ExchangeOverviewTest {
    private static final ObjectMapper JSON = new ObjectMapper();

    private Path folder;
    private LocalExchange exchange;
    private final List<String> httpOfCustoms = new ArrayList<>();

    @BeforeEach
    void start(@TempDir Path temporary) throws IOException {
        folder = temporary;
        ExchangeFolder files = Founding.onLoopback(folder.resolve("exchange"), 4, 3);
        for (int group = 0; group < 3; group++) {
            httpOfCustoms.add(
                    String.valueOf(NodeConfig.read(files.configFile(0, group)).httpListen()));
        }
        Path config = files.configFile(0, 0);
        Files.writeString(
                config,
                Files.readString(config)
                        .replace("\"keys\"", "\"ownNodes\": " + JSON.writeValueAsString(httpOfCustoms) + ", \"keys\""));
        exchange = LocalExchange.start(files.path(), 4, NodeInThisJvm::new);
    }

    @AfterEach
    void stop() {
        exchange.close();
    }

    private TallyProcess.Result tally(String arguments) {
        return TallyProcess.tally(folder, Map.of("TALLY_PROFILE", "exchange/client.profile"), arguments)
                .finish();
    }

    @Test
    void describeShowsEachPartitionOfATopicThatHasGrown() throws IOException {
        tally("topic create orders --partitions 2 --groups 1").succeeded();
        tally("topic grow orders --partitions 4 --groups 7").failedSaying("no group 7");
        assertThat(tally("topic grow orders --partitions 4 --spread 2")
                        .succeeded()
                        .err())
                .contains("a key's later messages");
        tally("topic grow orders --partitions 3").failedSaying("can only rise");
        try (TallyClient client = TallyClient.connect(exchange.folder().profileFile(), ClientOptions.DEFAULT);
                Publisher publisher = client.newPublisher(PublisherOptions.DEFAULT)) {
            publisher
                    .send(OutgoingMessage.of("orders", new byte[10]).withPartition(3))
                    .join();
        }

        JsonNode rows =
                JSON.readTree(tally("topic describe orders --json").succeeded().out());

        assertThat(rows.findValuesAsText("group")).startsWith("1", "1").containsExactlyInAnyOrder("1", "1", "0", "2");
        assertThat(rows.findValuesAsText("nextOffset")).containsExactly("0", "0", "0", "1");
        assertThat(exchange.roster().memberNames()).containsAll(rows.findValuesAsText("leader"));
        assertThat(tally("topic describe orders").succeeded().out()).contains("4 partitions", "MESSAGES/S");

        exchange.folder()
                .issue(1, "rival")
                .write(folder.resolve("rival.profile"), exchange.folder().rosterFile());
        assertThat(tally("topic describe orders --profile rival.profile")
                        .failedSaying("read")
                        .lines())
                .anyMatch(line -> line.matches("0 +1 +1 +[a-z-]+( +\\?){4}"));
        tally("topic grow orders --partitions 9 --profile rival.profile").failedSaying("belongs to customs");
    }

    @Test
    void statusAndTheConsoleLeadToTheUnwellNodesAndNewTopicsAvoidTheirGroup() throws Exception {
        exchange.node(exchange.folder().nodeNumber(0, 1)).kill();

        assertThat(tally("status --summary").succeeded().lines())
                .anyMatch(line -> line.matches("customs +3 +[0-2] +1 .*"))
                .anyMatch(line -> line.matches("customs +1 +\\S+ +no answer.*"));
        assertThat(JSON.readTree(
                        tally("status --member customs --json").succeeded().out()))
                .hasSize(3);
        tally("status --group 3").failedSaying("no group 3");
        try (InputStream page = URI.create("http://" + httpOfCustoms.getFirst() + "/console/nodes")
                .toURL()
                .openStream()) {
            List<String> states = JSON.readTree(page).findValuesAsText("state");
            assertThat(states).map("NO_ANSWER"::equals).containsExactly(false, true, false);
        }

        exchange.node(exchange.folder().nodeNumber(1, 1)).kill();
        tally("topic create orders --partitions 4 --spread 2").succeeded();

        assertThat(JSON.readTree(tally("topic describe orders --json")
                                .succeeded()
                                .out())
                        .findValuesAsText("group"))
                .containsOnly("0", "2");
        tally("status --summary").failedSaying("Groups 0,2: 4 of 4", "Group 1: HALTED");
    }
}
