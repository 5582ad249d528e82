package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.NewViews;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Rejoin;
import org.tallystick.consensus.message.Relay;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.roster.LeaderSchedule;

/** How long a replica waits for a leader, how often it repeats itself, and how many view changes it starts at once. */
class ViewChangeLimitsTest {
    private static final long SECOND = 1_000_000;
    private static final int MEMBERS = 7;
    private static final int LEADER = 2;
    private static final int PARTITION = 2;
    private static final int HOME = 3;
    /** So many that each other member is to take over 200 of the leader's. */
    private static final int MANY = MEMBERS * (MEMBERS - 1) * 200;

    private final MemoryGroup group = new MemoryGroup(MEMBERS);
    private final MemoryGroup.Host leader = group.hosts.get(LEADER);
    private final MemoryGroup.Host home = group.hosts.get(HOME);

    private void publishTo(List<Integer> partitions) {
        group.submit(HOME, 0, 0, partitions, new byte[1]);
    }

    private static List<Integer> ledBy(int member) {
        return IntStream.rangeClosed(1, MANY)
                .filter(partition -> LeaderSchedule.leader(partition, 0, MEMBERS) == member)
                .boxed()
                .toList();
    }

    private void loseEverywhere(Predicate<PeerMessage> which) {
        group.hosts.forEach(host -> host.sends = which.negate());
    }

    /** The home's asks from now on. No peer gets them, so nobody joins. */
    private List<Statement.AskView> unheardAsks() {
        var asks = new ArrayList<Statement.AskView>();
        var seen = new ArrayList<Envelope>();
        home.sends = message -> {
            if (message instanceof Envelope envelope && !seen.contains(envelope)) {
                seen.add(envelope);
                envelope.statements().stream()
                        .filter(Statement.AskView.class::isInstance)
                        .forEach(ask -> asks.add((Statement.AskView) ask));
            }
            return !(message instanceof Envelope || message instanceof Relay);
        };
        return asks;
    }

    private static Map<Integer, Long> countByNextLeader(List<Statement.AskView> asks) {
        return asks.stream()
                .distinct()
                .collect(Collectors.groupingBy(
                        ask -> LeaderSchedule.leader(ask.partition(), ask.view(), MEMBERS), Collectors.counting()));
    }

    /** The others still hear it, so the home is left to its own timers. */
    private void hideTheLeaderFromTheHome() {
        leader.reaches = (to, _) -> to != HOME;
        group.runFor(2 * SECOND);
    }

    private void blame(long view, int... members) {
        for (int member : members) {
            group.hosts.get(member).lie(new Statement.AskView(PARTITION, view, true));
        }
    }

    private long view() {
        return home.replica.views().getOrDefault(PARTITION, 0L);
    }

    @Test
    void aReplicaStartsOnlySoManyChangesToEachLeaderAndThenTheRestHaveTheirTurn() {
        group.createPartitions(MANY);
        hideTheLeaderFromTheHome();
        List<Statement.AskView> asks = unheardAsks();

        publishTo(ledBy(LEADER));
        group.runFor(SECOND / 2);
        assertThat(countByNextLeader(asks).values()).hasSize(6).containsOnly(128L);

        group.runFor(3 * SECOND);
        assertThat(countByNextLeader(asks).values()).hasSize(6).containsOnly(200L);
    }

    /** The member that asks for view 7 may be in view 0, and a plan for view 8 would never bring it along. */
    @Test
    void aReplicaWhosePlanGetsNowhereAnswersAnotherPlanWithItsPresentView() {
        group.createPartitions(MEMBERS);
        blame(1, 4, 5, 6);
        group.runFor(3 * SECOND);
        int next = LeaderSchedule.leader(PARTITION, 1, MEMBERS);
        MemoryGroup.Host planner = group.hosts.get(LEADER);
        var said = new ArrayList<Statement>();
        planner.sends = message -> !(message instanceof Envelope envelope && said.addAll(envelope.statements()));
        var plan = new Statement.AskView(PARTITION, 1 + MEMBERS, false);
        var reminder = new Statement.AskView(PARTITION, 1, true);
        for (int i = 0; i < 2; i++) {
            group.hosts.get(next).deliver(LEADER, signed(next, plan));
            group.runFor(6 * SECOND / 10);
        }
        assertThat(said).contains(plan).doesNotContain(reminder);

        group.hosts.get(0).deliver(LEADER, signed(0, new Statement.AskView(PARTITION, MEMBERS, false)));
        group.runFor(SECOND / 10);

        assertThat(said).contains(reminder);
    }

