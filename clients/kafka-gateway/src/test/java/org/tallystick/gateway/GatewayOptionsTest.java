package org.tallystick.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tallystick.gateway.app.TopicPolicy;
import org.tallystick.gateway.wire.LoginPolicy;
import org.tallystick.gateway.wire.Users;
import org.tallystick.ledger.roster.Address;

class GatewayOptionsTest {
    @ParameterizedTest
    @CsvSource({
        "a.example, a.example:9092",
        "a.example:29092, a.example:29092",
        "::1, [::1]:9092",
        "[::1], [::1]:9092",
        "[::1]:7, [::1]:7"
    })
    void itIsKnownByWhatItAdvertises(String advertised, String expected) {
        assertThat(options(advertised, expected).advertisedAt(9092)).hasToString(expected);
    }

    @Test
    void aClusterThatListsOnlyItsOwnPortIsRefused() {
        assertThatThrownBy(() -> options("a.example:29092", "a.example:9092")).hasMessageContaining("a.example:29092");
    }

    private static GatewayOptions options(String advertised, String inCluster) {
        return new GatewayOptions(
                InetSocketAddress.createUnresolved("0.0.0.0", 9092),
                advertised,
                new LoginPolicy.ByPassword(Path.of(""), Path.of(""), new Users(Path.of(""))),
                GatewayOptions.DEFAULT_PRODUCER_IDLE,
                TopicPolicy.LOCAL,
                List.of(Address.parse(inCluster)));
    }
}
