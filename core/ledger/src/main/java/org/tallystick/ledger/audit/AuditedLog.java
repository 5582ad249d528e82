package org.tallystick.ledger.audit;

import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.TopicLayout;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.ProofCache;
import org.tallystick.ledger.proof.Verifier;
import org.tallystick.ledger.roster.GroupTree;
import org.tallystick.ledger.roster.Roster;

/** A partition, under the name by which an auditor knows it. */
public record AuditedLog(int group, int partition, String name) {
    public static final AuditedLog GOVERNANCE =
            new AuditedLog(GroupTree.ROOT, Catalog.GOVERNANCE_PARTITION, "the governance log");

    /** Every group keeps a copy. */
    public static AuditedLog governanceIn(int group) {
        return group == GroupTree.ROOT
                ? GOVERNANCE
                : new AuditedLog(
                        group, Catalog.GOVERNANCE_PARTITION, "group " + group + "'s copy of the governance log");
    }

    /** The group that signs its batches. */
    public int certifier() {
        return partition == Catalog.GOVERNANCE_PARTITION ? GroupTree.ROOT : group;
    }

    public static AuditedLog of(TopicLayout topic, int index) {
        int id = topic.partitionId(index);
        return new AuditedLog(topic.groupOf(index), id, topic.name() + "/" + index + " (partition ID " + id + ")");
    }

    public static List<AuditedLog> allOf(TopicLayout topic) {
        return IntStream.range(0, topic.partitionCount())
                .mapToObj(index -> of(topic, index))
                .toList();
    }

    /** Every proof must pass this as well as the {@link #verifier}, which takes the governance log from anybody who shows it. */
    public void checkHolds(BatchHeader header) throws InvalidProofException {
        InvalidProofException.check(
                header.partition() == partition, ChainAudit.placeOf(header) + " is of another partition");
    }

    /**
     * Checks the checkpoint that lets a stored copy lack its start. Thieves of retired keys could make one up, so their word stands
     * only if the copy holds that very batch, and its chain thus vouches for it.
     *
     * @param storedAt gives the hash of the copy's batch at a height, if it has one
     * @return false if the trim rests on retired keys alone
     */
    public boolean verifyTrim(Verifier verifier, CertifiedCheckpoint proof, LongFunction<Optional<Digest>> storedAt)
            throws InvalidProofException {
        BatchHeader header = proof.batch().header();
        checkHolds(header);
        try {
            verifier.verify(proof);
            return true;
        } catch (InvalidProofException byKeysInUse) {
            verifier.trustingRetiredKeys().verify(proof);
        }
        Optional<Digest> stored = storedAt.apply(header.height());
        InvalidProofException.check(
                stored.isEmpty() || stored.get().equals(header.hash()),
                "the checkpoint is signed by retired keys, and the log has another batch in its place");
        return stored.isPresent();
    }

    /** One that takes no other group's word for this log. */
    public Verifier verifier(Roster roster, ProofCache cache) {
        return new Verifier(
                roster, cache, (anyGroup, anyPartition) -> anyGroup == certifier() && anyPartition == partition);
    }
}
