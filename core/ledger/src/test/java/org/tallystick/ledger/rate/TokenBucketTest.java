package org.tallystick.ledger.rate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TokenBucketTest {
    private final TokenBucket fiveThenOneInTen = new TokenBucket(() -> 10, 5);

    @Test
    void aBurstGoesAtOnceAndALastingFlowIsHeldToTheRateHoweverLongItWasIdle() {
        for (long start : new long[] {-1_000_000, 0, 1_000_000}) {
            assertThat(takenAt(start)).isEqualTo(5);
            assertThat(LongStream.rangeClosed(start + 1, start + 1000)
                            .map(this::takenAt)
                            .sum())
                    .isEqualTo(100);
        }
    }

    @Test
    void bucketsOfOneIntervalFallDueTogether() {
        TokenBucket[] buckets = TokenBucket.several(2, 10, 1);
        buckets[0].spend(1001);
        buckets[1].spend(1008);

        assertThat(buckets[0].nextAt()).isEqualTo(buckets[1].nextAt()).isEqualTo(1010);
    }

    @Test
    void aDebtMustBePaidBeforeTheNextToken() {
        fiveThenOneInTen.spend(0, 25);

        assertThat(fiveThenOneInTen.tokens(0)).isEqualTo(-20);
        assertThat(takenAt(209)).isZero();
        assertThat(takenAt(210)).isEqualTo(1);
    }

    @Test
    void costsBelowOneTickAddUpEvenAfterAYearOfMicroseconds() {
        long now = 365L * 24 * 3600 * 1_000_000;
        TokenBucket bucket = TokenBucket.ofTime(0);
        for (int i = 0; i < 10_000; i++) {
            bucket.spendExactly(now, 0.3);
        }

        assertThat(bucket.timeToFill(now)).isBetween(2_970L, 3_030L);
    }

    @Test
    void addedTokensPayADebtButNeverExceedTheBurst() {
        fiveThenOneInTen.spend(0, 7);
        fiveThenOneInTen.add(4);
        assertThat(takenAt(0)).isEqualTo(2);

        fiveThenOneInTen.add(1000);
        assertThat(takenAt(0)).isEqualTo(5);
    }

    @Test
    void fillingAndEmptyingForgetWhatCameBefore() {
        fiveThenOneInTen.spend(0, 1000);
        fiveThenOneInTen.empty(0);
        assertThat(takenAt(0)).isZero();
        assertThat(takenAt(10)).isEqualTo(1);

        fiveThenOneInTen.fill();
        assertThat(takenAt(10)).isEqualTo(5);
    }

    @Test
    void aChangeOfRateScalesOnlyWhatIsStillOwed() {
        TokenBucket bucket = TokenBucket.ofTime(0);
        bucket.spend(0, 100);
        bucket.scaleSpent(60, 3);
        assertThat(bucket.timeToFill(60)).isEqualTo(120);

        bucket.scaleSpent(500, 3);
        bucket.spend(500, 10);
        assertThat(bucket.timeToFill(500)).isEqualTo(10);
    }

    private long takenAt(long now) {
        long taken = 0;
        while (taken < 1000 && fiveThenOneInTen.trySpend(now)) {
            taken++;
        }
        return taken;
    }
}
