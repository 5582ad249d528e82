package org.tallystick.client.engine.metadata;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.tallystick.client.engine.route.Link;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.engine.verify.TrustedRoster;
import org.tallystick.ledger.governance.PlacementProof;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** Asks a member for the proof of one topic. Look-ups of the same name share a question. */
final class PlacementFetcher {
    private record Question(Link link, String topic) {}

    private final Scheduler scheduler;
    private final TrustedRoster trusted;
    private final Map<Question, List<Consumer<List<PlacementProof>>>> open = new HashMap<>(0);

    PlacementFetcher(Scheduler scheduler, TrustedRoster trusted) {
        this.scheduler = scheduler;
        this.trusted = trusted;
    }

    /**
     * Calls back with verified proofs of its placements, or with none.
     *
     * @param recovery the last of group 0 that the member names
     */
    void fetch(Link link, String topic, int recovery, Consumer<List<PlacementProof>> then) {
        var question = new Question(link, topic);
        List<Consumer<List<PlacementProof>>> askers = open.computeIfAbsent(question, any -> new ArrayList<>(1));
        askers.add(then);
        if (askers.size() > 1) {
            return;
        }
        link.askPastTheGate(id -> new ToNode.PlacementQuery(id, topic), answer -> {
            open.remove(question);
            // If the link ends or the proof is false, the next member in use is asked.
            if (answer != null) {
                List<PlacementProof> proofs =
                        answer instanceof ToClient.Placed placed && trusted.verify(placed, topic, recovery)
                                ? placed.proofs()
                                : List.of();
                askers.forEach(asker -> scheduler.later(() -> asker.accept(proofs)));
            }
        });
    }
}
