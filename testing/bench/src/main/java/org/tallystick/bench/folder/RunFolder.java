package org.tallystick.bench.folder;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The layout of a run's working folder. */
public record RunFolder(Path root) {
    /** Tells all parts when second 0 is. */
    public record Start(long epochMicros) {}

    /** Tells all parts that no message is intended from this time on, because the run must end early. */
    public record Cut(long atMicros, String reason) {}

    public RunFolder {
        root = root.toAbsolutePath().normalize();
    }

    public Path planFile() {
        return root.resolve("plan.json");
    }

    public Plan plan() throws IOException {
        return Json.readIfPresent(planFile(), Plan.class)
                .orElseThrow(() -> new IOException(
                        root + " holds no plan. Make one with 'tally bench prepare', or copy its folder here."));
    }

    /** The target's keys and configuration. */
    public Path exchange() {
        return root.resolve("exchange");
    }

    public Path startFile() {
        return root.resolve("start.json");
    }

    public Path cutFile() {
        return root.resolve("cut.json");
    }

    /** Present once nothing more is awaited, so that the run need not last until its deadline. */
    public Path finishedFile() {
        return root.resolve("finished");
    }

    public Path nodesReadyFile() {
        return root.resolve("status/nodes-ready");
    }

    public Path loadStatusFile(int process) {
        return root.resolve("status/load-" + process + ".json");
    }

    /** What the parts measured and recorded. Every file's name is unique, so machines' folders can be merged. */
    public Path results() {
        return root.resolve("results");
    }

    public Path loadResultFile(int process) {
        return results().resolve("load-" + process + ".json");
    }

    public Path acknowledgementsFile(int process) {
        return results().resolve("load-" + process + ".acknowledgements");
    }

    public Path deliveriesFile(int process) {
        return results().resolve("load-" + process + ".deliveries");
    }

    /** A machine's results are named after the first member on it. */
    public Path hostResultFile(int firstNode) {
        return results().resolve("nodes-" + firstNode + ".json");
    }

    public Path stagesFile(int node) {
        return results().resolve("stages-" + node + ".json");
    }

    public List<NodeStages> stages() throws IOException {
        var results = new ArrayList<NodeStages>();
        for (int node = 0, count = plan().nodeCount(); node < count; node++) {
            Json.readIfPresent(stagesFile(node), NodeStages.class).ifPresent(results::add);
        }
        return results;
    }

    public List<LoadResult> loadResults() throws IOException {
        var results = new ArrayList<LoadResult>();
        for (int process = 0, count = plan().loadProcesses(); process < count; process++) {
            Path file = loadResultFile(process);
            results.add(Json.readIfPresent(file, LoadResult.class)
                    .orElseThrow(() -> new IOException(file + " is missing. Let that load process finish, "
                            + "then copy its machine's results folder here.")));
        }
        return results;
    }

    public List<HostResult> hostResults() throws IOException {
        var results = new ArrayList<HostResult>();
        for (int node = 0, count = plan().nodeCount(); node < count; node++) {
            Json.readIfPresent(hostResultFile(node), HostResult.class).ifPresent(results::add);
        }
        return results;
    }
}
