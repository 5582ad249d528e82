package org.tallystick.ledger.audit;

import java.util.List;
import java.util.stream.IntStream;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.proof.ProofCache;
import org.tallystick.ledger.proof.Verifier;
import org.tallystick.ledger.roster.GroupTree;
import org.tallystick.ledger.roster.Roster;

/** A partition, under the name by which an auditor knows it. */
public record AuditedLog(int group, int partition, String name) {
    public static final AuditedLog GOVERNANCE =
            new AuditedLog(GroupTree.ROOT, Catalog.GOVERNANCE_PARTITION, "the governance log");

    public static AuditedLog of(Topic topic, int index) {
        int id = topic.partitionId(index);
        return new AuditedLog(topic.groupOf(index), id, topic.name() + "/" + index + " (partition ID " + id + ")");
    }

    public static List<AuditedLog> allOf(Topic topic) {
        return IntStream.range(0, topic.partitionCount())
                .mapToObj(index -> of(topic, index))
                .toList();
    }

    /** One that takes no other group's word for this log. */
    public Verifier verifier(Roster roster, ProofCache cache) {
        return new Verifier(roster, cache, (anyGroup, anyPartition) -> anyGroup == group && anyPartition == partition);
    }
}
