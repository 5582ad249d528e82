package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.env.Tuning;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Relay;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.ledger.wire.Standing;

/** Who is found late, who steps down, and how trust returns. The times here are simulated, so they are the same on any machine. */
class LeaderHealthTest {
    private static final long MILLISECOND = 1_000;
    private static final long SECOND = 1_000_000;
    private static final int MEMBERS = 7;
    private static final int LEADER = 2;
    private static final int HOME = 3;

    /** Each member leads 90. Trade goes on in the first seven only. */
    private static final int PARTITIONS = 90 * MEMBERS;

    private static final List<Integer> BUSY =
            IntStream.rangeClosed(1, MEMBERS).boxed().toList();

    private record Held(long until, MemoryGroup.Host from, int to, PeerMessage message) {}

    private final MemoryGroup group = new MemoryGroup(MEMBERS);
    private final MemoryGroup.Host leader = group.hosts.get(LEADER);
    private final MemoryGroup.Host home = group.hosts.get(HOME);
    private final ArrayDeque<Held> held = new ArrayDeque<>();
    private long sequence;

    LeaderHealthTest() {
        group.createPartitions(PARTITIONS);
        trade(SECOND);
    }

    /** Writes to a partition of each leader, 25 times a second. */
    private void trade(long micros) {
        for (long end = group.now + micros; group.now < end; pass(40 * MILLISECOND)) {
            group.submit(HOME, 0, sequence++, BUSY, new byte[1]);
        }
    }

    private void pass(long micros) {
        for (long end = group.now + micros; group.now < end; group.runFor(MILLISECOND)) {
            while (!held.isEmpty() && held.element().until() <= group.now) {
                Held due = held.remove();
                due.from().deliver(due.to(), due.message());
            }
        }
    }

    private void delay(MemoryGroup.Host from, long micros, BiPredicate<Integer, PeerMessage> which) {
        from.reaches = (to, message) ->
                !(which.test(to, message) && held.add(new Held(group.now + micros, from, to, message)));
    }

    private long timeToPublishIn(int partition) {
        long start = group.now;
        group.submit(HOME, 0, 0, List.of(partition), new byte[1]);
        while (home.height(partition) == 0 && group.now < start + 10 * SECOND) {
            pass(MILLISECOND);
        }
        return group.now - start;
    }

    private static List<Integer> idlePartitionsOf(int member) {
        return IntStream.rangeClosed(MEMBERS + 1, PARTITIONS)
                .filter(partition -> LeaderSchedule.leader(partition, 0, MEMBERS) == member)
                .boxed()
                .toList();
    }

    private boolean isShunned(int member) {
        return home.replica.gauges().conduct(member).isShunned();
    }

    private int ledBy(int member) {
        return home.replica.status().ledBy().get(member);
    }

    /** The members that anyone accuses from now on, as bits. */
    private long[] accusations() {
        long[] accused = {0};
        group.hosts.forEach(host -> host.sends = message -> {
            accused[0] |= message instanceof Heartbeat beat ? beat.opinion().accused() : 0;
            return true;
        });
        return accused;
    }

    @Test
    void aLeaderThatIgnoresOneHomeIsBypassedAtOnce() {
        home.reaches = (to, message) -> to != LEADER || !(message instanceof Relay);

        assertThat(timeToPublishIn(idlePartitionsOf(LEADER).getFirst())).isLessThan(200 * MILLISECOND);
    }

    @Test
    void aLeaderCannotHoldOneHomesSliceForHalfASecondAndThenGetsNoTimeInItsOtherPartitions() {
        group.hosts.forEach(
                host -> delay(host, 450 * MILLISECOND, (to, message) -> to == LEADER && message instanceof Relay));
        List<Integer> its = idlePartitionsOf(LEADER);

        assertThat(timeToPublishIn(its.getFirst())).isBetween(150 * MILLISECOND, 350 * MILLISECOND);
        pass(10 * SECOND);

        assertThat(timeToPublishIn(its.getLast())).isLessThan(50 * MILLISECOND);
    }

