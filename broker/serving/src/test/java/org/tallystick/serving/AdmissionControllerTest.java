package org.tallystick.serving;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.inspect.AuthenticSlice;
import org.tallystick.ledger.governance.Courier;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.wire.Refusal;
import org.tallystick.ledger.wire.Standing;

/** Admission control in front of a model exchange: one shared queue of a fixed speed, and then a fixed distance. */
class AdmissionControllerTest {
    private static final int MILLIS = 1_000;
    private static final int SECONDS = 1_000_000;
    private static final int BULK_BYTES = 128 * Limits.KIB;
    private static final int HEALTHY = 1;
    private static final int FROZEN = 2;
    private static final int ELSEWHERE = 3;
    /** Its leader has a queue of its own. */
    private static final int SLOW = 4;

    private static final int SLOW_BYTES_PER_MICRO = 5;

    private record Due(long atMicros, Submission slice) {}

    private final FakeNode node = new FakeNode();
    private final PriorityQueue<Due> underWay = new PriorityQueue<>(Comparator.comparingLong(Due::atMicros));
    private final List<Sender> senders = new ArrayList<>();
    private int bytesPerMicro = 20;
    private long distanceMicros = 5 * MILLIS;
    /** A slow disk finishes all that it has been given in one sync, so many microseconds apart. */
    private long syncMicros = 1;

    private long busyUntilMicros;
    private long slowUntilMicros;
    private long longestQueueMicros;
    private int slicesLetIn;

    @Test
    void aFloodGetsAllTheCapacityAndKeepsTheSharedQueueShort() {
        var quiet = new Sender(node.customs, 100, 10 * MILLIS, HEALTHY);
        runFor(SECONDS);
        var flood = new Sender(node.bank, BULK_BYTES, MILLIS, HEALTHY);
        runFor(SECONDS / 5);
        assertThat(longestQueueMicros).as("before it is known for a flood").isLessThan(70 * MILLIS);
        longestQueueMicros = 0;
        runFor(9 * SECONDS / 5);

        assertThat(flood.acknowledged() * BULK_BYTES).isGreaterThan(36_000_000);
        assertThat(longestQueueMicros).isLessThan(40 * MILLIS);
        assertThat(quiet.unanswered()).isLessThan(8);
        assertThat(flood.client.refusals()).isEmpty();
        assertThat(flood.client.isPaused).as("it sends six times what fits").isTrue();
    }

    @Test
    void aConnectionIsReadAgainAsSoonAsItsLongQueueHasShrunk() {
        node.honoursDelays = true;
        bytesPerMicro = 1000;
        FakeClient busy = node.connect(node.bank);
        for (int sequence = 0; !busy.isPaused; sequence++) {
            busy.publish(
                    node.slice(node.bank, node.bank.keys().signing(), HEALTHY, sequence, List.of(new byte[500_000])));
        }

        for (int millis = 0; millis < 50; millis++) {
            runFor(MILLIS);
        }

        assertThat(gauge("waiting-bytes")).isZero();
        assertThat(busy.isPaused).isFalse();
    }

    @Test
    void aFloodThatComesThroughEveryNodeLosesItsBurstAtOnce() {
        new Sender(node.customs, 100, 10 * MILLIS, HEALTHY);
        runFor(SECONDS);
        new Sender(node.bank, BULK_BYTES, MILLIS, HEALTHY);
        for (int millis = 0; millis < 150; millis++) {
            longestQueueMicros = millis < 80 ? 0 : longestQueueMicros;
            // The other six nodes' floods, each as fast as this one's.
            node.certifyRange(ELSEWHERE, 1, 6 * bytesPerMicro * MILLIS);
            runFor(MILLIS);
        }

        assertThat(longestQueueMicros).isLessThan(25 * MILLIS);
    }

    @Test
    void aFloodsQueueDoesNotGrowHoweverLongItLasts() {
        bytesPerMicro = 1;
        new Sender(node.customs, 100, 100 * MILLIS, HEALTHY);
        runFor(SECONDS);
        new Sender(node.bank, BULK_BYTES, 50 * MILLIS, HEALTHY);
        runFor(130 * SECONDS);
        long soonMicros = longestQueueMicros;
        runFor(300 * SECONDS);

        assertThat(longestQueueMicros).isLessThan(2 * SECONDS).isLessThan(soonMicros * 2);
    }

