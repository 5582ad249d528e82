package org.tallystick.ledger.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.knownbugs.KnownBug;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.crypto.Digest;

/** Two governance logs have other batches at height 5. */
class EndedRowsTest {
    private static final Digest LOST = new Digest(1, 0, 0, 0);
    private static final Digest KEPT = new Digest(2, 0, 0, 0);
    private static final EndedRows.Decisions BEFORE = (height, hash) -> hash.equals(LOST);
    private static final EndedRows.Decisions AFTER = (height, hash) -> hash.equals(KEPT);

    private static final long NAMED = -1;

    private final Random random = new Random(1);
    private final RowKey desk = new RowKey(1, 0, -1, 0, 0);
    private final RowKey gateway = new RowKey(2, 0, -1, 0, 0);
    private final EndedRows ended = EndedRows.of(desk, 5, LOST);

    @Test
    void onlyALostDecisionBarsACredentialAndOnlyItsOwnMembers() {
        assertThat(ended.bars(desk, BEFORE)).isFalse();
        assertThat(ended.bars(desk, AFTER)).isTrue();
        assertThat(ended.bars(gateway, AFTER)).isFalse();
        assertThat(ended.bars(new RowKey(1L << 56 | 1, 0, -1, 0, 0), AFTER)).isFalse();
    }

    @Test
    void aDecisionAfterTheLossNeitherLiftsTheBarNorWidensIt() {
        EndedRows later = ended.followedBy(EndedRows.of(gateway, 5, KEPT), AFTER);

        assertThat(later.bars(desk, AFTER)).isTrue();
        assertThat(later.bars(gateway, AFTER)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 16, 17, 1000})
    void everyEndedIdStaysBarredInAnyOrderAndInABoundedSize(int count) {
        List<RowKey> keys = Stream.generate(() -> key(random.nextBoolean() ? NAMED : random.nextInt(1000)))
                .limit(count)
                .toList();
        EndedRows all = ByteReader.decode(lose(keys).encode(), EndedRows::read);

        assertThat(keys).allMatch(key -> all.bars(key, AFTER));
        var shuffled = new ArrayList<>(keys);
        Collections.shuffle(shuffled, random);
        assertThat(all).isEqualTo(lose(shuffled));
        assertThat(all.encode().length).isLessThanOrEqualTo(137);
    }

    @Test
    void sixteenCredentialsBarNoOther() {
        EndedRows all = lose(keys(EndedIds.MOST_LISTED, NAMED));

        assertThat(keys(100_000, NAMED)).noneMatch(key -> all.bars(key, AFTER));
    }

    @Test
    void anyNumberBarNoIdThatExpiresLater() {
        EndedRows all = lose(keys(1000, 5000));

        assertThat(keys(1000, 5001)).noneMatch(key -> all.bars(key, AFTER));
    }

    @Test
    @KnownBug("NEW-CORE-17")
    void aHundredBarNoNamedIdOfAnother() {
        EndedRows all = lose(keys(100, NAMED));

        assertThat(keys(100, NAMED)).noneMatch(key -> all.bars(key, AFTER));
    }

    private List<RowKey> keys(int count, long ending) {
        return Stream.generate(() -> key(ending)).limit(count).toList();
    }

    private RowKey key(long ending) {
        return new RowKey(random.nextLong() >>> Byte.SIZE, random.nextLong(), ending, 0, 0);
    }

    private static EndedRows lose(List<RowKey> keys) {
        return keys.stream()
                .map(key -> EndedRows.of(key, 5, LOST))
                .reduce((earlier, later) -> earlier.followedBy(later, BEFORE))
                .orElseThrow();
    }
}