    /** The two lies begin at different points between two heartbeats. */
    @Test
    void accusationsDoNotWaitForAHeartbeat() {
        for (int liar : List.of(1, LEADER)) {
            group.hosts.get(liar).sends = message -> !(message instanceof Proposal);
            long beganAt = group.now;
            for (int member = HOME; member < MEMBERS; member++) {
                group.submit(member, 0, 0, List.of(idlePartitionsOf(liar).get(member)), new byte[1]);
            }

            assertThat(group.runUntil(() -> isShunned(liar))).isLessThan(230 * MILLISECOND);
            pass(beganAt + 5_050 * MILLISECOND - group.now);
        }
    }

    @Test
    void aLeaderThatAlwaysDragsByLessThanAnHonestOneMayPauseIsShunned() {
        delay(leader, 120 * MILLISECOND, (_, message) -> message instanceof Proposal);
        for (int i = 0; i < 50; i++) {
            for (int member = 3; member < MEMBERS; member++) {
                group.hosts.get(member).submit(group.firstSlices(member, LEADER, IntStream.of(i), new byte[1]));
            }
            trade(40 * MILLISECOND);
        }

        assertThat(isShunned(LEADER)).isTrue();
    }

    /** With its own votes withheld, the quorum needs one of the two. Every other replica gets the proposals at once. */
    @Test
    void aLeaderThatKeepsManyBatchesFromAQuorumIsShunned() {
        leader.sends = message -> !(message instanceof Envelope);
        delay(leader, 700 * MILLISECOND, (to, message) -> to < 2 && message instanceof Proposal);

        group.submit(HOME, 0, 0, idlePartitionsOf(LEADER).subList(0, 10), new byte[1]);
        pass(500 * MILLISECOND);

        assertThat(isShunned(LEADER)).isTrue();
    }

    @Test
    void oneBatchThatIsStuckCostsItsLeaderThatPartitionOnly() {
        long[] accused = accusations();
        leader.reaches = (to, message) -> !(message instanceof Envelope);
        group.hosts.subList(0, 2).forEach(liar -> liar.reaches = (_, message) -> !(message instanceof Envelope));
        int partition = idlePartitionsOf(LEADER).getFirst();

        group.submit(HOME, 0, 0, List.of(partition), new byte[1]);
        pass(900 * MILLISECOND);

        assertThat(home.height(partition)).isZero();
        assertThat(accused[0]).isZero();
    }

    /** The governance log takes one batch at a time, and the others never see the one that it waits for. Two liars feign strain. */
    @Test
    void aLeaderThatIsHeldUpByAnEarlierBatchIsNotAccusedButSoonLosesThatPartition() {
        MemoryGroup.Host first = group.hosts.getFirst();
        long[] accused = accusations();
        first.reaches = (_, message) -> !(message instanceof Proposal || message instanceof Relay);
        for (MemoryGroup.Host liar : group.hosts.subList(5, MEMBERS)) {
            liar.reaches = (to, message) -> {
                liar.deliver(to, message instanceof Heartbeat beat ? saying(beat, 0, SECOND) : message);
                return false;
            };
        }
        first.submit(List.of(group.newApp(0, "earlier").slice(0, 0, List.of(new byte[1]))));
        pass(10 * MILLISECOND);

        home.submit(List.of(group.newApp(HOME, "later").slice(0, 0, List.of(new byte[1]))));
        pass(600 * MILLISECOND);

        assertThat(accused[0]).isZero();
        assertThat(home.replica.views().get(0)).isPositive();
    }

    @Test
    void aPauseAsLongAsACollectorsCostsALeaderNothing() {
        leader.holdsBackUntil = group.now + 70 * MILLISECOND;
        trade(SECOND);

        assertThat(home.replica.status().leaderChanges()).isZero();
    }

