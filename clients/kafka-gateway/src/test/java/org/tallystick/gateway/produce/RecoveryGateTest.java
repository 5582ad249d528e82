package org.tallystick.gateway.produce;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Content;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.gateway.batch.BatchOutcome;

/** A search after recovery 1 has let a record through, which is still under way when recovery 2 comes. */
class RecoveryGateTest implements RecoveryGate.Holder {
    private static final Content RECORD = new Content(null, new byte[] {1}, List.of(), 1L);
    private static final SharedIds.Id OWN = new SharedIds.Id(1, 1);

    private final RecoveryGate gate = new RecoveryGate(this, Runnable::run);
    private final CompletableFuture<Integer> written = new CompletableFuture<>();
    private final CompletableFuture<BatchOutcome> sending = new CompletableFuture<>();
    private final LoggedRecords logged = new LoggedRecords();
    private boolean canSearch = true;
    private boolean isAbandoned;

    RecoveryGateTest() {
        gate.guard(0, 1);
        gate.onSent(
                new RecoveredLogs.Stretch(new TopicPartition("orders", 0), 0),
                PlacedRecords.of(OWN, 0, List.of(RECORD)),
                sending);
    }

    @Test
    void itIsSignedAgainOnlyOnceTheClaimIsWritten() {
        logged.add(OWN, 1, 0, RECORD);
        assertThat(gate.latestToSignFor(1, 2)).as("in another group").isEqualTo(2);

        assertThat(allowedAfterTheWrite()).isEqualTo(2);
        assertThat(isAbandoned).isFalse();
    }

    @Test
    void theGatewayStopsIfTheRecordHasComeBackUnderALostRun() {
        sending.complete(new BatchOutcome(0, List.of(), ClientException.outcomeUnknown("It timed out")));
        logged.add(new SharedIds.Id(2, 1), 1, 0, RECORD);

        assertThat(allowedAfterTheWrite()).isEqualTo(1);
        assertThat(isAbandoned).isTrue();
    }

    @Test
    void orIfItCannotTell() {
        canSearch = false;

        assertThat(allowedAfterTheWrite()).isEqualTo(1);
        assertThat(isAbandoned).isTrue();
    }

    @Test
    void anAcknowledgedRecordNeedsNoSearch() {
        canSearch = false;
        sending.complete(new BatchOutcome(1, List.of(), null));

        assertThat(allowedAfterTheWrite()).isEqualTo(2);
    }

    private int allowedAfterTheWrite() {
        assertThat(gate.latestToSignFor(0, 2)).isEqualTo(1);
        written.complete(2);
        return gate.latestToSignFor(0, 2);
    }

    @Override
    public CompletableFuture<Integer> writeClaim() {
        return written;
    }

    @Override
    public CompletableFuture<Optional<LoggedRecords>> search(RecoveredLogs.Stretch stretch) {
        return CompletableFuture.completedFuture(Optional.of(logged).filter(_ -> canSearch));
    }

    @Override
    public void abandonClaim() {
        isAbandoned = true;
    }
}
