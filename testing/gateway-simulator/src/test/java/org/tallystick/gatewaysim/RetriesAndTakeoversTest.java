package org.tallystick.gatewaysim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.tallystick.gateway.habits.ClientSoftware;
import org.tallystick.gateway.wire.GatewayStanding;

/** P1, P2 and P4 for batches that come again, or late. */
class RetriesAndTakeoversTest extends GatewayStory {
    @Test
    void newRecordsUnderTrimmedNumbersAreNotAcknowledgedThoughARetryIs() {
        SimulatedGateway gateway = startGateway(0);
        logAndTrim(gateway, "first");

        assertThat(produce(gateway, batch(7, 0, 0, "first"))).isEqualTo(Errors.NONE);
        assertThat(produce(gateway, batch(7, 0, 0, "second"))).isEqualTo(Errors.UNKNOWN_SERVER_ERROR);
        assertThat(produce(gateway, ClientSoftware.JAVA, batch(7, 0, 0, "second")))
                .isEqualTo(Errors.UNKNOWN_SERVER_ERROR);

        assertThat(produce(gateway, batch(7, 1, 0, "third"))).isEqualTo(Errors.NONE);
        assertThat(log()).containsExactly("first", "third");
    }

    @Test
    void norDoesASuccessorAcknowledgeThem() {
        SimulatedGateway holder = startGateway(0);
        SimulatedGateway standby = startGateway(1);
        logAndTrim(holder, "first");

        holder.kill();

        assertThat(produce(standby, batch(7, 0, 0, "second"))).isEqualTo(Errors.UNKNOWN_SERVER_ERROR);
    }

    @Test
    void notEvenForAClientThatCallsItselfJavas() {
        SimulatedGateway holder = startGateway(0);
        SimulatedGateway standby = startGateway(1);
        logAndTrim(holder, "first");
        holder.kill();

        assertThat(produce(standby, ClientSoftware.JAVA, batch(7, 0, 0, "second")))
                .isEqualTo(Errors.UNKNOWN_SERVER_ERROR);
    }

    private void logAndTrim(SimulatedGateway gateway, String value) {
        createTopic(gateway, 1, Duration.ofSeconds(10));
        assertThat(produce(gateway, batch(7, 0, 0, value))).isEqualTo(Errors.NONE);
        exchange.runUntilExpired(exchange.context().checker().placedTopic(TOPIC).orElseThrow());
        pass(Duration.ofSeconds(10));
    }

    @Test
    void aStandbyWhoseClockIsDaysAheadRecognisesARetryAndGoesOn() {
        SimulatedGateway holder = startGateway(0);
        SimulatedGateway standby = startGateway(1, Duration.ofDays(3));
        logFirst(holder);

        holder.kill();

        assertThatFirstIsRecognisedBy(standby);
    }

    @Test
    void soDoesAGatewayWhoseClockLeapsWhileItRuns() {
        SimulatedGateway gateway = startGateway(0);
        logFirst(gateway);

        gateway.dateErrorMillis = Duration.ofDays(3).toMillis();

        assertThatFirstIsRecognisedBy(gateway);
    }

    @Test
    void aDoubtOutlivesAGatewayWhoseClockIsBehind() {
        SimulatedGateway gateway = startGateway(0);
        logFirst(gateway);
        gateway.kill();
        issueNewKeys();
        startGateway(0, Duration.ofHours(-1)).kill();

        assertThat(produce(startGateway(0), batch(7, 0, 0, "first"))).isEqualTo(Errors.UNKNOWN_SERVER_ERROR);
        assertThat(log()).containsExactly("first");
    }

    private void logFirst(SimulatedGateway gateway) {
        createTopic(gateway, 1, Duration.ofDays(7));
        assertThat(produce(gateway, batch(7, 0, 0, "first"))).isEqualTo(Errors.NONE);
    }

    private void assertThatFirstIsRecognisedBy(SimulatedGateway gateway) {
        assertThat(produce(gateway, batch(7, 0, 0, "first"))).isEqualTo(Errors.NONE);
        assertThat(produce(gateway, batch(7, 0, 1, "second"))).isEqualTo(Errors.NONE);
        assertThat(produce(gateway, batch(8, 0, 0, "another's"))).isEqualTo(Errors.NONE);
        assertThat(log()).containsExactly("first", "second", "another's");
    }