    @Test
    void aLeaderWhoseProposalsStallForAMomentKeepsItsPartitions() {
        long[] accused = accusations();
        delay(leader, 150 * MILLISECOND, (_, message) -> message instanceof Proposal);
        timeToPublishIn(idlePartitionsOf(LEADER).getFirst());
        pass(SECOND);

        assertThat(accused[0]).isZero();
        assertThat(home.replica.status().leaderChanges()).isZero();
    }

    @Test
    void aLeaderThatFreezesForAMomentLosesItsPartitionsButIsNotSentenced() {
        leader.holdsBackUntil = group.now + 500 * MILLISECOND;
        trade(1_000 * MILLISECOND);

        assertThat(ledBy(LEADER)).isZero();
        assertThat(isShunned(LEADER)).isFalse();
    }

    /** Its proposals take a little longer to get out than its first heartbeat. */
    @Test
    void aLeaderThatWakesJustInTimeIsNotSentencedForWhatWaitedMeanwhile() {
        List<Integer> its = idlePartitionsOf(LEADER);
        leader.holdsBackUntil = group.now + 160 * MILLISECOND;
        delay(leader, 260 * MILLISECOND, (_, message) -> message instanceof Proposal);
        for (int member = 3; member < MEMBERS; member++) {
            group.submit(member, 0, 0, List.of(its.get(member)), new byte[1]);
        }

        pass(SECOND);

        assertThat(home.replica.status().leaderChanges()).isZero();
    }

    @Test
    void aLeaderWhoseStoreIsFullForAMomentKeepsItsPartitions() {
        leader.replica.setStoreFull(true);
        trade(400 * MILLISECOND);
        leader.replica.setStoreFull(false);
        trade(SECOND);

        assertThat(home.replica.status().leaderChanges()).isZero();
    }

    @Test
    void aLeaderThatHasDroppedASliceOnceIsNotAccused() {
        long[] accused = accusations();
        int partition = idlePartitionsOf(LEADER).getFirst();

        // A liar shows it to one replica only, whose first relay is lost.
        home.reaches = (_, message) -> !(message instanceof Relay relay) || relay.isLate();
        group.hosts.getFirst().deliver(HOME, new Relay(group.firstSlices(0, partition, IntStream.of(0), new byte[1])));
        pass(SECOND);

        assertThat(home.height(partition)).isOne();
        assertThat(accused[0]).isZero();
    }

    @Test
    void aViewChangeThatWasLeftUnfinishedGoesOnAsSoonAsThereIsWork() {
        int partition = idlePartitionsOf(LEADER).getFirst();
        group.hosts.forEach(host -> host.reaches = (to, message) -> !(message instanceof Envelope) || to > LEADER);
        group.hosts.subList(HOME, MEMBERS - 1).forEach(host -> host.lie(new Statement.AskView(partition, 1, true)));
        leader.lie(new Statement.AskView(partition, 1, true));
        pass(50 * MILLISECOND);
        group.hosts.forEach(host -> host.reaches = (_, _) -> true);
        pass(2 * SECOND);
        assertThat(home.replica.views()).containsEntry(partition, 1L);
        assertThat(leader.replica.views()).containsEntry(partition, 0L);

        assertThat(timeToPublishIn(partition)).isLessThan(400 * MILLISECOND);
    }

    @Test
    void aReplicaThatRestartedInAnUnusedViewVotesThereWithoutDelay() {
        int partition = idlePartitionsOf(LEADER).getFirst();
        leader.lie(new Statement.AskView(partition, MEMBERS, false));
        pass(SECOND);
        group.restartInView(0, partition, MEMBERS, null);
        pass(3 * SECOND);
        group.hosts.subList(5, MEMBERS).forEach(host -> host.isUp = false);

        assertThat(timeToPublishIn(partition)).isLessThan(50 * MILLISECOND);
    }

