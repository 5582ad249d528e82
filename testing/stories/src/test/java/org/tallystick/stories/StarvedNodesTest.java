package org.tallystick.stories;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.tallystick.stories.rig.Playback;

/** Stories in which a fault meets nodes that are short of CPU. Only their own targets count, so that no other miss passes for the bug. */
@Tag("slow")
class StarvedNodesTest {
    @Test
    void noMessageWaitsLongWhileTwoMembersFreezeAndAThirdIsSlow() {
        meetsItsOwnTargets("bare-quorum");
    }

    @Test
    void everyPartitionResumesWithinAMinuteOfAPowerCut() {
        meetsItsOwnTargets("starved-blackout");
    }

    private static void meetsItsOwnTargets(String name) {
        Story story = Stories.named(name).orElseThrow();
        Playback playback = story.play();

        assertThat(story.targets()).map(target -> target.read(playback)).allMatch(Target.Reading::isMet);
    }
}
