package org.tallystick.ledger.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.knownbugs.KnownBug;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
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
        assertThat(all.encode().length).isLessThanOrEqualTo(221);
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
    void norANamedIdIfAllWereOfTheKindThatExpires() {
        EndedRows all = lose(keys(1000, 5000));

        assertThat(keys(1000, NAMED)).noneMatch(key -> all.bars(key, AFTER));
    }

    @Test
    void norAHigherInstanceOfTheSameCredential() {
        assertThat(ended.bars(new RowKey(desk.name(), desk.signer(), ~1L, 0, 0), AFTER))
                .isFalse();
    }

    /** Each of 200 governance batches ends one credential. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3, 4, 200})
    void aLossBarsAllThatItLostAndUpToThreeDecisionsBarNothingElse(int lost) {
        List<RowKey> keys = keys(200, NAMED);
        var removals = new ArrayList<EndedRows>();
        keys.forEach(key -> removals.add(EndedRows.of(key, removals.size() + 1, LOST)));
        EndedRows all = together(removals);
        Collections.shuffle(removals, random);
        assertThat(together(removals)).isEqualTo(all);
        assertThat(all.encode().length).isLessThanOrEqualTo(4 * 128 + 93);

        int kept = keys.size() - lost;
        EndedRows.Decisions log = (height, hash) -> hash.equals(height <= kept ? LOST : KEPT);
        for (EndedRows rows : List.of(all, all.followedBy(EndedRows.of(gateway, 201, KEPT), log))) {
            assertThat(keys.subList(kept, keys.size())).allMatch(key -> rows.bars(key, log));
            if (lost < EndedRows.MOST_ENDINGS) {
                assertThat(keys.subList(0, kept)).noneMatch(key -> rows.bars(key, log));
                assertThat(keys(1000, NAMED)).noneMatch(key -> rows.bars(key, log));
            }
        }
    }

    @Test
    @KnownBug("NEW-CORE-17")
    void aHundredBarNoNamedIdOfAnother() {
        EndedRows all = lose(keys(100, NAMED));

        assertThat(keys(100, NAMED)).noneMatch(key -> all.bars(key, AFTER));
    }

    /** One lost decision retired a named ID of the desk, and another revoked a thief. The next removal merges their sets. */
    @Test
    void aThiefsDistantExpiryBarsNoDefaultIdOfAnotherCredential() {
        assertThat(barsTheDesksDefaultIdIfAThiefsExpiresAt(1L << 61)).isFalse();
    }

    @Test
    void eachListedCredentialIsBarredUpToTheMinuteOfItsOwnLastExpiry() {
        var keys = new ArrayList<RowKey>();
        IntStream.range(0, EndedIds.MOST_LISTED - 1).forEach(minute -> keys.add(key(60_000L * minute + 2)));
        keys.add(key(1L << 61));
        EndedRows all = ByteReader.decode(lose(keys).encode(), EndedRows::read);

        assertThat(keys).allMatch(key -> all.bars(key, AFTER));
        assertThat(keys)
                .noneMatch(key -> all.bars(new RowKey(key.name(), key.signer(), key.ending() + 60_000, 0, 0), AFTER));
        Collections.shuffle(keys, random);
        assertThat(all).isEqualTo(lose(keys));
        assertThat(all.encode()).hasSize(221);
    }

    @Test
    void aSetOfLevelOneKeepsItsBytesAndItsSharedExpiry() {
        byte[] bytes =
                new ByteWriter().i64(500_000).i64(0).u32(2).u32(1).u32(2).u32(0).toArray();
        EndedIds ids = ByteReader.decode(bytes, EndedIds::read);

        assertThat(ids.encode()).isEqualTo(bytes);
        assertThat(ids.covers(new RowKey(1, 0, 500_000, 0, 0))).isTrue();
        assertThat(ids.and(EndedIds.of(key(1L << 61))).covers(new RowKey(2, 0, 500_000, 0, 0)))
                .isTrue();
        assertThat(ids.covers(new RowKey(1, 0, 500_001, 0, 0))).isFalse();
    }

    @Test
    void controlTheThiefsIdHasExpired() {
        assertThat(barsTheDesksDefaultIdIfAThiefsExpiresAt(1000)).isFalse();
    }

    private boolean barsTheDesksDefaultIdIfAThiefsExpiresAt(long expiryMillis) {
        EndedRows rows = ended.followedBy(EndedRows.of(key(expiryMillis), 6, LOST), BEFORE)
                .followedBy(EndedRows.of(gateway, 5, KEPT), AFTER);
        return rows.bars(RowKey.ofRenewable(desk.name(), desk.signer(), KEPT, 5000), AFTER);
    }

    private List<RowKey> keys(int count, long ending) {
        return Stream.generate(() -> key(ending)).limit(count).toList();
    }

    private RowKey key(long ending) {
        return new RowKey(random.nextLong() >>> Byte.SIZE, random.nextLong(), ending, 0, 0);
    }

    private static EndedRows lose(List<RowKey> keys) {
        return together(keys.stream().map(key -> EndedRows.of(key, 5, LOST)).toList());
    }

    private static EndedRows together(List<EndedRows> removals) {
        return removals.stream()
                .reduce((earlier, later) -> earlier.followedBy(later, BEFORE))
                .orElseThrow();
    }
}
