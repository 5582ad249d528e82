package org.tallystick.gateway.produce;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.knownbugs.KnownBug;

class RetryOrderTest {
    private final RetryOrder order = new RetryOrder();
    private final List<Integer> sent = new ArrayList<>();
    private long nowNanos;

    @Test
    void batchesThatComeBackInReverseAreSentAsTheyFirstCame() {
        refuse(1, 2, 3);
        refuse(3, 2, 1);

        offer(3, 2);
        assertThat(sent).isEmpty();
        offer(2, 3, 1, 4);

        assertThat(sent).containsExactly(1, 2, 3, 4);
        assertThat(order.isEmpty()).isTrue();
    }

    @Test
    void equalBatchesThatWereUnderWayTogetherEachKeepTheirPlace() {
        refuse(1, 1, 2);

        offer(2, 1, 1);

        assertThat(sent).containsExactly(1, 1, 2);
    }

    @Test
    void oneThatHasExpiredHoldsTheOthersUpForTenSecondsAndTheyKeepTheirOrder() {
        refuse(1, 2, 3);

        for (int seconds = 0; seconds <= 10; seconds++) {
            offer(3, 2);
        }
        assertThat(sent).isEmpty();
        offer(3, 2);

        assertThat(sent).containsExactly(2, 3);
    }

    @Test
    void aFurtherOutageDoesNotCountTowardsThose() {
        refuse(1, 2);
        offer(2);
        nowNanos += TimeUnit.MINUTES.toNanos(1);
        refuse(2);

        offer(2, 1);

        assertThat(sent).containsExactly(1, 2);
    }

    @Test
    void aProducerGoesOnThoughEachBatchExpiresAfterItsFirstTry() {
        refuse(0);

        for (int batch = 1; batch <= 23; batch++) {
            offer(batch);
        }

        assertThat(sent).containsExactly(22, 23);
    }

    @Test
    void onceTheClientHasRetriedASlowBatchThatCrossesARefusalDoesNotOvertake() {
        refuseAndAnswer(1, 7);

        offer(2);
        offer(3, 2);
        offer(2, 3, 1);

        assertThat(sent).containsExactly(1, 2, 3);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 4, 7})
    void aBatchThatFollowsOneThatWasGivenUpIsSentByItsLastTryOrItsFourth(int tries) {
        refuseAndAnswer(1, tries);

        for (int n = 1; n < Math.min(tries, 4); n++) {
            offer(2, 3);
        }
        offer(tries == 1 ? new int[] {2, 3} : new int[] {3, 2});

        assertThat(sent).containsExactly(2, 3);
    }

    /** After an outage that outlasts its delivery timeout, no batch of a busy producer lives for four tries. */
    @Test
    void itIsSentAtOnceIfMoreAreMissingThanCanBeUnderWay() {
        for (int batch = 1; batch <= 5; batch++) {
            refuseAndAnswer(batch, 4);
        }

        offer(6);

        assertThat(sent).containsExactly(6);
    }

    /** Both have two tries. The gateway sees the same of a client that has more, and will send the first again. */
    @KnownBug("GW-1201")
    @Test
    void oneThatWasUnderWayWithABatchThatIsGivenUpIsSentByItsLastTry() {
        refuse(1, 2);
        refuseAndAnswer(1, 1);

        offer(2);

        assertThat(sent).containsExactly(2);
    }

    private void refuseAndAnswer(int batch, int times) {
        for (int n = 0; n < times; n++) {
            nowNanos += TimeUnit.SECONDS.toNanos(1);
            order.onRefused(new RetryOrder.Try(batch, nowNanos, CompletableFuture.completedFuture(nowNanos)), nowNanos);
        }
    }

    /** The gateway sees what it sees of a producer that has given the first batch up. */
    @KnownBug("GW-701")
    @Test
    void aBatchThatCrossesARefusalAndIsASecondOnItsWayDoesNotOvertakeTheRetry() {
        order.onRefused(new RetryOrder.Try(1, nowNanos, CompletableFuture.completedFuture(nowNanos)), nowNanos);

        offer(2, 1);

        assertThat(sent).containsExactly(1, 2);
    }

    private void refuse(int... batches) {
        nowNanos += TimeUnit.SECONDS.toNanos(1);
        for (int batch : batches) {
            order.onRefused(tryOf(batch), nowNanos);
        }
    }

    /** Those that do not get their turn go back to the client. */
    private void offer(int... batches) {
        nowNanos += TimeUnit.SECONDS.toNanos(1);
        var turns = new ArrayList<CompletableFuture<Void>>();
        for (int batch : batches) {
            turns.add(new CompletableFuture<>());
            turns.getLast().thenRun(() -> sent.add(batch));
            order.await(tryOf(batch), nowNanos, turns.getLast());
        }
        turns.forEach(turn -> turn.cancel(false));
    }

    /** Its answer is held up behind another, so any later request may have crossed it. */
    private RetryOrder.Try tryOf(int batch) {
        return new RetryOrder.Try(batch, nowNanos, new CompletableFuture<>());
    }
}
