package org.tallystick.gateway.groups;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.gateway.wire.LastRecoveries;

/** Notices recoveries on behalf of one group's consumers that check no leader epoch. Only the coordinator's thread calls it. */
final class RecoveryWatch {
    /** An offset in that partition was given out as one of the log after that recovery. */
    record Premise(TopicPartition partition, LastRecoveries.Last last) {}

    private final Map<Integer, Premise> byGroupOfNodes = new HashMap<>(0);

    void add(Premise premise) {
        byGroupOfNodes.putIfAbsent(premise.last.group(), premise);
    }

    void clear() {
        byGroupOfNodes.clear();
    }

    void look(LastRecoveries recoveries, Executor thread, Runnable onRecovery) {
        for (Premise premise : List.copyOf(byGroupOfNodes.values())) {
            var _ = recoveries
                    .of(premise.partition)
                    .thenAcceptAsync(
                            now -> {
                                if (now.number() > premise.last.number() && byGroupOfNodes.containsValue(premise)) {
                                    clear();
                                    onRecovery.run();
                                }
                            },
                            thread);
        }
    }
}