    @Test
    void soDoesOneThatHasMissedAWholeViewChange() {
        int partition = idlePartitionsOf(LEADER).getFirst();
        group.hosts.forEach(host -> host.reaches = (to, message) -> to != 0 || message instanceof Heartbeat);
        leader.lie(new Statement.AskView(partition, MEMBERS, false));
        pass(SECOND);
        group.hosts.forEach(host -> host.reaches = (_, _) -> true);
        group.hosts.subList(5, MEMBERS).forEach(host -> host.isUp = false);

        assertThat(home.replica.viewOf(partition)).isEqualTo(MEMBERS);
        assertThat(timeToPublishIn(partition)).isLessThan(50 * MILLISECOND);
    }

    @Test
    void aColdNodeThatStallsJustAfterAPowerCutIsNotAccused() {
        IntStream.range(0, MEMBERS).forEach(member -> group.restartInView(member, PARTITIONS, 0, null));
        group.runUntil(() ->
                group.hosts.stream().allMatch(host -> host.replica.status().standing() == Standing.CURRENT));
        long[] accused = accusations();

        group.hosts.get(LEADER).holdsBackUntil = group.now + 800 * MILLISECOND;
        pass(2 * SECOND);

        assertThat(accused[0]).isZero();
    }

    @Test
    void aRestartedNodeBeginsWithALongPeriodWhichThenShrinks() {
        group.restartInView(HOME, PARTITIONS, 0, null);
        Replica restarted = group.hosts.get(HOME).replica;
        group.runUntil(() -> restarted.status().standing() == Standing.CURRENT);
        long least = Tuning.DEFAULT.minPatienceMicros();

        assertThat(restarted.gauges().leaderGauges().periodMicros()).isGreaterThan(3 * least);
        group.runFor(30 * SECOND);
        assertThat(restarted.gauges().leaderGauges().periodMicros()).isEqualTo(least);
    }

    @Test
    void aLoneBusyLeaderIsNotLateForDisksThatAreAllSlow() {
        long[] accused = accusations();
        group.hosts.forEach(host -> host.syncMicros = 100 * MILLISECOND);

        group.submit(HOME, 0, 0, idlePartitionsOf(LEADER), new byte[1]);
        pass(2 * SECOND);

        assertThat(accused[0]).isZero();
    }

    /** Neither round trips nor syncs show this delay. */
    @Test
    void leadersThatAllGrowSlowerAreNotReplaced() {
        for (int round = 1; round <= 6; round++) {
            long micros = 400 * MILLISECOND * round;
            group.hosts.forEach(host -> delay(host, micros, (_, message) -> message instanceof Proposal));
            for (int member = 0; member < MEMBERS; member++) {
                for (int partition : BUSY) {
                    group.hosts
                            .get(member)
                            .submit(group.firstSlices(member, partition, IntStream.of(round), new byte[1]));
                }
            }
            pass(micros + 50 * MILLISECOND);
        }

        assertThat(home.replica.status().leaderChanges()).isZero();
    }

    /** Each time it is heard again just before it would be missed. */
    @Test
    void aLeaderCannotHideADelayBehindShortSilences() {
        group.hosts.forEach(host -> host.reaches = (to, message) -> to != LEADER || !(message instanceof Relay));
        int partition = idlePartitionsOf(LEADER).getFirst();
        group.submit(HOME, 0, 0, List.of(partition), new byte[1]);

        for (int i = 0; i < 4; i++) {
            leader.holdsBackUntil = group.now + 160 * MILLISECOND;
            pass(161 * MILLISECOND);
        }

        assertThat(home.height(partition)).isOne();
    }

    @Test
    void leadersThatAreAllSlowAreAccusedOfNothing() {
        long[] accused = accusations();
        group.hosts.forEach(host -> delay(host, 400 * MILLISECOND, (_, message) -> message instanceof Proposal));

        trade(5 * SECOND);

        assertThat(accused[0]).isZero();
    }

    @Test
    void aNodeThatHasPausedItselfAccusesNobody() {
        long[] accused = accusations();
        group.hosts.get(5).busyUntil = group.now + 600 * MILLISECOND;

        trade(2 * SECOND);

        assertThat(accused[0]).isZero();
        assertThat(ledBy(5)).as("the others noticed").isZero();
    }