    @Test
    void aReplacedGatewayDoesNotLogWhatLayInItsSockets() {
        SimulatedGateway holder = startGateway(0);
        SimulatedGateway standby = startGateway(1);
        createTopic(holder, 1, Duration.ofDays(1));
        assertThat(produce(holder, plainBatch("1"))).isEqualTo(Errors.NONE);
        holder.isFrozen = true;
        var _ = ask(holder, plainBatch("2"), 9);
        assertThat(produce(standby, plainBatch("2"))).isEqualTo(Errors.NONE);
        assertThat(produce(standby, plainBatch("3"))).isEqualTo(Errors.NONE);

        holder.isFrozen = false;
        pass(Duration.ofSeconds(10));

        assertThat(log()).containsExactly("1", "2", "3");
    }

    @Test
    void norWhatWasOnItsWayWhenItWasCutOff() {
        SimulatedGateway holder = startGateway(0);
        SimulatedGateway standby = startGateway(1);
        var _ = logOneAndHoldUpTwo(holder);
        assertThat(produce(standby, plainBatch("2"))).isEqualTo(Errors.NONE);
        assertThat(produce(standby, plainBatch("3"))).isEqualTo(Errors.NONE);
        holder.deliverThatSlice();
        pass(Duration.ofSeconds(10));

        assertThat(log()).containsExactly("1", "2", "3");
    }

    @Test
    void aRetryThatComesAnHourLateIsRecognised() {
        SimulatedGateway gateway = startGateway(0);
        logFirst(gateway);
        gateway.kill();
        exchange.cutPowerEverywhere();
        pass(Duration.ofHours(1));
        startGateway(0).kill();

        assertThatFirstIsRecognisedBy(startGateway(0));
    }

    /** Only the date shows for how long a machine has been suspended. */
    @Test
    void aHolderThatWakesFromSuspensionDoesNotCountOnItsClaim() {
        SimulatedGateway gateway = startGateway(0);
        var standing = new CompletableFuture<GatewayStanding>();

        gateway.threads.getFirst().execute(() -> {
            gateway.dateErrorMillis += Duration.ofSeconds(30).toMillis();
            standing.complete(gateway.apps.report().standing());
        });
        exchange.runUntil(standing::isDone);

        assertThat(standing).isCompletedWithValue(GatewayStanding.CUT_OFF);
    }

    /** GW-206. Its producer has been told nothing of the outcome, and no order holds between producers. */
    @Test
    void aBatchWithAnUnknownOutcomeMayBeLoggedOnceBehindAnotherProducersNewerOne() {
        SimulatedGateway holder = startGateway(0);
        SimulatedGateway standby = startGateway(1);
        CompletableFuture<ApiMessage> answer = logOneAndHoldUpTwo(holder);
        assertThat(produce(standby, batch(7, 0, 0, "3"))).isEqualTo(Errors.NONE);
        assertThat(log()).containsExactly("1", "3");

        holder.deliverThatSlice();
        pass(Duration.ofSeconds(60));

        assertThat(log()).containsExactly("1", "3", "2");
        assertThat(answer).isDone();
        if (!answer.isCompletedExceptionally()) {
            assertThat(errorIn(answer)).isIn(Errors.REQUEST_TIMED_OUT, Errors.NOT_LEADER_OR_FOLLOWER);
        }
    }

    /** CONN-1606. So a worker of MirrorMaker or Connect that starts from old progress copies records again, and loses none. */
    @Test
    void aNewProducersRecordIsLoggedThoughAnEarlierProducerHasLoggedTheSameBytes() {
        SimulatedGateway gateway = startGateway(0);
        logFirst(gateway);

        assertThat(produce(gateway, batch(7, 0, 0, "first"))).as("a retry").isEqualTo(Errors.NONE);
        assertThat(produce(gateway, batch(8, 0, 0, "first"))).isEqualTo(Errors.NONE);
        assertThat(produce(gateway, batch(8, 0, 1, "second"))).isEqualTo(Errors.NONE);

        assertThat(log()).containsExactly("first", "first", "second");
    }

    private CompletableFuture<ApiMessage> logOneAndHoldUpTwo(SimulatedGateway holder) {
        createTopic(holder, 1, Duration.ofDays(1));
        assertThat(produce(holder, plainBatch("1"))).isEqualTo(Errors.NONE);
        holder.isCutOffByItsNextSlice = true;
        CompletableFuture<ApiMessage> answer = ask(holder, plainBatch("2"), 9);
        pass(Duration.ofSeconds(10));
        assertThat(holder.isCutOff).isTrue();
        return answer;
    }
}
