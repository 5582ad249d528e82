package org.tallystick.client.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.tallystick.client.model.Bookmarks.Bookmark;

class BookmarksTest {
    private static final TopicPartition READERS = new TopicPartition("orders", 0);
    private static final TopicPartition GROUPS = new TopicPartition("orders", 1);

    private final Bookmarks first = Bookmarks.NONE.with(Map.of(READERS, at(1), GROUPS, at(10)));

    @Test
    void aSaveLeavesAlonePartitionsThatWereCommittedAfterTheReaderCopiedThem() {
        Bookmarks saved = save(first, READERS, 2);
        Bookmarks committed = first.with(Map.of(GROUPS, at(900)));

        assertThat(committed.unlessFollowedBy(saved).byPartition()).isEqualTo(Map.of(READERS, at(2), GROUPS, at(900)));
    }

    @Test
    void andThoseThatItHadSavedBeforeACommitFollowedThat() {
        Bookmarks saved = save(first, GROUPS, 11);
        Bookmarks committed =
                first.unlessFollowedBy(saved).with(Map.of(GROUPS, at(900))).plain();
        Bookmarks savedAgain = save(saved, READERS, 2);

        assertThat(committed.unlessFollowedBy(savedAgain).byPartition())
                .isEqualTo(Map.of(READERS, at(2), GROUPS, at(900)));
    }

    @Test
    void theCopiesCountOnceTheCommitsHaveExpired() {
        assertThat(Bookmarks.NONE.unlessFollowedBy(save(first, READERS, 2)).byPartition())
                .isEqualTo(Map.of(READERS, at(2), GROUPS, at(10)));
    }

    private static Bookmarks save(Bookmarks held, TopicPartition partition, long offset) {
        return Bookmarks.decode(
                held.asNextNativeSave().withSaved(Map.of(partition, at(offset))).encode());
    }

    private static Bookmark at(long offset) {
        return new Bookmark(offset, null, "");
    }
}
