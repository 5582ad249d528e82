package org.tallystick.ledger.roster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.MalformedException;

/** An address in a roster's or a charter's file must be the one that is read back from the bytes that the members signed. */
class SignedAddressTest {
    @Test
    void aHostThatWouldBeSignedAsAnotherIsRefused() {
        assertThatThrownBy(() -> Address.parse("node\ud800.test:7200")).isInstanceOf(MalformedException.class);
    }

    @Test
    void soIsOneThatCouldNotBeReadBack() {
        var longest = new Address("a".repeat(255), 7200);

        assertThat(ByteReader.decode(longest.encode(), Address::read)).isEqualTo(longest);
        assertThatThrownBy(() -> new Address("a".repeat(256), 7200)).isInstanceOf(MalformedException.class);
    }
}