    @Test
    void aDistantLeaderIsNotLate() {
        group.hosts.forEach(host -> delay(host, 120 * MILLISECOND, (to, _) -> to == LEADER || host.equals(leader)));
        pass(SECOND);
        long[] accused = accusations();

        assertThat(timeToPublishIn(idlePartitionsOf(LEADER).getFirst())).isGreaterThan(240 * MILLISECOND);
        assertThat(accused[0]).isZero();
    }

    /** The disks recover some time before the leaders have worked off what waited meanwhile. */
    @Test
    void leadersGetTimeForTheBacklogThatAStallLeaves() {
        group.hosts.forEach(host -> host.syncMicros = 3 * SECOND);
        trade(1);
        group.hosts.forEach(host -> host.syncMicros = MILLISECOND);
        delay(leader, 5 * SECOND, (_, message) -> message instanceof Proposal);

        assertThat(timeToPublishIn(idlePartitionsOf(LEADER).getFirst())).isGreaterThan(5 * SECOND);
        assertThat(home.replica.status().leaderChanges()).isZero();
    }

    @Test
    void aLiarThatIsTrustedAgainAndRelapsesStaysOutTwiceAsLong() {
        delay(leader, 400 * MILLISECOND, (_, message) -> message instanceof Proposal);
        var stayedOut = new ArrayList<Long>();
        for (int partition : idlePartitionsOf(LEADER).subList(0, 2)) {
            group.runUntil(() -> home.replica.viewOf(partition) % MEMBERS == 0);
            pass(SECOND);
            timeToPublishIn(partition);
            stayedOut.add(group.runUntil(() -> !isShunned(LEADER)));
            pass(SECOND);
        }

        assertThat(stayedOut.getFirst()).isBetween(19 * SECOND, 21 * SECOND);
        assertThat(stayedOut.getLast()).isBetween(39 * SECOND, 41 * SECOND);
    }

    /** No two of its slices are late at once, and none for long enough to convict a member without a record. */
    @Test
    void aLiarThatRelapsesIsCaughtWhileItHasOnlyQuietPartitions() {
        List<Integer> its = idlePartitionsOf(LEADER);
        delay(leader, 400 * MILLISECOND, (_, message) -> message instanceof Proposal);
        timeToPublishIn(its.getFirst());
        pass(SECOND);
        group.runUntil(() -> ledBy(LEADER) == 90);

        delay(leader, 140 * MILLISECOND, (_, message) -> message instanceof Proposal);
        for (int member = HOME; member < MEMBERS; member++) {
            group.submit(member, 0, 0, List.of(its.get(member)), new byte[1]);
            pass(SECOND);
        }

        assertThat(ledBy(LEADER)).isZero();
    }

    @Test
    void aNodeThatIsShortOfCpuSaysSoWithinASecondAndStaysAwayUntilItHasKeptUp() {
        leader.microsPerInput = 7 * MILLISECOND;
        trade(SECOND);
        assertThat(leader.replica.status().standing()).isEqualTo(Standing.CATCHING_UP);

        for (int i = 0; i < 30; i++) {
            trade(100 * MILLISECOND);
            assertThat(leader.replica.status().standing()).isNotEqualTo(Standing.CURRENT);
        }
        leader.microsPerInput = 0;
        group.runUntil(() -> leader.replica.status().standing() == Standing.CURRENT);
        assertThat(leader.height(HOME)).isEqualTo(home.height(HOME));
    }

    @Test
    void aNodeWithADeepBacklogStepsDownSooner() {
        leader.microsPerInput = 7 * MILLISECOND;

        trade(480 * MILLISECOND);

        assertThat(leader.replica.status().standing()).isEqualTo(Standing.CATCHING_UP);
    }

    @Test
    void aNodeThatAQuorumMissesSendsItsClientsAwayLongBeforeItIsCutOff() {
        leader.reaches = (_, _) -> false;

        trade(500 * MILLISECOND);

        assertThat(leader.replica.status().standing()).isEqualTo(Standing.CATCHING_UP);
    }

