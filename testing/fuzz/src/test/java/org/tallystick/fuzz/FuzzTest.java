package org.tallystick.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.tallystick.fuzz.subject.Subject;

/** The share of fuzzing that every build does. */
class FuzzTest {
    /** An input that once failed goes into the folder named after its target. */
    private static final Path FINDS = Path.of("src/test/resources/finds");

    @ParameterizedTest
    @EnumSource
    void everySeedAndEveryPastFindPasses(FuzzTarget fuzzTarget) throws Exception {
        Subject subject = fuzzTarget.subject();
        assertThat(subject.seeds()).isNotEmpty();
        for (byte[] seed : subject.seeds()) {
            subject.run(seed);
        }
        Path folder = FINDS.resolve(fuzzTarget.label());
        try (Stream<Path> finds = Files.exists(folder) ? Files.list(folder) : Stream.empty()) {
            for (Path find : finds.sorted().toList()) {
                subject.run(Files.readAllBytes(find));
            }
        }
    }

    @Test
    void aShortCampaignOnTheDecodersFindsNothing() throws Exception {
        List<FuzzTarget> decoders = Arrays.stream(FuzzTarget.values())
                .filter(fuzzTarget -> !fuzzTarget.label().startsWith("lying"))
                .toList();

        Campaign.Outcome outcome = new Campaign(decoders, Path.of("target/campaign")).run(10, List.of("-seed=1"));

        assertThat(outcome.isClean()).as(outcome.summary()).isTrue();
    }
}
