package org.tallystick.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.tallystick.client.model.TopicPartition;

class StartingGapsTest {
    private static final TopicPartition FIRST = new TopicPartition("brief", 0);

    @Test
    void onlyWhatPrecedesTheReaderAndItsFirstMessageIsExcused() {
        var gaps = new StartingGaps();
        gaps.expect(FIRST, CompletableFuture.completedFuture(100L));

        assertThat(gaps.includes(FIRST, 100)).isTrue();
        assertThat(gaps.includes(FIRST, 101)).isFalse();
        assertThat(gaps.includes(new TopicPartition("brief", 1), 1)).isFalse();

        gaps.onMessageOf(FIRST, _ -> CompletableFuture.completedFuture(100L));
        assertThat(gaps.includes(FIRST, 100)).isFalse();
    }

    @Test
    void whatWasStillKeptAtTheFirstMessageOfAnyPartitionIsMissed() {
        var second = new TopicPartition("brief", 1);
        var gaps = new StartingGaps();
        gaps.expect(second, CompletableFuture.completedFuture(100L));

        gaps.onMessageOf(FIRST, _ -> CompletableFuture.completedFuture(30L));
        gaps.onMessageOf(FIRST, _ -> CompletableFuture.completedFuture(60L));

        assertThat(gaps.includes(second, 30)).isTrue();
        assertThat(gaps.includes(second, 31)).isFalse();
    }
}
