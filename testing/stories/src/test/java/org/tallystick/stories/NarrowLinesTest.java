package org.tallystick.stories;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.tallystick.knownbugs.KnownBug;

@Tag("slow")
class NarrowLinesTest {
    /** Only the delay counts, so that no other miss passes for the bug. */
    @Test
    @KnownBug("NARROW-1")
    void delaysAreUnderASecondAgainTenSecondsAfterAFrozenMemberReturns() {
        StoriesTest.meets(
                Stories.named("narrow").orElseThrow(), reading -> reading.text().startsWith("worst delay"));
    }
}
