package org.tallystick.consensus.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.BareCore;

/** A node starts without knowing that member 1 has a new key, and the old key's thief answers it first (P7). */
class RetiredSurveyTest {
    private final BareCore bare = new BareCore(1, false);

    @Test
    void theThiefDoesNotVouchForTheDiskOnceTheChangeIsKnown() {
        List.of(1, 2, 3).forEach(bare::hearSurveyFrom);
        bare.retireKeyOf(1);

        bare.hearSurveyFrom(4);
        assertThat(bare.core.amnesia().remembersItsVotes()).isFalse();

        bare.hearSurveyFrom(1);
        assertThat(bare.core.amnesia().remembersItsVotes()).isTrue();
    }
}
