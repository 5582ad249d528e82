package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.faults.lies.Lie;
import org.tallystick.simulator.world.Accident;
import org.tallystick.simulator.world.Coverage;
import org.tallystick.simulator.world.Milestone;

class SeedsTest {
    private static final int SEEDS = 100;

    @Test
    void aFixedShareOfSeedsKeepsEveryInvariantAndDoesRealWork() {
        List<Simulation.Outcome> outcomes = IntStream.rangeClosed(1, SEEDS)
                .parallel()
                .mapToObj(SeedsTest::passing)
                .toList();

        var coverage = new Coverage();
        outcomes.forEach(outcome -> coverage.add(outcome.coverage()));
        assertThat(outcomes).extracting(Simulation.Outcome::members).contains(4, 7, 10);
        assertThat(coverage.seen(Accident.class)).containsExactly(Accident.values());
        assertThat(coverage.seen(Lie.class)).hasSizeGreaterThan(Lie.values().length * 2 / 3);
        assertThat(coverage.seen(Milestone.class))
                .contains(Milestone.RIVAL_BATCH_PREPARED, Milestone.LONG_CHAIN_INHERITED, Milestone.REJOINED);
        assertThat(coverage.of(Milestone.PROGRESS_RESUMED)).isGreaterThan(SEEDS * 9 / 10);
    }

    @Test
    void disksThatAreLostAmongNewTopicsKeysAndGroupsBreakNothing() {
        List<Simulation.Outcome> outcomes = IntStream.rangeClosed(1, 8)
                .parallel()
                .mapToObj(seed ->
                        Simulation.run(seed, seed % 4 == 0 ? 2 : 1, with(Variant.AMNESIA, false, seed % 3 == 0), null))
                .toList();

        assertThat(outcomes)
                .allSatisfy(outcome -> assertThat(outcome.violation()).isNull());
        assertThat(outcomes).anyMatch(outcome -> outcome.coverage().of(Milestone.REJOINED) > 0);
    }

    @Test
    void clocksThatStayFarApartBreakNothing() {
        List<Simulation.Outcome> outcomes = IntStream.rangeClosed(1, 8)
                .parallel()
                .mapToObj(
                        seed -> Simulation.run(seed, 1, with(Variant.CLOCKS_APART, seed % 2 == 0, seed % 4 < 2), null))
                .toList();

        assertThat(outcomes)
                .allSatisfy(outcome -> assertThat(outcome.violation()).isNull());
    }

    @Test
    void expiringIdsReadsAfterWritesAndUnevenLinksBreakNothing() {
        Coverage coverage = coverageOf(4, Set.of(Variant.EXPIRING_IDS, Variant.REGISTERS, Variant.LINKS));

        assertThat(coverage.seen(Milestone.class)).contains(Milestone.WRITE_READ_BACK);
    }

    @Test
    void recoveriesInAStormLoseNothing() {
        assertThat(coverageOf(6, Set.of(Variant.RECOVERIES)).seen(Milestone.class))
                .contains(Milestone.RECOVERY_ENACTED, Milestone.PROGRESS_RESUMED);
    }

    @Test
    void recoveriesFromAnyLossOfDisksKeepWhatIsLeft() {
        assertThat(coverageOf(6, Set.of(Variant.LOSSES)).seen(Milestone.class))
                .contains(Milestone.RECOVERY_ENACTED, Milestone.PROGRESS_RESUMED);
    }

    @Test
    void seatsThatAreAddedOrVacatedInAStormBreakNothing() {
        assertThat(coverageOf(6, Set.of(Variant.RESIZES)).seen(Milestone.class))
                .contains(
                        Milestone.SEAT_ADDED,
                        Milestone.MEMBER_LEFT,
                        Milestone.CANDIDATE_CAUGHT_UP,
                        Milestone.PROGRESS_RESUMED);
    }

    private static Coverage coverageOf(int seeds, Set<Variant> variants) {
        List<Simulation.Outcome> outcomes = IntStream.rangeClosed(1, seeds)
                .parallel()
                .mapToObj(seed -> Simulation.run(seed, 1, variants, null))
                .toList();
        var coverage = new Coverage();
        for (Simulation.Outcome outcome : outcomes) {
            assertThat(outcome.violation())
                    .as("seed %d with %s", outcome.seed(), variants)
                    .isNull();
            coverage.add(outcome.coverage());
        }
        return coverage;
    }

    @Test
    void aSeedReplaysExactlyWithOrWithoutATrace() {
        for (long seed = 1; seed <= 6; seed++) {
            var first = new ArrayList<String>();
            var second = new ArrayList<String>();
            long fingerprint = Simulation.run(seed, first::add).fingerprint();
            Simulation.run(seed, second::add);

            assertThat(Arrays.mismatch(first.toArray(), second.toArray()))
                    .as("first line that differs")
                    .isEqualTo(-1);
            assertThat(passing(seed).fingerprint()).isEqualTo(fingerprint);
        }
    }

    private static Set<Variant> with(Variant variant, boolean hasPolitics, boolean changesRoster) {
        var variants = EnumSet.of(variant);
        if (hasPolitics) {
            variants.add(Variant.POLITICS);
        }
        if (changesRoster) {
            variants.add(Variant.ROSTERS);
        }
        return variants;
    }

    private static Simulation.Outcome passing(long seed) {
        Simulation.Outcome outcome = Simulation.run(seed, null);
        if (outcome.violation() != null) {
            throw new AssertionError("To see how: ./tally simulate " + seed + " --trace", outcome.violation());
        }
        return outcome;
    }
}
