package org.tallystick.gateway.produce;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.errors.UnknownServerException;
import org.junit.jupiter.api.Test;
import org.tallystick.client.model.Content;
import org.tallystick.gateway.batch.IncomingBatch;
import org.tallystick.gateway.claim.RecoveryDoubt;
import org.tallystick.gateway.habits.ClientSoftware;

/** Batches 1 to 5 were in flight at the recovery, and may be logged. */
class DoubtedBatchesTest {
    private static final long SINCE_MILLIS = 1000;

    private DoubtedBatches doubted = new DoubtedBatches(new RecoveryDoubt(SINCE_MILLIS, true, false, 1));
    private long nowMillis = SINCE_MILLIS;
    private int epoch;

    private boolean takes(int sequence, int batch) {
        var record = new Content(null, new byte[] {(byte) batch}, List.of(), 1L);
        try {
            doubted.requireNew(new IncomingBatch(7, (short) epoch, sequence, List.of(record), 1), nowMillis);
            return true;
        } catch (UnknownServerException e) {
            return false;
        }
    }

    /** Each begins an epoch. */
    private List<Integer> takenOf(int... batches) {
        return IntStream.of(batches)
                .filter(batch -> {
                    epoch++;
                    return takes(0, batch);
                })
                .boxed()
                .toList();
    }

    @Test
    void fiveBatchesFailAndAllThatFollowAreTaken() {
        assertThat(takes(40, 1)).isFalse();

        assertThat(takenOf(2, 3, 4, 5, 6)).containsExactly(6);
        assertThat(takes(1, 7)).isTrue();
    }

    @Test
    void aBatchWhoseAnswerIsLostCountsOnce() {
        assertThat(takenOf(1, 1, 2, 2, 2, 3, 4, 5, 5, 6)).containsExactly(6);
    }

    @Test
    void aNewBatchThatComesBeforeRenumberedOnesDoesNotCount() {
        assertThat(takenOf(1)).isEmpty();
        epoch++;
        assertThat(takes(4, 6)).isFalse();

        assertThat(takenOf(2, 3, 4, 5, 7)).containsExactly(7);
    }

    /** Like kafkajs, which may have any number of sends that wait to be tried again. */
    @Test
    void aClientThatKeepsItsEpochIsNeverTrusted() {
        assertThat(IntStream.range(1, 20).filter(batch -> takes(0, batch))).isEmpty();
    }

    @Test
    void aBatchThatHasWaitedSinceBeforeTheRecoveryDoesNotCount() {
        nowMillis--;
        assertThat(takenOf(0)).isEmpty();
        nowMillis++;

        assertThat(takenOf(1, 2, 3, 4, 5, 6)).containsExactly(6);
    }

    @Test
    void norDoesOneThatAFrozenGatewayFindsInItsSocket() {
        doubted = new DoubtedBatches(new RecoveryDoubt(SINCE_MILLIS, false, true, 1));

        assertThat(takenOf(0, 1, 2, 3, 4, 5, 6)).containsExactly(6);
    }

    @Test
    void theDoubtAlsoEndsOnceFifteenNewBatchesOfOneEpochAreLogged() {
        log(14, ClientSoftware.JAVA);
        epoch++;
        log(14, ClientSoftware.JAVA);
        assertThat(doubted.isOver()).isFalse();

        log(1, ClientSoftware.JAVA);

        assertThat(takenOf(1)).containsExactly(1);
    }

    @Test
    void butNotForAClientThatMayHaveAnyNumberUnsettled() {
        log(100, ClientSoftware.UNNAMED);

        assertThat(doubted.isOver()).isFalse();
    }

    private void log(int batches, ClientSoftware sender) {
        for (int n = 0; n < batches; n++) {
            doubted.onLoggedAsNew(new IncomingBatch(7, (short) epoch, n, List.of(), 1, sender, null));
        }
    }
}
