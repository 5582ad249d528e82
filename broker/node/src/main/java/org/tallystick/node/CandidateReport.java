package org.tallystick.node;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.ledger.log.Limits;
import org.tallystick.node.http.HttpRoutes;
import org.tallystick.node.http.Response;
import org.tallystick.transport.FileLimit;

/** What a candidate tells its operator, in its log and on its HTTP port. It is healthy, and never ready. */
final class CandidateReport {
    private static final Logger LOG = LoggerFactory.getLogger(CandidateReport.class);
    private static final Duration REPEAT_GAP = Duration.ofSeconds(30);
    private static final String DONE = "has caught up. Once all your nodes have, run `tally roster accept`.";

    private final NodeConfig config;
    private volatile String progress = "has not caught up.";
    private volatile @Nullable String obstacle;
    private long loggedAtNanos = System.nanoTime();

    CandidateReport(NodeConfig config) {
        this.config = config;
    }

    /** @param problem why it could not vote in its seat, or null */
    void onObstacle(@Nullable String problem) {
        if (problem != null && !problem.equals(obstacle)) {
            LOG.warn(
                    "This node could not vote in its seat, so the members do not count on it. {} It tries again every second, but reads {} only when it starts.",
                    problem,
                    config.file());
        }
        obstacle = problem;
    }

    void onProgress(long bytesFetched, boolean isCaughtUp, boolean hasRoom, CandidatePorts ports) {
        String before = progress;
        if (!isCaughtUp) {
            progress = hasRoom ? "has not caught up." : "waits for room on its disk.";
        } else if (obstacle != null) {
            progress = "has caught up, but could not vote. " + obstacle;
        } else if (ports.isReachedByAQuorum()) {
            progress = DONE;
        } else if (ports.peerAddress() == null) {
            progress = "looks for the proposal for its seat.";
        } else {
            progress = "has caught up, and waits until " + config.seat().quorum() + " members have reached it at "
                    + ports.peerAddress() + ". If this lasts, check that address, \"peerListen\" and both firewalls.";
        }
        boolean isDue = !progress.equals(DONE) && System.nanoTime() - loggedAtNanos >= REPEAT_GAP.toNanos();
        if (isDue || !progress.equals(before)) {
            loggedAtNanos = System.nanoTime();
            LOG.info("This node has fetched {} MiB, and {}", bytesFetched / Limits.MIB, progress);
        }
    }

    HttpRoutes routes() {
        return new HttpRoutes()
                .get("/metrics", _ -> Response.of(200, "text/plain; version=0.0.4; charset=utf-8", ""))
                .get("/health", _ -> verdict(null))
                .get("/ready", _ -> verdict("This node has no seat yet, and " + progress));
    }

    private Response verdict(@Nullable String problem) {
        var body = JsonNodeFactory.instance
                .objectNode()
                .put("ok", problem == null)
                .put("problem", problem)
                .put("healthy", true)
                .put("obstacle", obstacle)
                .put("exchange", config.seat().roster().exchange().toString())
                .put("member", config.memberName())
                .put("group", config.seat().groupId())
                .put("openFileLimit", FileLimit.ofThisProcess());
        return Response.of(problem == null ? 200 : 503, "application/json", body + "\n");
    }
}