    @Test
    void certificatesThatComeInClumpsDoNotPassForAHighRate() {
        bytesPerMicro = 2;
        IntStream.range(0, 20).forEach(i -> new Sender(node.newApp(0, "desk-" + i), 10_000, 200 * MILLIS, HEALTHY));
        runFor(SECONDS);
        syncMicros = SECONDS;
        IntStream.range(20, 60).forEach(i -> new Sender(node.newApp(0, "desk-" + i), 10_000, 200 * MILLIS, HEALTHY));
        long mostCreditBytes = 0;
        for (int i = 0; i < 400; i++) {
            runFor(10 * MILLIS);
            mostCreditBytes = i < 100 ? 0 : Math.max(mostCreditBytes, gauge("credit-bytes"));
        }

        assertThat(mostCreditBytes).as("half of what one sync takes").isLessThan(bytesPerMicro * syncMicros / 2);
        assertThat(longestQueueMicros).isLessThan(syncMicros / 2);
    }

    @Test
    void aFloodsQueueDoesNotGatherAtTheSlowestLeader() {
        bytesPerMicro = 100;
        new Sender(node.customs, 100, 10 * MILLIS, HEALTHY);
        runFor(SECONDS);
        new Sender(node.bank, BULK_BYTES / 2, MILLIS / 2, sent -> sent % 7 == 0 ? SLOW : HEALTHY);
        runFor(SECONDS);
        longestQueueMicros = 0;
        runFor(2 * SECONDS);

        assertThat(longestQueueMicros).isLessThan(40 * MILLIS);
    }

    @Test
    void aSenderThatWantsLessThanItsShareGetsItAllBesideAFlood() {
        new Sender(node.bank, BULK_BYTES, MILLIS, HEALTHY);
        var moderate = new Sender(node.customs, BULK_BYTES, 20 * MILLIS, HEALTHY);
        runFor(2 * SECONDS);

        assertThat(moderate.unanswered()).isLessThan(8);
    }

    @Test
    void aBusyPublisherIsNotBlamedForTheDelayOfOrdinaryTraffic() {
        bytesPerMicro = 100;
        new Sender(node.customs, 100, 10 * MILLIS, HEALTHY);
        runFor(SECONDS);
        distanceMicros = 100 * MILLIS;
        var busy = new Sender(node.bank, 2_000, MILLIS / 2, HEALTHY);
        runFor(2 * SECONDS);

        assertThat(busy.client.refusals()).isEmpty();
        assertThat(busy.unanswered()).as("what it sends in one delay").isLessThan(210);
    }

    @Test
    void publishersWaitForAdmissionWhileTheStoreIsBehind() {
        var sender = new Sender(node.customs, 100, 10 * MILLIS, HEALTHY);
        runFor(SECONDS);
        node.storePressure = 1;
        runFor(SECONDS);
        assertThat(sender.unanswered()).isGreaterThan(90);

        node.storePressure = 0;
        runFor(SECONDS / 2);
        assertThat(sender.unanswered()).isLessThan(8);
        assertThat(sender.client.refusals()).isEmpty();
    }

    @Test
    void whenTheExchangeSlowsDownABusySenderWaitsNoLongerThanTheOthers() {
        var busy = new Sender(node.bank, 16_000, 2 * MILLIS, HEALTHY);
        List<Sender> modest = IntStream.range(0, 8)
                .mapToObj(_ -> new Sender(node.customs, 16_000, 16 * MILLIS, HEALTHY))
                .toList();
        runFor(6 * SECONDS);
        bytesPerMicro = 12;
        runFor(4 * SECONDS);

        // Served in order, all would be a second behind. With equal shares the busy one would be two.
        assertThat(busy.unanswered() * busy.gapMicros).isLessThan(3L * SECONDS / 2);
        assertThat(modest).allMatch(sender -> sender.unanswered() * sender.gapMicros < 3L * SECONDS / 2);
    }

    @Test
    void aSenderThatGoesBeyondItsBaselineRateIsAFlood() {
        var quiet = new Sender(node.customs, 100, 10 * MILLIS, HEALTHY);
        var backFill = new Sender(node.bank, BULK_BYTES, 25 * MILLIS, HEALTHY);
        runFor(4 * SECONDS);
        backFill.gapMicros = MILLIS;
        runFor(SECONDS);
        longestQueueMicros = 0;
        runFor(2 * SECONDS);

        assertThat(longestQueueMicros).isLessThan(70 * MILLIS);
        assertThat(quiet.unanswered()).isLessThan(8);
    }

