package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.consensus.MemoryExchange.MEMBERS;
import static org.tallystick.consensus.MemoryExchange.SECOND;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.roster.LeaderSchedule;

/** A node that has just started, or whose clock has leapt, lets a brief retention end only a minute later (P1). That stops nothing (P8). */
class WaryTrimsTest {
    private static final int PARTITION = 1;
    private static final int LEADER = LeaderSchedule.leader(PARTITION, 0, MEMBERS);
    private static final List<Integer> VOTERS = IntStream.range(0, MEMBERS)
            .filter(member -> member != LEADER)
            .boxed()
            .toList();
    private static final Retention A_MINUTE = new Retention(60_000, Retention.UNLIMITED);

    private final MemoryExchange exchange;
    private long sequence;

    WaryTrimsTest() {
        exchange = new MemoryExchange(1);
    }

    @Test
    void votersWhoseClocksLeaptRefuseALeadersEarlyTrim() {
        assertThat(microsKeptAcrossAHiddenLeap(0)).isBetween(60 * SECOND, 140 * SECOND);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void soDoVotersWhoseClocksLeaptWhileTheyWereDown(int restarts) {
        assertThat(microsKeptAcrossAHiddenLeap(restarts)).isBetween(60 * SECOND, 140 * SECOND);
    }

    @Test
    void aLeaderThatNeedsARestartedNodesVoteKeepsItsViewAndItsPace() {
        begin();
        IntStream.range(0, 40).forEach(_ -> publishForASecond());
        restart(VOTERS.getFirst());
        exchange.runFor(5 * SECOND);
        exchange.nodes(0, VOTERS.subList(1, 3)).forEach(node -> node.isUp = false);
        exchange.runFor(5 * SECOND);
        long view = exchange.node(0, LEADER).replica.viewOf(PARTITION);

        for (int second = 0; second < 65; second++) {
            long sentAt = exchange.now;
            publishForASecond();
            assertThat(exchange.now - sentAt).isLessThan(2 * SECOND);
        }

        assertThat(exchange.node(0, LEADER).replica.viewOf(PARTITION)).isEqualTo(view);
        assertThat(isTrimmed()).isTrue();
    }

    @Test
    void aMemberThatAlwaysClaimsALeapKeepsRecordsOnlyAMinuteLonger() {
        falsifyHeartbeatsToTheLeader(VOTERS.subList(0, 1), 0);
        long acknowledgedAt = begin();

        for (int second = 0; second < 150 && !isTrimmed(); second++) {
            publishForASecond();
        }

        assertThat(exchange.now - acknowledgedAt).isBetween(120 * SECOND, 142 * SECOND);
    }

    /** The leader's dates gain two seconds with each batch, and the others then leap to them. It pays no heed to anybody's leap. */
    private long microsKeptAcrossAHiddenLeap(int restarts) {
        falsifyHeartbeatsToTheLeader(VOTERS, Retention.BRIEF_MILLIS);
        exchange.runFor(30 * SECOND);
        long acknowledgedAt = begin();
        MemoryExchange.Node leader = exchange.node(0, LEADER);

        for (int second = 0; second < 150 && !isTrimmed(); second++) {
            leader.clockErrorMillis = 2000L * Math.clamp(second - 10L, 0, 14);
            leader.monotonicErrorMicros = 1000 * leader.clockErrorMillis;
            if (second >= 25 && second < 25 + restarts) {
                VOTERS.forEach(this::restart);
            }
            if (second >= 25) {
                exchange.nodes(0, VOTERS).forEach(node -> node.clockErrorMillis = leader.clockErrorMillis);
            }
            publishForASecond();
        }
        return exchange.now - acknowledgedAt;
    }

    private void falsifyHeartbeatsToTheLeader(List<Integer> senders, long steadyMillis) {
        exchange.network = (from, to, message) -> {
            if (to != LEADER || !senders.contains(from.member) || !(message instanceof Heartbeat beat)) {
                return true;
            }
            Heartbeat.Opinion said = beat.opinion();
            var fitness = new Heartbeat.Fitness(
                    said.fitness().hasRoom(), said.fitness().wallMillis(), steadyMillis);
            var opinion = new Heartbeat.Opinion(
                    said.accused(),
                    said.missed(),
                    said.isStopping(),
                    said.strainMicros(),
                    said.queueMicros(),
                    said.clockMicros(),
                    said.echoMicros(),
                    said.heard(),
                    fitness,
                    said.storedStart(),
                    said.hasSteppedDown(),
                    said.unheard());
            from.deliver(
                    to,
                    new Heartbeat(
                            beat.boot(),
                            beat.number(),
                            beat.fitToLead(),
                            beat.wantsSurvey(),
                            beat.survey(),
                            opinion,
                            beat.heights()));
            return false;
        };
    }

    /** Returns when the first message was acknowledged. */
    private long begin() {
        exchange.govern(new CreateTopic("topic", 1, A_MINUTE, false, 1));
        publish();
        return exchange.now;
    }

    private void restart(int member) {
        exchange.start(0, member, exchange.node(0, member).journal());
    }

    private void publishForASecond() {
        publish();
        exchange.runFor(SECOND);
    }

    private void publish() {
        Submission message = exchange.slice(0, PARTITION, exchange.app(0, "desk"), 0, sequence++, new byte[1]);
        exchange.node(0, LEADER).submit(message);
        exchange.runUntil(() -> exchange.node(0, LEADER).timesLogged(message) == 1);
    }

    private boolean isTrimmed() {
        return exchange.node(0, LEADER).isTrimmed(PARTITION);
    }
}
