package org.tallystick.ledger.governance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.ledger.governance.PublisherRules.NEVER;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.Timeout.ThreadMode;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.crypto.PublicKeys;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.roster.AppId;

class PublisherRulesTest {
    private static final PublicKeys KEYS = PrivateKeys.generate(new Random(1)).publicKeys();
    private static final PublicKeys OTHER_KEYS =
            PrivateKeys.generate(new Random(2)).publicKeys();
    private static final AppId DESK = new AppId(1, "desk", KEYS);

    private final PublisherRules rules = new PublisherRules();

    private long endOf(AppId app, long instance, long expiresAtMillis) {
        return rules.endedAt(new PublisherId(app, instance, expiresAtMillis).rowKey());
    }

    @Test
    void anInstanceEndsAtTheFirstHeightThatRetiredIt() {
        rules.add(new RetirePublishers("bank", "desk", 2, 3), 1, 10);
        rules.add(new RetirePublishers("bank", "desk", 5, 5), 1, 11);
        rules.add(new RetirePublishers("bank", "desk", 1, 6), 1, 12);

        assertThat(LongStream.rangeClosed(0, 7).map(instance -> endOf(DESK, instance, 0)))
                .containsExactly(NEVER, 12L, 10L, 10L, 12L, 11L, 12L, NEVER);
        assertThat(endOf(DESK, 2, 5000)).isEqualTo(NEVER);
        assertThat(endOf(new AppId(1, "other", KEYS), 2, 0)).isEqualTo(NEVER);
        assertThat(endOf(new AppId(2, "desk", KEYS), 2, 0)).isEqualTo(NEVER);
    }

    /** A member can do this alone, and every node and client replays it. These are some ten years of its shares. */
    @Test
    @Timeout(value = 60, threadMode = ThreadMode.SEPARATE_THREAD)
    void retiringTheSameInstancesAgainAndAgainTakesNoQuadraticTime() {
        long count = 130_000;
        LongStream.range(0, count).forEach(i -> rules.add(new RetirePublishers("bank", "desk", 2 * i, 2 * i), 1, 10));
        LongStream.range(0, count)
                .forEach(i -> rules.add(new RetirePublishers("bank", "desk", 0, 2 * count + i), 1, 11));

        assertThat(LongStream.of(0, 1, 2, 3 * count - 1, 3 * count).map(instance -> endOf(DESK, instance, 0)))
                .containsExactly(10L, 11L, 10L, 11L, NEVER);
    }

    @Test
    void anyOrderOfRetirementsEndsEachInstanceAtItsFirst() {
        var random = new Random(1);
        long[] expected = new long[2_000];
        Arrays.fill(expected, NEVER);
        for (int height = 1; height <= 500; height++) {
            int first = random.nextInt(expected.length - 20);
            int last = first + random.nextInt(20);
            rules.add(new RetirePublishers("bank", "desk", first, last), 1, height);
            for (int instance = first; instance <= last; instance++) {
                expected[instance] = Math.min(expected[instance], height);
            }
        }

        assertThat(LongStream.range(0, expected.length)
                        .map(instance -> endOf(DESK, instance, 0))
                        .toArray())
                .isEqualTo(expected);
    }

    @Test
    void retiringEveryAppsInstancesLeavesOtherSeatsAndExpiringIdsAlone() {
        rules.add(new RetirePublishers("bank", RetirePublishers.EVERY_APP, 0, PublisherId.INSTANCES - 1), 1, 10);

        assertThat(endOf(new AppId(1, "any", OTHER_KEYS), PublisherId.INSTANCES - 1, 0))
                .isEqualTo(10);
        assertThat(endOf(DESK, 2, 5000)).isEqualTo(NEVER);
        assertThat(endOf(new AppId(0, "desk", KEYS), 2, 0)).isEqualTo(NEVER);
    }

    @Test
    void revokingOneKeyEndsAllItsIdsAndNoneOfTheAppsNextKey() {
        rules.add(new Revoke("bank", "desk", KEYS.signing()), 1, 10, 0);
        assertThat(endOf(DESK, 2, 5000)).isEqualTo(10);
        assertThat(endOf(new AppId(1, "desk", OTHER_KEYS), 2, 0)).isEqualTo(NEVER);

        rules.add(new Revoke("bank", "desk", null), 1, 11, 0);
        assertThat(endOf(DESK, 2, 0)).isEqualTo(10);
        assertThat(endOf(new AppId(1, "desk", OTHER_KEYS), 2, 0)).isEqualTo(11);
    }
}