    @Test
    void aLongStallLetsInOnlyATrickle() {
        IntStream.range(0, 40).forEach(_ -> new Sender(node.bank, 60_000, 500 * MILLIS, FROZEN));
        runFor(SECONDS);
        int letIn = slicesLetIn;
        runFor(5 * SECONDS);

        assertThat(slicesLetIn - letIn).isBetween(1, letIn / 2);
    }

    @Test
    void distanceAloneHoldsNothingBack() {
        distanceMicros = 150 * MILLIS;
        var far = new Sender(node.bank, BULK_BYTES, 12 * MILLIS, HEALTHY);
        runFor(4 * SECONDS);

        assertThat(far.unanswered()).isLessThan(16);
    }

    @Test
    void aPathThatHasBecomeLongerIsLearnedEvenInAFlood() {
        new Sender(node.customs, 100, 10 * MILLIS, HEALTHY);
        runFor(SECONDS);
        var flood = new Sender(node.bank, BULK_BYTES, 5 * MILLIS, HEALTHY);
        runFor(SECONDS);
        distanceMicros = 200 * MILLIS;
        runFor(20 * SECONDS);
        int before = flood.acknowledged();
        runFor(2 * SECONDS);

        assertThat((flood.acknowledged() - before) * BULK_BYTES).isGreaterThan(36_000_000);
    }

    @Test
    void ordinaryTrafficThatIsTooMuchWaitsOutsideConsensus() {
        List<Sender> crowd = IntStream.range(0, 200)
                .mapToObj(i -> new Sender(node.newApp(0, "desk-" + i), 4_000, 200 * MILLIS, HEALTHY))
                .toList();
        runFor(2 * SECONDS);
        bytesPerMicro = 2;
        runFor(2 * SECONDS);
        longestQueueMicros = 0;
        int before = slicesLetIn;
        runFor(20 * SECONDS);

        assertThat(longestQueueMicros).as("less than a leader is allowed").isLessThan(500 * MILLIS);
        assertThat(slicesLetIn - before).as("all that the exchange can take").isGreaterThan(9_000);
        IntSummaryStatistics backlogs =
                crowd.stream().mapToInt(Sender::unanswered).summaryStatistics();
        assertThat(backlogs.getMax() - backlogs.getMin()).as("all wait alike").isLessThan(5);
    }

    @Test
    void aJobRunsAtFullSpeedFromItsFirstSliceAndSoonAfterAPause() {
        bytesPerMicro = 100;
        distanceMicros = 20 * MILLIS;
        new Sender(node.customs, 100, 10 * MILLIS, HEALTHY);
        runFor(SECONDS);
        var job = new Sender(node.bank, 56_000, 2 * MILLIS, HEALTHY);
        runFor(SECONDS / 2);
        assertThat(node.serving.counters()).containsEntry("clients.slices-held", 0L);

        busyUntilMicros = node.nowMicros + 100 * MILLIS;
        runFor(250 * MILLIS);

        assertThat(job.unanswered()).as("what it sends in one delay").isLessThan(14);
    }

    @Test
    void aJobThatOutgrowsItsBurstKeepsItWhileItsSlicesAreOnTime() {
        bytesPerMicro = 100;
        distanceMicros = 40 * MILLIS;
        new Sender(node.customs, 100, 10 * MILLIS, HEALTHY);
        runFor(SECONDS);
        node.certifyRange(ELSEWHERE, 4, 500_000);
        var job = new Sender(node.bank, 56_000, 2 * MILLIS, HEALTHY);
        runFor(400 * MILLIS);

        assertThat(job.unanswered()).as("what it sends in one delay").isLessThan(24);
    }

    @Test
    void aQuietConnectionGoesAheadOfThoseThatHoldTheCredits() {
        for (FakeClient holder : useUpTheCredits()) {
            holder.publish(bulk(node.bank, FROZEN, 100));
        }
        Submission release = node.slice(node.customs, HEALTHY, 0, "release");
        node.connect(node.customs).publish(release);
        Submission first = node.submitted.getFirst().submission();
        node.submitted.clear();

        node.certify(first);
        node.runShard();

        assertThat(node.submitted.getFirst().submission().header()).isEqualTo(release.header());
    }

