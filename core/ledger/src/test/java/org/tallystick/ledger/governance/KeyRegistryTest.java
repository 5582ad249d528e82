package org.tallystick.ledger.governance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.crypto.PublicKeys;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.log.FormatLevel;

class KeyRegistryTest {
    private static final String MEMBER = "member0";

    private final ScriptedGovernance log = new ScriptedGovernance();
    private final KeyRegistry keys = log.catalog.keys();

    /** A node hands out keys on a thread of its own, which may look at any moment. */
    @Test
    void aBatchsStepShowsOnlyOnceAllThatItRevokesIsRevoked() {
        Encodable ignored = out -> out.u8(0xff);
        var midway = new ArrayList<Long>();

        log.catalog.apply(
                log.batchOf(0, List.of(revocationOf("first"), ignored, revocationOf("second"))),
                (app, objection) -> midway.add(endings()));

        assertThat(midway).containsExactly(0L);
        assertThat(endings()).isEqualTo(1);
    }

    @Test
    void aSecretFromBeforeLevelFourOutlastsRevocationsEvenWithoutATopic() {
        log.level = FormatLevel.THIRD;
        announce();
        log.level = FormatLevel.FOURTH;
        log.log(0, revocationOf("teller"));
        assertThat(keys.hasAnOldSecret(MEMBER)).isTrue();

        log.changeAuthority(0);
        announce();
        assertThat(keys.hasAnOldSecret(MEMBER)).isFalse();
    }

    private long endings() {
        return keys.members().endings().getOrDefault(MEMBER, 0L);
    }

    private OpenMotion revocationOf(String app) {
        var motion = new Motion(0, log.random.nextLong(), 1000, "", List.of(new Revoke(MEMBER, app, null)));
        return OpenMotion.sign(log.exchange, log.authorities.get(0), motion);
    }

    private void announce() {
        SigningKey authority = log.authorities.get(0);
        PublicKeys some = PrivateKeys.generate(log.random).publicKeys();
        var key = new MemberKey(MEMBER, authority.verifyingKey(), some.agreement(), some.signing());
        assertThat(log.log(0, KeyAnnouncement.sign(log.exchange, key, List.of(authority))))
                .isEmpty();
    }
}