    @Test
    void aReplicaJoinsAnyNumberOfChangesThatMoreThanFAskFor() {
        group.createPartitions(MANY);
        List<Statement.AskView> asks = unheardAsks();
        loseEverywhereButAtHome(Envelope.class);

        for (int partition : ledBy(LEADER)) {
            for (int member : List.of(4, 5, 6)) {
                group.hosts.get(member).deliver(HOME, signed(member, new Statement.AskView(partition, 1, true)));
            }
        }
        group.runFor(SECOND / 10);

        assertThat(countByNextLeader(asks).values()).hasSize(6).containsOnly(200L);
    }

    private void loseEverywhereButAtHome(Class<? extends PeerMessage> kind) {
        Predicate<PeerMessage> atHome = home.sends;
        loseEverywhere(kind::isInstance);
        home.sends = atHome;
    }

    private Envelope signed(int member, Statement statement) {
        return Envelope.sign(group.roster, 0, member, group.signingKeyOf(member), List.of(statement));
    }

    @Test
    void aMemberThatStartsNoViewsHoldsUpNoChangeToAnother() {
        int idler = 5;
        group.createPartitions(MANY);
        // A lock without a certificate makes each change a costly one, which waits in a queue.
        loseEverywhere(message -> message instanceof Envelope envelope
                && envelope.statements().stream()
                        .anyMatch(said -> said instanceof Statement.Vote vote && vote.phase() == Phase.COMMIT));
        publishTo(ledBy(LEADER));
        group.runFor(SECOND / 20);
        loseEverywhere(_ -> false);
        leader.isUp = false;
        group.hosts.get(idler).sends = message -> !(message instanceof NewViews || message instanceof Proposal);

        group.runFor(SECOND / 2);

        assertThat(ledBy(LEADER))
                .allMatch(partition ->
                        home.height(partition) == (LeaderSchedule.leader(partition, 1, MEMBERS) == idler ? 0 : 1));
        group.runUntil(() -> ledBy(LEADER).stream().allMatch(partition -> home.height(partition) == 1));
    }

    @Test
    void timersLookAtOnlySoManyPartitionsInOneTick() {
        group.createPartitions(MANY);
        var resentByTime = new HashMap<Long, Integer>();
        home.sends = message -> !(message instanceof Relay);
        publishTo(ledBy(LEADER));
        group.runFor(SECOND / 10);
        home.sends = message -> {
            if (message instanceof Relay relay && !relay.isLate()) {
                resentByTime.merge(group.now, relay.submissions().size(), Integer::sum);
            }
            return !(message instanceof Relay);
        };

        group.runFor(SECOND * 8 / 10);

        assertThat(resentByTime.values()).allMatch(count -> count <= 128);
        assertThat(resentByTime.values().stream().mapToInt(count -> count).sum())
                .isEqualTo(1_200);
    }

    @Test
    void futileAsksGrowRarerUntilASilentPeerIsHeardAgain() {
        group.createPartitions(MEMBERS);
        hideTheLeaderFromTheHome();
        List<Statement.AskView> asks = unheardAsks();
        publishTo(List.of(PARTITION));
        group.runFor(50 * SECOND);
        assertThat(asks).hasSizeBetween(10, 35);

        int before = asks.size();
        group.runUntil(() -> asks.size() > before);
        MemoryGroup.Host absentee = group.hosts.get(6);
        absentee.holdsBackUntil = group.now + 5 * SECOND / 2;
        group.runFor(5 * SECOND / 2);
        asks.clear();
        group.runFor(2 * SECOND);

        assertThat(asks).hasSizeGreaterThanOrEqualTo(3);
    }

    @Test
    void asksThatComeFarApartAddUpWhileThePartitionStandsStill() {
        group.createPartitions(MEMBERS);
        blame(1, 4, 5);
        group.runFor(20 * SECOND);

        blame(1, 6);
        group.runFor(SECOND);

        assertThat(view()).isEqualTo(1);
    }

    @Test
    void asksAboutSeparateHiccupsDoNotAddUp() {
        group.createPartitions(MEMBERS);
        blame(1, 4, 5);
        group.runFor(SECOND);
        publishTo(List.of(PARTITION));
        group.runFor(20 * SECOND);

        blame(1, 6);
        group.runFor(SECOND);

        assertThat(view()).isZero();
    }