    /** Each of the crowd sends once, and together they send more than fits. */
    @Test
    void aCrowdOfQuietPublishersDoesNotStarveABusyOne() {
        bytesPerMicro = 2;
        var busy = new Sender(node.bank, 20_000, 50 * MILLIS, HEALTHY);
        runFor(SECONDS);
        for (int i = 0; i < 400; i++) {
            new Sender(node.newApp(0, "desk-" + i), 50_000, 100L * SECONDS, HEALTHY);
            runFor(20 * MILLIS);
        }

        assertThat(busy.unanswered() * busy.gapMicros).isLessThan(3L * SECONDS);
    }

    /** It sends a 25th of the group's traffic, and comes just as a failover makes every slice late. */
    @Test
    void aBusyPublisherThatHasMovedHereIsNotTakenForAFlood() {
        bytesPerMicro = 200;
        new Sender(node.customs, 100, 10 * MILLIS, HEALTHY);
        Runnable tenMillis = () -> {
            node.certifyRange(ELSEWHERE, 2, 1_000_000);
            runFor(10 * MILLIS);
        };
        IntStream.range(0, 700).forEach(_ -> tenMillis.run());
        distanceMicros = 150 * MILLIS;
        var moved = new Sender(node.newApp(0, "moved"), 78_000, 10 * MILLIS, HEALTHY);
        IntStream.range(0, 300).forEach(_ -> tenMillis.run());

        assertThat(moved.unanswered() * moved.gapMicros).isLessThan(300L * MILLIS);
    }

    @Test
    void aStallLeavesAMembersCreditsAsTheyWere() {
        new Sender(node.bank, 20_000, 2 * MILLIS, HEALTHY);
        runFor(10 * SECONDS);
        long before = gauge("credit-bytes");
        senders.clear();
        runFor(20 * SECONDS);
        new Sender(node.bank, 20_000, 2 * MILLIS, HEALTHY);
        runFor(10 * MILLIS);

        assertThat(gauge("credit-bytes")).isGreaterThan(before * 3 / 4);
    }

    @Test
    void aFrozenLeaderDoesNotUseUpAMembersCredits() {
        IntStream.range(0, 10).forEach(i -> new Sender(node.newApp(0, "desk-" + i), 20_000, 100 * MILLIS, FROZEN));
        var healthy = new Sender(node.customs, 100, 10 * MILLIS, HEALTHY);
        runFor(3 * SECONDS);

        assertThat(healthy.unanswered()).isLessThan(3);
    }

    @Test
    void aFrozenLeaderDoesNotHoldBackOtherPartitions() {
        new Sender(node.bank, BULK_BYTES, 25 * MILLIS, FROZEN);
        var healthy = new Sender(node.customs, BULK_BYTES, 10 * MILLIS, HEALTHY);
        int mostUnanswered = 0;
        for (int i = 0; i < 200; i++) {
            runFor(10 * MILLIS);
            mostUnanswered = Math.max(mostUnanswered, healthy.unanswered());
        }

        assertThat(mostUnanswered).isLessThan(5);
    }

    @Test
    void aWindowFullOfStuckSlicesOpensAgainByItself() {
        useUpTheCredits();
        int stuck = node.submitted.size();
        node.connect(node.customs).publish(bulk(node.customs, HEALTHY, 0));
        assertThat(node.submitted).hasSize(stuck);

        node.runFor(2 * NodeDurations.OVERLOAD_QUEUE_MICROS);

        assertThat(node.submitted).hasSize(stuck + 1);
    }

    @Test
    void anotherMembersAppsJamOnlyTheirOwnAdmission() {
        Submission stuck = node.slice(node.guest, node.guest.keys().signing(), FROZEN, 7, List.of(new byte[100_000]));
        for (int i = 0; i < 100; i++) {
            node.connect(node.guest).publish(stuck);
        }
        AdmissionSizes sizes = AdmissionSizes.DEFAULT;
        assertThat(node.submitted)
                .as("one member's floor and burst, which the last slice may overdraw")
                .hasSizeLessThanOrEqualTo((sizes.memberFloorBytes() + sizes.burstBytes()) / 100_000 + 1);
        node.submitted.clear();

        node.connect(node.customs).publish(node.slice(node.customs, HEALTHY, 0, "release"));

        assertThat(node.submitted).hasSize(1);
    }

