package org.tallystick.stories;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The stories whose p99 differs much from seed to seed, with twelve more seeds. Those of spam are too long for one job. */
@Tag("slow")
@Tag("split")
@Execution(ExecutionMode.CONCURRENT)
class StorySeedsTest {
    @Test
    void spamWithSeeds2To5() {
        assertThat(aMissedP99In(seedsOf("spam", 2, 5))).isEmpty();
    }

    @Test
    void spamWithSeeds6To9() {
        assertThat(aMissedP99In(seedsOf("spam", 6, 9))).isEmpty();
    }

    @Test
    void spamWithSeeds10To13() {
        assertThat(aMissedP99In(seedsOf("spam", 10, 13))).isEmpty();
    }

    @Test
    void cutWithEverySeed() {
        assertThat(aMissedP99In(seedsOf("cut", 2, 13))).isEmpty();
    }

    private static Stream<Story> seedsOf(String name, int first, int last) {
        return IntStream.rangeClosed(first, last).mapToObj(Stories.named(name).orElseThrow()::withSeed);
    }

    /** In turn, the seeds would take longer than any other job of the full check. */
    private static Optional<String> aMissedP99In(Stream<Story> stories) {
        return stories.parallel()
                .map(StorySeedsTest::missedP99)
                .flatMap(Optional::stream)
                .findAny();
    }

    private static Optional<String> missedP99(Story story) {
        try {
            StoriesTest.meets(story, StorySeedsTest::isP99);
            return Optional.empty();
        } catch (AssertionError miss) {
            return Optional.of(miss.toString());
        }
    }

    private static boolean isP99(Target.Reading reading) {
        return reading.text().startsWith("worst p99");
    }
}