    @Test
    void leadersThatAreGivenUpEarlyDoNotLengthenTheTimeout() {
        group.createPartitions(MEMBERS);
        loseEverywhere(Proposal.class::isInstance);
        publishTo(List.of(PARTITION));
        for (int view = 1; view <= 30; view++) {
            // Two liars need only one honest member that misses the leader for a moment.
            blame(view, 4, 5, 6);
            group.runFor(SECOND / 10);
        }
        assertThat(view()).isEqualTo(30);

        loseEverywhere(_ -> false);

        assertThat(group.runUntil(() -> home.height(PARTITION) == 1)).isLessThan(3 * SECOND);
    }

    @Test
    void aLiarThatKeepsLosingAnIdlePartitionEarnsNoTimeInIt() {
        group.createPartitions(MEMBERS);
        for (int i = 0; i < 20; i++) {
            leader.sends = message -> !(message instanceof Heartbeat);
            group.runFor(3 * SECOND / 2);
            blame(view() + 1, LEADER);
            group.runUntil(() -> view() % MEMBERS != 0);
            leader.sends = _ -> true;
            group.runUntil(() -> view() % MEMBERS == 0);
        }

        leader.sends = message -> !(message instanceof Proposal);
        publishTo(List.of(PARTITION));

        assertThat(group.runUntil(() -> home.height(PARTITION) == 1)).isLessThan(2 * SECOND);
    }

    /** The liars vote only in their own views. So honest leaders need the slow member, and lying ones do not. */
    @Test
    void liarsThatCertifyTheirOwnSlicesDoNotKeepTheTimeoutTooShortForAnothers() {
        group.createPartitions(MEMBERS);
        List<Integer> liars = List.of(5, 6);
        group.hosts.getFirst().syncMicros = 4 * SECOND;
        for (int member = 0; member < MEMBERS; member++) {
            boolean isLiar = liars.contains(member);
            group.hosts.get(member).reaches = (to, message) -> message instanceof Relay
                    ? !isLiar && !liars.contains(to)
                    : isLiar || !liars.contains(to) || !(message instanceof Proposal);
        }
        publishTo(List.of(PARTITION));
        BooleanSupplier isLogged = () -> home.log.getOrDefault(PARTITION, List.of()).stream()
                .flatMap(range -> range.batches().stream())
                .flatMap(batch -> batch.slices().stream())
                .anyMatch(slice -> slice.header().publisher().equals(group.publisher(0)));

        for (int i = 0; !isLogged.getAsBoolean() && group.now < 400 * SECOND; i++) {
            long view = view();
            int present = LeaderSchedule.leader(PARTITION, view, MEMBERS);
            if (liars.contains(present)) {
                group.hosts.get(present).submit(group.firstSlices(present, PARTITION, IntStream.of(i), new byte[1]));
            }
            group.runUntil(() -> view() > view || isLogged.getAsBoolean());
        }

        assertThat(isLogged.getAsBoolean()).isTrue();
        assertThat(home.height(PARTITION)).as("with the liars' own batches").isGreaterThan(2);
    }

    /** One liar has the home alone ask to renew other partitions. Both join late, so those are fresh again for the next time. */
    @Test
    void changesThatLiarsKeepCausingDoNotKeepAComplaintFromItsTurn() {
        group.createPartitions(MANY);
        int stalled = PARTITION + MEMBERS;
        List<Integer> others = ledBy(LeaderSchedule.leader(stalled, 1, MEMBERS)).subList(0, 900);
        MemoryGroup.Host pretender = group.hosts.get(6);
        var boot = new AtomicLong();
        pretender.reaches = (to, message) -> {
            if (to == HOME && message instanceof Heartbeat beat) {
                boot.set(beat.boot());
                pretender.deliver(HOME, unfit(beat));
                return false;
            }
            return true;
        };
        var complaints = new HashSet<Long>();
        home.sends = message -> {
            if (message instanceof Envelope envelope
                    && envelope.statements().contains(new Statement.AskView(stalled, 1, true))) {
                complaints.add(group.now);
            }
            return !(message instanceof Relay);
        };
        publishTo(List.of(stalled));

        for (int step = 0; step < 200; step++) {
            pretender.deliver(HOME, new Rejoin(boot.get(), thirtyOf(others, step)));
            Map<Integer, Long> views = home.replica.views();
            List<Statement> joins = thirtyOf(others, Math.max(0, step - 9)).stream()
                    .<Statement>map(id -> new Statement.AskView(id, views.getOrDefault(id, 0L) + MEMBERS, false))
                    .toList();
            for (int liar : step < 9 ? List.<Integer>of() : List.of(LEADER, 6)) {
                group.hosts.get(liar).broadcast(Envelope.sign(group.roster, 0, liar, group.signingKeyOf(liar), joins));
            }
            group.runFor(SECOND / 10);
        }

        assertThat(complaints).anyMatch(at -> at > group.now - 12 * SECOND);
    }