    @Test
    void aNodeThatHasSteppedDownStaysAwayWhileItIsBehind() {
        stepDownAndFallBehind();

        trade(5 * SECOND);

        assertThat(leader.replica.status().standing()).isEqualTo(Standing.CATCHING_UP);
    }

    @Test
    void itAlsoStaysAwayIfNothingMoreIsLogged() {
        stepDownAndFallBehind();
        pass(5 * SECOND);

        assertThat(leader.replica.status().standing()).isEqualTo(Standing.CATCHING_UP);
    }

    @Test
    void nodesThatHaveSteppedDownStillMakeUpAQuorum() {
        loseOneAndHaveTwoStepDown();
        long certifiedBefore = home.replica.status().certifiedBatches();

        trade(200 * MILLISECOND);

        assertThat(home.replica.status().certifiedBatches()).isGreaterThan(certifiedBefore);
        assertThat(group.hosts.subList(4, 6))
                .allMatch(host -> host.replica.status().standing() == Standing.CATCHING_UP);
    }

    @Test
    void andOperatorsAreToldThatTheyVote() {
        loseOneAndHaveTwoStepDown();

        assertThat(home.replica.status().voting()).containsExactly(true, true, true, true, true, true, false);
    }

    @Test
    void butNotOfOneWhoseDiskStillTakesNothing() {
        MemoryGroup.Host stuck = group.hosts.get(4);
        stuck.replica.setStoreFull(true);

        trade(2 * SECOND);

        assertThat(stuck.replica.status().standing()).isEqualTo(Standing.CATCHING_UP);
        assertThat(stuck.replica.status().hasSteppedDown()).isFalse();
        assertThat(home.replica.status().voting().get(4)).isFalse();
    }

    private void loseOneAndHaveTwoStepDown() {
        group.hosts.get(6).reaches = (_, _) -> false;
        List<MemoryGroup.Host> away = group.hosts.subList(4, 6);
        away.forEach(host -> host.replica.setStoreFull(true));
        pass(SECOND);
        away.forEach(host -> host.replica.setStoreFull(false));
        pass(300 * MILLISECOND);
    }

    @Test
    void whenEveryNodeIsShortOfCpuNoneStepsDownAndNoLeaderChanges() {
        for (int member = 0; member < MEMBERS; member++) {
            group.hosts.get(member).microsPerInput = 4 * MILLISECOND + member * MILLISECOND / 2;
        }

        for (int i = 0; i < 50; i++) {
            trade(100 * MILLISECOND);
            assertThat(group.hosts).allMatch(host -> host.replica.status().standing() == Standing.CURRENT);
        }

        assertThat(home.replica.status().leaderChanges()).isZero();
    }

    /**
     * Only three replicas can complain, and each is short of disk speed now and then. If stepping down stopped or restarted a node's
     * timers, liars that could bring it about would keep a slice out for ever.
     */
    @Test
    void nodesThatHaveSteppedDownStillTimeTheirLeaders() {
        int partition = idlePartitionsOf(LEADER).getFirst();
        List<MemoryGroup.Host> away = group.hosts.subList(4, 6);
        away.forEach(host -> host.replica.setStoreFull(true));
        pass(SECOND);
        away.forEach(host -> host.replica.setStoreFull(false));
        assertThat(away).allMatch(host -> host.replica.status().standing() == Standing.CATCHING_UP);
        List<Integer> unaware = List.of(0, 1, LEADER, 6);
        group.hosts.forEach(
                host -> host.reaches = (to, message) -> !(message instanceof Relay && unaware.contains(to)));

        group.submit(HOME, 0, 0, List.of(partition), new byte[1]);
        pass(1_500 * MILLISECOND);

        assertThat(away).allMatch(host -> host.replica.status().standing() == Standing.CATCHING_UP);
        assertThat(home.replica.views().get(partition)).isPositive();
    }

