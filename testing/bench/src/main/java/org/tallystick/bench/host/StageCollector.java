package org.tallystick.bench.host;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLConnection;
import java.util.ArrayList;
import java.util.List;
import org.tallystick.bench.folder.Json;
import org.tallystick.bench.folder.NodeStages;
import org.tallystick.bench.folder.RunFolder;
import org.tallystick.node.stages.StageTimes;

/** Keeps asking one node for its {@code /stages}, because a node that is killed takes them with it. */
final class StageCollector {
    private static final ObjectMapper NODE_JSON = new ObjectMapper();
    private static final int GAP_MILLIS = 2_000;

    private final int node;
    private final URI stages;
    private final long startMillis;
    private final List<StageTimes.Second> seconds = new ArrayList<>();

    /** @param startMillis the date of the run's second 0 */
    StageCollector(int node, URI stages, long startMillis) {
        this.node = node;
        this.stages = stages;
        this.startMillis = startMillis;
    }

    Void askUntilInterrupted() throws InterruptedException {
        while (true) {
            ask();
            Thread.sleep(GAP_MILLIS);
        }
    }

    synchronized void writeTo(RunFolder folder) throws IOException {
        ask();
        Json.write(folder.stagesFile(node), new NodeStages(node, startMillis, seconds));
    }

    private synchronized void ask() {
        long since = seconds.isEmpty() ? startMillis - 1000 : seconds.getLast().atMillis();
        byte[] answer;
        try {
            URLConnection connection =
                    URI.create(stages + "?since=" + since).toURL().openConnection();
            connection.setConnectTimeout(GAP_MILLIS);
            connection.setReadTimeout(GAP_MILLIS);
            try (InputStream in = connection.getInputStream()) {
                answer = in.readAllBytes();
            }
        } catch (IOException frozenOrDown) {
            // The next question covers these seconds too.
            return;
        }
        try {
            seconds.addAll(List.of(NODE_JSON.readValue(answer, StageTimes.Second[].class)));
        } catch (IOException e) {
            System.err.println("Cannot read the answer of " + stages + ": " + e.getMessage());
        }
    }
}
