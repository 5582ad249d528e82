package org.tallystick.ledger.proof;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.roster.LeaderSchedule;

/** A batch that was only locked is certified after recovery 1. All then restore older backups, and recovery 2 keeps that lock again. */
class KeptBaseTest {
    private static final Digest BASE = new Digest(1, 1, 1, 1);
    private static final Digest OTHER = new Digest(2, 2, 2, 2);

    private final KeptHead kept = new KeptHead(2, List.of(new Leaf(1, 5, 2, BASE)));

    @Test
    void aSubscriberThatHasReadUpToTheBaseHasReadNothingLost() {
        assertThat(kept.givesUp(1, 2, BASE)).isFalse();
    }

    @Test
    void allElseOfTheRecoveryThatWasPassedOverIsStillGivenUp() {
        assertThat(kept.givesUp(1, 1, OTHER)).isTrue();
        assertThat(kept.givesUp(1, 2, OTHER)).isTrue();
        assertThat(kept.givesUp(1, 3, OTHER)).isTrue();
        assertThat(kept.givesUp(new Leaf(1, LeaderSchedule.firstViewOf(1, 7), 2, BASE)))
                .as("its certificate, which outranks the base")
                .isTrue();
    }
}