    @Test
    void inAnOverloadAnotherMembersAppGainsNothingByComingHereButIsNotKeptOut() {
        var guest = new Sender(node.guest, 100, 10 * MILLIS, HEALTHY);
        IntStream.range(0, 200).forEach(i -> new Sender(node.newApp(0, "desk-" + i), 4_000, 200 * MILLIS, HEALTHY));
        runFor(2 * SECONDS);
        assertThat(guest.unanswered()).isLessThan(10);
        bytesPerMicro = 2;
        runFor(10 * SECONDS);

        assertThat(guest.unanswered() * guest.gapMicros).isBetween(1L * SECONDS, 2L * SECONDS);
    }

    @Test
    void aFloodHereDoesNotHoldUpAnotherMembersApp() {
        var guest = new Sender(node.guest, 100, 10 * MILLIS, HEALTHY);
        runFor(SECONDS);
        new Sender(node.bank, BULK_BYTES, MILLIS, HEALTHY);
        runFor(2 * SECONDS);

        assertThat(guest.unanswered()).isLessThan(8);
    }

    @Test
    void aSliceThatIsLoggedWhileItWaitsDoesNotGoIn() {
        useUpTheCredits();
        node.submitted.clear();
        FakeClient hedging = node.connect(node.customs);
        Submission hedged = bulk(node.customs, HEALTHY, 0);
        Submission next = bulk(node.customs, HEALTHY, 1);
        hedging.publish(hedged);
        hedging.publish(next);

        node.certify(hedged);
        node.runFor(4 * NodeDurations.PROBE_MICROS);

        assertThat(hedging.offsetsLogged()).hasSize(1);
        assertThat(node.submitted)
                .extracting(slice -> slice.submission().header())
                .containsExactly(next.header());
        assertThat(gauge("waiting-bytes")).isZero();
    }

    @Test
    void aMembersVoteDoesNotWaitBehindItsAppsTrafficButGoesInAlone() {
        Submission stuck =
                node.slice(node.customs, node.customs.keys().signing(), FROZEN, 7, List.of(new byte[10_000]));
        IntStream.range(0, 500).forEach(_ -> node.connect(node.customs).publish(stuck));
        assertThat(node.submitted).hasSizeLessThan(500);
        node.submitted.clear();
        FakeNode.App courier = node.newApp(0, Courier.NAME);

        node.connect(courier).publish(node.slice(courier, 0, 0, "vote"), node.slice(courier, 0, 1, "another"));

        assertThat(node.submitted).hasSize(1);
    }

    @Test
    void slicesThatTheReplicaDeclinesFreeTheirRoomAtOnce() {
        useUpTheCredits();
        List<AuthenticSlice> stuck = List.copyOf(node.submitted);
        node.connect(node.customs).publish(bulk(node.customs, HEALTHY, 0));

        stuck.forEach(slice -> node.serving.refused(slice.submission().header(), Refusal.DISK_FULL));
        node.runShard();

        assertThat(node.submitted).hasSize(stuck.size() + 1);
    }

    @Test
    void aClosedConnectionsSlicesKeepTheirRoomUntilTheyAreCertified() {
        useUpTheCredits().forEach(FakeClient::hangUp);
        List<AuthenticSlice> underWay = List.copyOf(node.submitted);
        node.connect(node.customs).publish(bulk(node.customs, HEALTHY, 0));
        assertThat(node.submitted).hasSize(underWay.size());

        underWay.forEach(slice -> node.certify(slice.submission()));
        node.runShard();

        assertThat(node.submitted).hasSize(underWay.size() + 1);
        assertThat(node.serving.shard(0).acknowledgements.sessionsOf(node.bank.publisher()))
                .isEmpty();
    }

    @Test
    void oneCertificateFreesTheRoomOfEveryCopyOfASlice() {
        FakeClient impatient = node.connect(node.customs);
        Submission slice = node.slice(node.customs, HEALTHY, 0, "release");
        impatient.publish(slice);
        impatient.publish(slice);
        assertThat(node.submitted).hasSize(2);

        node.certify(slice);
        node.runShard();

        assertThat(gauge("held-bytes")).isZero();
    }

    @Test
    void whatWaitsIsBoundedAndIsForgottenWithItsConnection() {
        useUpTheCredits();
        Submission slice = node.slice(node.bank, node.bank.keys().signing(), 1, 0, List.of(new byte[Limits.MIB]));
        List<FakeClient> crowd =
                IntStream.range(0, 140).mapToObj(_ -> node.connect(node.bank)).toList();
        crowd.forEach(client -> client.publish(slice));
        assertThat(crowd.getFirst().isPaused).isFalse();
        assertThat(crowd.get(70).isPaused).isTrue();
        assertThat(crowd.getLast().refusals()).containsExactly(Refusal.BUSY);

        crowd.forEach(FakeClient::hangUp);

        assertThat(gauge("waiting-bytes")).isZero();
    }