    /** Stands in for two liars and an honest replica that has found every other leader late. The liars choose who is shunned. */
    @Test
    void accusationsThatFollowTheLeadCannotKeepASliceOut() {
        int partition = idlePartitionsOf(LEADER).getFirst();
        for (int member = 0; member < MEMBERS; member++) {
            MemoryGroup.Host host = group.hosts.get(member);
            boolean isAccuser = member >= 4;
            host.reaches = (to, message) -> {
                if (isAccuser && message instanceof Heartbeat beat) {
                    long view = home.replica.views().getOrDefault(partition, 0L);
                    host.deliver(to, saying(beat, 1L << LeaderSchedule.leader(partition, view, MEMBERS), 0));
                    return false;
                }
                return !(message instanceof Proposal
                        && held.add(new Held(group.now + 400 * MILLISECOND, host, to, message)));
            };
            host.sends = message -> !(isAccuser && message instanceof Proposal);
        }

        assertThat(timeToPublishIn(partition)).isBetween(400 * MILLISECOND, 8 * SECOND);
    }

    private static Heartbeat saying(Heartbeat beat, long accused, long strainMicros) {
        Heartbeat.Opinion said = beat.opinion();
        var opinion = new Heartbeat.Opinion(accused, false, strainMicros, said.clockMicros(), said.echoMicros());
        return new Heartbeat(
                beat.boot(), beat.number(), true, beat.wantsSurvey(), beat.survey(), opinion, beat.heights());
    }

    @Test
    void trustReturnsInStepsThatDoubleAndTheQuietestPartitionsGoFirst() {
        List<Integer> its = idlePartitionsOf(LEADER);
        loseEverythingInAFreeze(0);
        List<Integer> busiest = its.subList(0, 12);
        group.submit(HOME, 0, 1, busiest, new byte[1]);

        group.runUntil(() -> ledBy(LEADER) > 0);
        var led = new ArrayList<Integer>();
        for (int step = 0; step < 3; step++) {
            pass(500 * MILLISECOND);
            led.add(ledBy(LEADER));
            assertThat(busiest).allMatch(id -> home.replica.views().getOrDefault(id, 0L) % MEMBERS != 0);
            pass(600 * MILLISECOND);
        }

        assertThat(led).as("one, two and four from each of six").containsExactly(6, 18, 42);
        group.runUntil(() -> ledBy(LEADER) == 90);
    }

    @Test
    void nothingIsHandedBackWhileAnotherMemberIsOutUnlessThatLasts() {
        loseEverythingInAFreeze(0);
        group.hosts.get(6).isUp = false;

        pass(30 * SECOND);
        assertThat(idlePartitionsOf(LEADER)).allMatch(id -> home.replica.viewOf(id) % MEMBERS != 0);

        group.runUntil(() -> idlePartitionsOf(LEADER).stream().allMatch(id -> home.replica.viewOf(id) % MEMBERS == 0));
    }

    @Test
    void eachRelapseSlowsTheNextReturn() {
        var returns = new ArrayList<Long>();
        for (int freeze = 0; freeze < 2; freeze++) {
            loseEverythingInAFreeze(freeze);
            group.runUntil(() -> ledBy(LEADER) > 0);
            returns.add(group.runUntil(() -> ledBy(LEADER) == 90));
            pass(2 * SECOND);
        }

        assertThat(returns.getLast()).isGreaterThan(returns.getFirst() * 3 / 2);
    }

    private void stepDownAndFallBehind() {
        group.hosts.forEach(host -> host.reaches = (to, message) -> to != LEADER || message instanceof Heartbeat);
        leader.replica.setStoreFull(true);
        trade(1_500 * MILLISECOND);
        leader.replica.setStoreFull(false);
    }

    private void loseEverythingInAFreeze(long nextSequence) {
        leader.holdsBackUntil = group.now + 800 * MILLISECOND;
        group.submit(HOME, 0, nextSequence, idlePartitionsOf(LEADER), new byte[1]);
        pass(SECOND);
        assertThat(ledBy(LEADER)).isZero();
    }
}
