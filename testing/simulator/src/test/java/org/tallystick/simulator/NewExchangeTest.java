package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.env.Tuning;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.simulator.machine.SimulatedMachine;
import org.tallystick.simulator.world.Milestone;
import org.tallystick.simulator.world.World;

/** A new exchange, in which nobody has voted yet. */
class NewExchangeTest {
    private final SimulatedExchange exchange = new SimulatedExchange(
            new World(1, Boolean.getBoolean("trace") ? System.out::println : null), 7, Tuning.DEFAULT);

    @Test
    void aLeaderThatLosesItsDiskBetweenItsFirstProposalAndItsFirstVoteDoesNotProposeARival() {
        SimulatedMachine leader = exchange.member(0);
        var proposals = new ArrayList<Proposal>();
        exchange.network().tap((from, message) -> {
            if (from.equals(leader) && message instanceof Proposal proposal) {
                proposals.add(proposal);
            }
        });
        Runnable endOfLoss = exchange.network().block((_, _, message) -> message instanceof Proposal);
        leader.storage().setSyncTime(200 * World.MILLISECOND);
        exchange.startAll();
        var topics = new ArrayList<String>();
        exchange.createTopic("releases", 1, 1, topic -> topics.add(topic.name()));
        exchange.runUntil(() -> !proposals.isEmpty());
        exchange.runFor(40 * World.MILLISECOND);

        leader.cutPower();
        assertThat(leader.storage().wipe()).isTrue();
        leader.storage().setSyncTime(World.MILLISECOND);
        leader.start();
        endOfLoss.run();
        exchange.runUntil(() -> !topics.isEmpty());
        exchange.runUntilCaughtUp(exchange.machines());

        assertThat(exchange.count(Milestone.AMNESIA_FOUND)).isPositive();
    }
}
