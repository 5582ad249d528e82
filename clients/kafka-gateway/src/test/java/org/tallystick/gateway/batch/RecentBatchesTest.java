package org.tallystick.gateway.batch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.tallystick.client.model.Content;

class RecentBatchesTest {
    private final RecentBatches.Room room = new RecentBatches.Room(1_000);
    private final RecentBatches recent = new RecentBatches();

    @Test
    void aBatchIsFoundWhereverItBeginsButOnlyAmongTheRecordsThatWereLogged() {
        room.note(recent, 10, checksums(1, 2, 3));

        assertThat(recent.holdsBeginningOf(checksums(2, 3, 4), 13)).isTrue();
        assertThat(recent.holdsBeginningOf(checksums(2, 4), 13)).isFalse();
        assertThat(recent.holdsBeginningOf(checksums(3), 12)).isFalse();
    }

    @Test
    void anEarlierGatewaysRecordsAreUnknownUntilFiveBatchesHaveFollowedThem() {
        LongStream.range(10, 14).forEach(position -> room.note(recent, position, checksums(position)));
        assertThat(recent.countUnknown(3, 14)).isEqualTo(7);

        room.note(recent, 14, checksums(14));

        assertThat(recent.countUnknown(3, 15)).isZero();
        assertThat(recent.countUnknown(3, 17))
                .as("which it sent after this one's")
                .isEqualTo(2);
    }

    @Test
    void soAreThoseThatHadToMakeRoom() {
        room.note(recent, 0, checksums(1));

        room.note(new RecentBatches(), 0, checksums(LongStream.range(0, 200).toArray()));

        assertThat(recent.countUnknown(0, 1)).isOne();
    }

    private static int[] checksums(long... stampsMillis) {
        return RecentBatches.checksumsOf(stamped(stampsMillis));
    }

    private static List<Content> stamped(long... stampsMillis) {
        return LongStream.of(stampsMillis)
                .mapToObj(millis -> new Content(null, new byte[1], List.of(), millis))
                .toList();
    }
}
