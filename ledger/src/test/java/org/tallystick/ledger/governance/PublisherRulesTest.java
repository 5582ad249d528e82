package org.tallystick.ledger.governance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.ledger.governance.PublisherRules.NEVER;

import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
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
        rules.add(new Revoke("bank", "desk", KEYS.signing()), 1, 10);
        assertThat(endOf(DESK, 2, 5000)).isEqualTo(10);
        assertThat(endOf(new AppId(1, "desk", OTHER_KEYS), 2, 0)).isEqualTo(NEVER);

        rules.add(new Revoke("bank", "desk", null), 1, 11);
        assertThat(endOf(DESK, 2, 0)).isEqualTo(10);
        assertThat(endOf(new AppId(1, "desk", OTHER_KEYS), 2, 0)).isEqualTo(11);
    }
}