    @Test
    void aSliceSentAgainWhileItWaitsGoesInOnce() {
        useUpTheCredits();
        node.submitted.clear();
        FakeClient impatient = node.connect(node.customs);
        Submission slice = bulk(node.customs, HEALTHY, 0);
        impatient.publish(slice);
        impatient.publish(slice);

        node.runFor(4 * NodeDurations.PROBE_MICROS);

        assertThat(node.submitted).hasSize(1);
    }

    @Test
    void whatWaitsIsRefusedOnceTheNodeIsCutOff() {
        useUpTheCredits();
        FakeClient late = node.connect(node.customs);
        late.publish(bulk(node.customs, HEALTHY, 0));

        node.serving.standingChanged(Standing.CUT_OFF);
        node.runShard();

        assertThat(late.refusals()).containsExactly(Refusal.UNAVAILABLE);
    }

    /** Returns the connections that hold them. */
    private List<FakeClient> useUpTheCredits() {
        var clients = new ArrayList<FakeClient>();
        while (gauge("held-bytes") < gauge("credit-bytes")) {
            clients.add(node.connect(node.bank));
            clients.getLast().publish(bulk(node.bank, FROZEN, clients.size()));
        }
        return clients;
    }

    private long gauge(String name) {
        return node.serving.counters().getOrDefault("admission." + name, -1L);
    }

    private Submission bulk(FakeNode.App app, int partition, long sequence) {
        return node.slice(app, app.keys().signing(), partition, sequence, List.of(new byte[BULK_BYTES]));
    }

    private void runFor(long micros) {
        for (long end = node.nowMicros + micros; node.nowMicros < end; ) {
            senders.forEach(Sender::sendWhatIsDue);
            node.submitted.forEach(slice -> order(slice.submission()));
            node.submitted.clear();
            while (!underWay.isEmpty() && underWay.peek().atMicros <= node.nowMicros) {
                node.certify(underWay.remove().slice);
            }
            node.run();
        }
    }

    private void order(Submission slice) {
        slicesLetIn++;
        if (slice.header().partition() == SLOW) {
            slowUntilMicros = Math.max(slowUntilMicros, node.nowMicros) + slice.sizeBytes() / SLOW_BYTES_PER_MICRO;
            longestQueueMicros = Math.max(longestQueueMicros, slowUntilMicros - node.nowMicros);
            underWay.add(new Due(slowUntilMicros + distanceMicros, slice));
        } else if (slice.header().partition() != FROZEN) {
            busyUntilMicros = Math.max(busyUntilMicros, node.nowMicros) + slice.sizeBytes() / bytesPerMicro;
            longestQueueMicros = Math.max(longestQueueMicros, busyUntilMicros - node.nowMicros);
            underWay.add(new Due(Math.ceilDiv(busyUntilMicros, syncMicros) * syncMicros + distanceMicros, slice));
        }
    }

    /** Sends at a steady rate, for as long as its socket is read. */
    private final class Sender {
        final FakeClient client;
        private final IntFunction<Submission> slices;
        private long gapMicros;
        private long dueMicros = node.nowMicros;
        private int offered;
        private int sent;

        Sender(FakeNode.App app, int bytes, long gapMicros, int partition) {
            this(app, bytes, gapMicros, _ -> partition);
        }

        Sender(FakeNode.App app, int bytes, long gapMicros, IntUnaryOperator partitions) {
            client = node.connect(app);
            var records = Records.of(List.of(new byte[bytes]));
            UnaryOperator<Submission> tagger = node.tagger(app);
            slices = sequence -> tagger.apply(
                    node.slice(app, app.keys().signing(), partitions.applyAsInt(sent++), sequence, records));
            this.gapMicros = gapMicros;
            senders.add(this);
        }

        void sendWhatIsDue() {
            for (; dueMicros <= node.nowMicros; dueMicros += gapMicros) {
                offered++;
                if (!client.isPaused) {
                    client.publish(slices.apply(offered));
                }
            }
        }

        int acknowledged() {
            return client.offsetsLogged().size();
        }

        int unanswered() {
            return offered - acknowledged();
        }
    }
}
