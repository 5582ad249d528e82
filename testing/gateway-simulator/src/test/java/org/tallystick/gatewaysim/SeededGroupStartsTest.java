package org.tallystick.gatewaysim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.gatewaysim.ScriptedMember.END;
import static org.tallystick.gatewaysim.ScriptedMember.NO_OFFSET;
import static org.tallystick.gatewaysim.ScriptedMember.START;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/**
 * Takes groups through seeded sequences of consumers' and monitors' calls, with a standby. Kafka's broker gives a member its group's commit
 * or else nothing, so no member here may be served from further on than that would lead to. One with {@code latest} also keeps its place.
 */
@SuppressWarnings("NullAway.Init")
class SeededGroupStartsTest extends GatewayStory {
    private static final int STEPS = 40;
    private static final int MAX_PARTITIONS = 5;
    private static final long UNSET = Long.MAX_VALUE;

    private final List<Long> ends = new ArrayList<>(List.of(0L, 0L));
    private SimulatedGateway holder;
    private int holdersNumber;
    private int timesGivenABeginning;
    private int timesSentBack;

    /** What a group's app knows of one partition. */
    private static final class Place {
        /** Below this lies history, which a group with {@code latest} must not be sent through. */
        final long floor;

        /** From where the group has asked to get everything. */
        long begunAt = UNSET;

        long committed = NO_OFFSET;
        long position;
        boolean isPaused;
        boolean hasFetched;

        Place(long floor) {
            this.floor = floor;
        }
    }

    private final class Run {
        final Random dice;
        final String group;
        final long reset;
        final ScriptedMember member;
        final List<Place> places = new ArrayList<>();
        final List<String> steps = new ArrayList<>();

        Run(long seed) {
            dice = new Random(seed * 0x9E3779B97F4A7C15L);
            group = "seed-" + seed;
            reset = seed % 2 == 0 ? END : START;
            member = new ScriptedMember(SeededGroupStartsTest.this, group, holder);
            member.sessionMillis = (int) Duration.ofMinutes(10).toMillis();
            ends.forEach(end -> places.add(new Place(reset == END ? end : 0)));
            rebalance();
        }

        void step() {
            int index = dice.nextInt(member.assignment.size());
            Place place = places.get(index);
            int kind = dice.nextInt(40);
            steps.add(kind + "@" + index);
            if (kind < 10) {
                publishTo(holder, index);
                ends.set(index, ends.get(index) + 1);
            } else if (kind < 20) {
                poll();
            } else if (kind < 24) {
                member.in(index).lookUp(END);
            } else if (kind < 27) {
                var monitor = new ScriptedMember(SeededGroupStartsTest.this, group, holder);
                monitor.findTheCoordinator();
                monitor.in(index).lookUp(dice.nextBoolean() ? END : START);
            } else if (kind < 29) {
                place.isPaused = !place.isPaused;
            } else if (kind < 30 && place.hasFetched) {
                assertThat(member.in(index).commit(place.position)).isEqualTo(Errors.NONE);
                place.committed = place.position;
            } else if (kind < 32 && index == 0 && reset == START) {
                // An app that does this wants nothing from before it, in this partition alone.
                place.position = member.in(index).lookUp(END);
                place.begunAt = UNSET;
                place.hasFetched = true;
            } else if (kind == 32 && ends.size() < MAX_PARTITIONS) {
                grow(holder, ends.size() + 1);
                ends.add(0L);
                places.add(new Place(0));
                places.getLast().begunAt = 0;
            } else if (kind == 33) {
                takeOver();
                member.connectTo(holder);
                rebalance();
            } else if (kind > 33) {
                rebalance();
            }
        }

        void rebalance() {
            member.assignment = IntStream.range(0, ends.size()).boxed().toList();
            assertThat(member.join()).isEqualTo(Errors.NONE);
            for (int index : member.assignment) {
                Place place = places.get(index);
                long given = member.in(index).offset();
                timesGivenABeginning += given > 0 && place.committed == NO_OFFSET ? 1 : 0;
                place.position = given == NO_OFFSET ? member.lookUp(reset) : given;
                place.isPaused = dice.nextInt(3) == 0;
                place.hasFetched = false;
                if (steps.isEmpty()) {
                    place.begunAt = reset == END ? place.position : 0;
                }
            }
        }

        void poll() {
            for (int index : member.assignment) {
                Place place = places.get(index);
                if (place.isPaused) {
                    continue;
                }
                if (member.in(index).fetch(place.position) != Errors.NONE) {
                    assertThat(member.heartbeat()).isEqualTo(Errors.ILLEGAL_GENERATION);
                    timesSentBack++;
                    rebalance();
                    return;
                }
                if (!place.hasFetched) {
                    assertThat(place.position)
                            .as("%s in partition %d after %s", group, index, steps)
                            .isBetween(
                                    place.committed == NO_OFFSET ? place.floor : place.committed,
                                    place.committed == NO_OFFSET ? place.begunAt : place.committed);
                }
                place.hasFetched = true;
                place.position = ends.get(index);
            }
        }
    }

    private void takeOver() {
        holder.kill();
        pass(Duration.ofSeconds(30));
        startGateway(holdersNumber);
        holdersNumber = 1 - holdersNumber;
        holder = Objects.requireNonNull(simulation.gatewayAt(simulation.addresses.get(holdersNumber)));
    }

    @Test
    void noGroupSkipsWhatKafkaWouldDeliverAndNoneThatHasBegunAtTheEndLosesItsPlace() {
        holder = startGateway(0);
        startGateway(1);
        createTopic(holder, ends.size(), Duration.ofDays(1));
        long first = Long.getLong("first.seed", 1);

        for (long seed = first; seed < first + Long.getLong("seeds", 16); seed++) {
            var run = new Run(seed);
            for (int step = 0; step < STEPS; step++) {
                run.step();
            }
            run.member.leave();
        }

        assertThat(timesGivenABeginning).isPositive();
        assertThat(timesSentBack).isPositive();
    }
}
