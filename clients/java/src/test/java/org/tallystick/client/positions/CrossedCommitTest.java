package org.tallystick.client.positions;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.tallystick.client.model.Bookmarks.Bookmark;
import org.tallystick.client.model.TopicPartition;

/** A subscriber reads the gateway's table first and its group's own later, so a commit and a peer's save can come in between. */
class CrossedCommitTest {
    private static final TopicPartition OWN = new TopicPartition("orders", 0);
    private static final TopicPartition PEERS = new TopicPartition("orders", 1);
    private static final TopicPartition KAFKAS = new TopicPartition("refunds", 0);

    private GroupTable committed = GroupTable.EMPTY;
    private GroupTable saved = GroupTable.EMPTY;

    @Test
    void theOlderTablesCopyDoesNotUndoASave() {
        save(OWN, 1);
        commit(KAFKAS, 1);
        GroupTable older = committed;
        save(OWN, 2);

        commit(KAFKAS, 2);
        save(PEERS, 1);

        assertThat(new GroupPositions("billing", older, saved).in(OWN)).isEqualTo(at(2));
    }

    @Test
    void aCommitInThatVeryPartitionStillCountsAsAMove() {
        save(OWN, 2);
        commit(KAFKAS, 1);
        commit(OWN, 1);

        save(PEERS, 1);

        assertThat(positions().in(OWN)).isEqualTo(at(1));
        assertThat(positions().saveThatSet(OWN)).isZero();
    }

    private void save(TopicPartition partition, long offset) {
        saved = positions().afterSave(Map.of(), Map.of(partition, at(offset))).orElseThrow();
    }

    private void commit(TopicPartition partition, long offset) {
        Map<TopicPartition, Optional<Bookmark>> changes = Map.of(partition, Optional.of(at(offset)));
        if (positions().isWithANativeReader()) {
            saved = positions().fenceFor(changes);
        }
        committed = positions().afterCommit(changes, 1).orElseThrow();
    }

    private GroupPositions positions() {
        return new GroupPositions("billing", committed, saved);
    }

    private static Bookmark at(long offset) {
        return new Bookmark(offset, null, "");
    }
}