    private static List<Integer> thirtyOf(List<Integer> partitions, int turn) {
        int from = turn * 30 % partitions.size();
        return partitions.subList(from, from + 30);
    }

    private static Heartbeat unfit(Heartbeat beat) {
        return new Heartbeat(
                beat.boot(), beat.number(), false, beat.wantsSurvey(), beat.survey(), beat.opinion(), beat.heights());
    }

    @Test
    void aLiarThatPretendsToRejoinCannotEndEachViewBeforeItStarts() {
        group.needsNewViews = true;
        group.createPartitions(MEMBERS);
        var boot = new AtomicLong();
        var starts = new LinkedHashMap<PeerMessage, Runnable>();
        for (MemoryGroup.Host host : group.hosts) {
            host.sends = message -> {
                if (message instanceof Heartbeat heartbeat && host.equals(leader)) {
                    boot.set(heartbeat.boot());
                }
                if (message instanceof NewViews) {
                    long dueAt = group.now + 3 * SECOND;
                    starts.putIfAbsent(message, () -> deliverIfDue(host, message, dueAt));
                }
                return !(message instanceof NewViews);
            };
        }
        // It ends by calling itself unfit, as a member must if its wish to rejoin is to be heeded.
        leader.replica.leave();
        group.runFor(6 * SECOND);
        int partition = PARTITION + 1;
        Runnable pretend = () -> {
            leader.broadcast(new Rejoin(boot.get(), List.of(partition)));
            group.runFor(SECOND / 10);
            List.copyOf(starts.values()).forEach(Runnable::run);
        };
        IntStream.range(0, 10).forEach(_ -> pretend.run());

        publishTo(List.of(partition));
        for (int i = 0; i < 600 && home.height(partition) == 0; i++) {
            pretend.run();
        }

        assertThat(home.height(partition)).isEqualTo(1);
        assertThat(home.replica.views().get(partition)).isGreaterThan(MEMBERS);
    }

    private void deliverIfDue(MemoryGroup.Host sender, PeerMessage message, long dueAt) {
        for (int member = 0; member < MEMBERS && group.now >= dueAt && group.now < dueAt + SECOND / 10; member++) {
            if (!group.hosts.get(member).equals(sender)) {
                sender.deliver(member, message);
            }
        }
    }

    @Test
    void fLiarsCannotMakeTheOthersPatientByAnsweringLate() {
        group.createPartitions(MEMBERS);
        Runnable step = () -> {
            List.of(leader, group.hosts.get(6)).forEach(liar -> liar.holdsBackUntil = group.now + 10 * SECOND);
            group.runFor(SECOND / 10);
        };
        IntStream.range(0, 500).forEach(_ -> step.run());
        assertThat(home.replica.status().alive()).containsOnly(true);

        publishTo(List.of(PARTITION));
        IntStream.range(0, 40).forEach(_ -> step.run());

        assertThat(home.height(PARTITION)).isEqualTo(1);
    }

    @Test
    void fLyingLeadersInARowGetNoMoreTimeThanTheFirst() {
        group.createPartitions(MEMBERS);
        for (int view = 0; view < 2; view++) {
            group.hosts.get(LeaderSchedule.leader(PARTITION, view, MEMBERS)).sends =
                    message -> !(message instanceof Proposal);
        }
        publishTo(List.of(PARTITION));

        group.runUntil(() -> view() == 1);

        assertThat(group.runUntil(() -> home.height(PARTITION) == 1)).isLessThan(SECOND * 12 / 10);
    }

    @Test
    void aLongOutageIsFollowedByAShorterWaitAndOneCertificateRestoresTheTimeout() {
        group.createPartitions(MEMBERS);
        loseEverywhere(Proposal.class::isInstance);
        publishTo(List.of(PARTITION));
        IntStream.range(0, 4).forEach(_ -> group.runFor(50 * SECOND));
        long view = view();
        group.runUntil(() -> view() > view);
        group.runFor(SECOND / 10);

        loseEverywhere(_ -> false);
        assertThat(group.runUntil(() -> home.height(PARTITION) == 1)).isLessThan(25 * SECOND);

        group.hosts.get(LeaderSchedule.leader(PARTITION, view(), MEMBERS)).sends =
                message -> !(message instanceof Proposal);
        group.submit(HOME, 0, 1, List.of(PARTITION), new byte[1]);
        assertThat(group.runUntil(() -> home.height(PARTITION) == 2)).isLessThan(3 * SECOND);
    }
}
