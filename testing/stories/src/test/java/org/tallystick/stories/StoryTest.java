package org.tallystick.stories;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallystick.bench.workload.Workload;
import org.tallystick.bench.workload.WorkloadParser;
import org.tallystick.stories.rig.Hardware;
import org.tallystick.stories.rig.Playback;
import org.tallystick.stories.rig.Trouble;

/** The rig and the targets, on an exchange that is small enough to play in a moment. */
class StoryTest {
    private static final Workload SMALL = WorkloadParser.parse("""
            seed: 1
            seconds: 4
            warmup: 0
            timeout: 10
            streams:
              - {name: s, topics: 2, partitions: 7, publishers: 7, rate: [[0, 5000]], size: [[1, 100, 200]],
                 subscribers: [{copies: 1, split: 7}]}
            """);
    private static final Trouble NO_QUORUM = Trouble.of(2, 1, Trouble.Kind.PAUSE, 0, 1, 2);

    private static Story story(double cores, Trouble... troubles) {
        return new Story("small", SMALL, List.of(troubles), new Hardware(cores, 50), List.of());
    }

    @Test
    void aStoryReplaysExactlyAndAnotherSeedDiffers() {
        Story story = story(3, NO_QUORUM);
        double[] first = delaysOf(story);

        assertThat(first).hasSizeGreaterThan(300).isEqualTo(delaysOf(story)).isNotEqualTo(delaysOf(story.withSeed(2)));
    }

    private static double[] delaysOf(Story story) {
        return story.play().trips().mapToDouble(Playback.Trip::millis).toArray();
    }

    @Test
    void nodesWithLessOfACoreAreSlower() {
        assertThat(Playback.percentile(story(0.3).play().trips(), 0.5))
                .isGreaterThan(2 * Playback.percentile(story(3).play().trips(), 0.5));
    }

    @Test
    void targetsAreMissedWhileThereIsNoQuorumAndMetBeforeThat() {
        Story story = story(3, NO_QUORUM);
        Playback playback = story.play();

        assertThat(story.judge(playback)).allMatch(Target.Reading::isMet);
        assertThat(List.of(Target.noMessageOver(900, 0, 1.5), Target.allWithin(1.5, 1.5, 0, 1.5)))
                .allMatch(target -> target.read(playback).isMet());
        assertThat(List.of(
                        Target.noMessageOver(900, 0, 4),
                        Target.allWithin(1.5, 1.5, 2, 4),
                        Target.unaffectedWithin(1.5, 1.5, 2, 4),
                        Target.everyPartitionResumes(500, 2.1, 4)))
                .noneMatch(target -> target.read(playback).isMet());
    }

    @Test
    void aTroubleThatNeverStrikesFailsTheStory() {
        Story story = story(3, Trouble.of(1, 1, Trouble.Kind.CUT, 0).to(0));

        assertThat(story.judge(story.play()))
                .filteredOn(reading -> !reading.isMet())
                .hasSize(1);
    }
}
