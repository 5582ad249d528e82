package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.message.CheckpointsWanted;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Retention;

/** Any node can have a checkpoint made each minute, with no right to publish. That must not push records past a size limit (P1). */
class UnaskedCheckpointsTest {
    private static final long SECOND = 1_000_000;
    private static final int PARTITION = 1;
    private static final int MINUTES = 6;

    private final MemoryGroup group = new MemoryGroup(4);

    @Test
    void aLiarsCheckpointsPushNoRecordOutOfATopicWithASizeLimit() {
        var topic = new CreateTopic("topic", 1, new Retention(Retention.UNLIMITED, Limits.KIB), false, 1)
                .ownedBy(group.roster.memberName(0));
        group.submit(0, 0, 0, List.of(Catalog.GOVERNANCE_PARTITION), topic.encode());
        group.runFor(SECOND);
        group.hosts.getFirst().submit(group.firstSlices(0, PARTITION, IntStream.of(0), new byte[1]));

        for (int i = 0; i < 6 * MINUTES; i++) {
            group.runFor(10 * SECOND);
            var entry = new CheckpointsWanted.Entry(PARTITION, group.wallMillis());
            group.hosts.getLast().broadcast(new CheckpointsWanted(List.of(entry)));
        }

        List<Checkpoint> checkpoints = Objects.requireNonNull(
                        group.hosts.getFirst().log.get(PARTITION))
                .stream()
                .flatMap(range -> range.batches().stream())
                .map(Batch::checkpoint)
                .filter(Objects::nonNull)
                .toList();
        assertThat(checkpoints).hasSizeBetween(MINUTES - 1, MINUTES + 1);
        assertThat(checkpoints.getLast().start().head().nextOffset())
                .as("records trimmed")
                .isZero();
    }
}
