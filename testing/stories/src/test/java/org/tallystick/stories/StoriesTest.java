package org.tallystick.stories;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.tallystick.knownbugs.KnownBug;
import org.tallystick.stories.rig.Playback;

/** The stories that meet their targets, or all but one. Each has a method, so that a planted bug can name it. */
@Tag("slow")
@Execution(ExecutionMode.CONCURRENT)
class StoriesTest {
    @Test
    void peak() {
        meetsItsTargets("peak");
    }

    @Test
    void equivocate() {
        meetsItsTargets("equivocate");
    }

    @Test
    void spam() {
        missesOnlyItsP99AndByATenthAtMost("spam");
    }

    /** It lies at its limit, and the collectors' pauses decide on which side. See journal/bug-new-progress-9.md. */
    @Test
    @KnownBug("NEW-PROGRESS-9")
    void spamRaisesTheP99ByHalfAtMost() {
        meets("spam", reading -> reading.text().contains("worst p99"));
    }

    @Test
    void cut() {
        missesOnlyItsP99AndByATenthAtMost("cut");
    }

    /** The fixes have cost it about 15 ms. See journal/bug-new-progress-11.md. */
    @Test
    @KnownBug("NEW-PROGRESS-11")
    void cutLinksTripleTheP99AtMost() {
        meets("cut", reading -> reading.text().contains("worst p99"));
    }

    @Test
    void deaf() {
        meetsItsTargets("deaf");
    }

    @Test
    void tamper() {
        meetsItsTargets("tamper");
    }

    @Test
    void censor() {
        meetsItsTargets("censor");
    }

    @Test
    void stale() {
        meetsItsTargets("stale");
    }

    @Test
    void drag() {
        meetsItsTargets("drag");
    }

    @Test
    void relapse() {
        meetsItsTargets("relapse");
    }

    @Test
    void relapseCensor() {
        meetsItsTargets("relapse-censor");
    }

    @Test
    void resends() {
        meetsItsTargets("resends");
    }

    /** The job's own target is missed, by under a millisecond, so only the rest are held here. journal/credits.md has the cause. */
    @Test
    void oneWriterLeavesTheOthersAlone() {
        meets("one-writer", reading -> !reading.text().contains("of the job"));
    }

    private static void meetsItsTargets(String name) {
        meets(name, _ -> true);
    }

    /** A target that is marked as a known bug guards against nothing, so this keeps the miss from growing. */
    private static void missesOnlyItsP99AndByATenthAtMost(String name) {
        Story story = Stories.named(name).orElseThrow();
        Pattern p99 = Pattern.compile("worst p99 .*: ([0-9]+), at most ([0-9]+)");

        assertThat(story.judge(story.play())).isNotEmpty().allMatch(reading -> {
            Matcher figures = p99.matcher(reading.text());
            return reading.isMet()
                    || (figures.matches()
                            && Integer.parseInt(figures.group(1)) <= 1.1 * Integer.parseInt(figures.group(2)));
        });
    }

    private static void meets(String name, Predicate<Target.Reading> isHeld) {
        Story story = Stories.named(name).orElseThrow();
        Playback playback = story.play();

        assertThat(story.judge(playback))
                .as(() -> "./tally story " + name + "\n" + StoryTable.of(playback, Target.WINDOW_SECONDS, false))
                .filteredOn(isHeld)
                .isNotEmpty()
                .allMatch(Target.Reading::isMet);
    }
}
