package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.simulator.app.Publication;
import org.tallystick.simulator.app.PublisherApp;
import org.tallystick.simulator.machine.SimulatedMachine;
import org.tallystick.simulator.world.Milestone;

/** Stopping on request. The times here are simulated, so they are the same on any machine. */
class GracefulStopTest extends SevenMemberStory {
    private static final long MILLISECOND = SECOND / 1000;
    private static final long PROMPT_MICROS = 200 * MILLISECOND;
    private static final long GAP_MICROS = 40 * MILLISECOND;

    private final Topic wide = topicOf("wide", 97);
    private final List<PublisherApp> desks = IntStream.range(0, 7)
            .mapToObj(home -> exchange.publisherAt(home, true))
            .toList();
    private final Map<Publication, Long> sentAt = new HashMap<>();
    private int trades;
    private long slowestMicros;

    /** The desks write by turns, and to every partition. Returns how long it went on. */
    private long tradeUntil(BooleanSupplier goal) {
        long start = nowMicros();
        while (!goal.getAsBoolean()) {
            assertThat(nowMicros() - start).isLessThan(SimulatedExchange.PATIENCE_MICROS);
            PublisherApp next = desks.get(trades % desks.size());
            sentAt.put(next.publish(wide, trades % wide.partitionCount(), "trade " + trades++, 10), nowMicros());
            exchange.runFor(GAP_MICROS);
            sentAt.values().forEach(at -> slowestMicros = Math.max(slowestMicros, nowMicros() - at));
            sentAt.keySet().removeIf(Publication::isAcknowledged);
        }
        return nowMicros() - start;
    }

    private void trade(long micros) {
        long end = nowMicros() + micros;
        tradeUntil(() -> nowMicros() >= end);
    }

    private long ledBy(int member) {
        return IntStream.range(0, wide.partitionCount())
                .filter(index -> exchange.leaderOf(wide.partitionId(index)) == member)
                .count();
    }

    @Test
    void aRollingRestartOfAllSevenHoldsNoMessageUp() {
        List<Statement.AskView> asks = statementsOf(INSURER, Statement.AskView.class);
        exchange.subscriberAt(SOUTH_PORT, wide);
        trade(2 * SECOND);
        slowestMicros = 0;

        for (SimulatedMachine machine : exchange.machines()) {
            machine.askToStop();
            assertThat(tradeUntil(() -> !machine.isRunning())).isLessThan(2 * SECOND);
            assertThat(ledBy(machine.member())).isZero();
            trade(SECOND);
            machine.start();
            tradeUntil(machine::isVoting);
        }

        assertThat(slowestMicros).isLessThan(PROMPT_MICROS);
        assertThat(asks).anyMatch(ask -> !ask.blames());
        assertHappened(Milestone.CLIENT_CHANGED_MEMBER);
        exchange.runUntilAppsAreDone();
        exchange.runUntil(() -> IntStream.range(0, 7).allMatch(member -> ledBy(member) >= 13));
    }

    /** Shows that the test above would fail without the hand-over. */
    @Test
    void aKilledMemberHoldsMessagesUp() {
        trade(2 * SECOND);
        slowestMicros = 0;

        for (SimulatedMachine machine : exchange.machines()) {
            machine.kill();
            trade(SECOND);
            machine.start();
            tradeUntil(machine::isVoting);
        }

        assertThat(slowestMicros).isGreaterThan(PROMPT_MICROS);
    }

    @Test
    void twoThatStopTogetherHandNothingToEachOther() {
        trade(2 * SECOND);
        slowestMicros = 0;

        members(NORTH_PORT, SOUTH_PORT).forEach(SimulatedMachine::askToStop);
        tradeUntil(() -> members(NORTH_PORT, SOUTH_PORT).stream().noneMatch(SimulatedMachine::isRunning));

        assertThat(ledBy(NORTH_PORT) + ledBy(SOUTH_PORT)).isZero();
        trade(2 * SECOND);
        assertThat(slowestMicros).isLessThan(PROMPT_MICROS);
    }

    @Test
    void whenAllStopTogetherNoneWaitsOrChangesAView() {
        exchange.machines().forEach(SimulatedMachine::askToStop);
        exchange.runFor(500 * MILLISECOND);

        assertThat(exchange.machines()).noneMatch(SimulatedMachine::isRunning);
        assertThat(exchange.count(Milestone.VIEW_CHANGE)).isZero();
    }

    @Test
    void aMemberWhoseAsksAreLostStillStopsInTimeAndHoldsNothingUp() {
        exchange.network()
                .block((from, _, message) -> from.member() == NORTH_PORT
                        && message instanceof Envelope envelope
                        && envelope.statements().stream().anyMatch(Statement.AskView.class::isInstance));
        trade(2 * SECOND);
        slowestMicros = 0;

        member(NORTH_PORT).askToStop();

        assertThat(tradeUntil(() -> !member(NORTH_PORT).isRunning())).isBetween(5 * SECOND, 9 * SECOND);
        trade(4 * SECOND);
        assertThat(ledBy(NORTH_PORT)).isZero();
        assertThat(slowestMicros).isLessThan(PROMPT_MICROS);
    }
}
