package org.tallystick.stories;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The stories whose p99 differs much from seed to seed, with twelve more seeds. */
@Tag("slow")
@Execution(ExecutionMode.CONCURRENT)
class StorySeedsTest {
    @Test
    void spamWithEverySeed() {
        assertThat(aMissedP99In(otherSeedsOf("spam"))).isEmpty();
    }

    @Test
    void cutWithEverySeed() {
        assertThat(aMissedP99In(otherSeedsOf("cut"))).isEmpty();
    }

    private static Stream<Story> otherSeedsOf(String name) {
        return IntStream.rangeClosed(2, 13).mapToObj(Stories.named(name).orElseThrow()::withSeed);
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
