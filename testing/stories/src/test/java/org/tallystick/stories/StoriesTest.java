package org.tallystick.stories;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.stories.rig.Playback;

/** The stories that meet their targets. To see one's table: {@code ./tally story NAME}. */
@Tag("slow")
class StoriesTest {
    @ParameterizedTest
    @ValueSource(strings = {"peak"})
    void meetsItsTargets(String name) {
        Story story = Stories.named(name).orElseThrow();
        Playback playback = story.play();

        assertThat(story.judge(playback))
                .as(() -> StoryTable.of(playback, Target.WINDOW_SECONDS, false))
                .allMatch(Target.Reading::isMet);
    }
}
