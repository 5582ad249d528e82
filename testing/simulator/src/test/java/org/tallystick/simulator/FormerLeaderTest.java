package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.simulator.app.Publication;

/** A member was cut off while an idle partition changed its leader. What would tell it so is lost, and it must not accuse the former one. */
class FormerLeaderTest extends SevenMemberStory {
    @Test
    void theFormerLeaderIsNotAccusedOfItsSuccessorsDelay() {
        Runnable cut = exchange.network().isolate(members(CUSTOMS));
        exchange.runFor(SECOND);
        member(NORTH_PORT).askToStop();
        exchange.runUntil(() -> !member(NORTH_PORT).isRunning());
        member(NORTH_PORT).start();
        exchange.runFor(2 * SECOND);
        Runnable deaf = exchange.network().block((_, to, message) -> to.member() == CUSTOMS && startsAView(message));
        cut.run();
        exchange.runFor(3 * SECOND);
        deaf.run();
        assertThat(member(CUSTOMS).views().getOrDefault(RELEASES, 0L)).isZero();
        assertThat(member(NORTH_PORT).views().get(RELEASES)).isPositive();
        exchange.network().delay(SECOND, (_, _, message) -> message instanceof Proposal);
        Set<Heartbeat> heartbeats = messagesFrom(CUSTOMS, Heartbeat.class);

        Publication release = publish("release");
        exchange.runFor(SECOND);
        exchange.network().heal();
        exchange.runUntil(release::isAcknowledged);

        assertThat(heartbeats.stream()
                        .filter(beat -> (beat.opinion().accused() >> NORTH_PORT & 1) != 0)
                        .count())
                .as("heartbeats that accuse the former leader")
                .isZero();
    }
}
