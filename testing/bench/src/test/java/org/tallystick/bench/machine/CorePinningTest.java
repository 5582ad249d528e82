package org.tallystick.bench.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class CorePinningTest {
    @Test
    void eachNodeKeepsItsOwnCoresAcrossARestartAndTheClientsGetTheRest() {
        try (var pinning = new CorePinning(CorePinning.parse("0-3,8,10"), 2)) {
            assertThat(pinning.coresOf(List.of("/bin/java", "Main", "a/node.json")))
                    .contains(List.of(0, 1));
            assertThat(pinning.coresOf(List.of("/bin/java", "Main", "b/node.json")))
                    .contains(List.of(2, 3));
            assertThat(pinning.coresOf(List.of("/bin/java", "Main", "a/node.json")))
                    .contains(List.of(0, 1));
            assertThat(pinning.coresOf(List.of("/bin/java", "Main", "load"))).contains(List.of(8, 10));
            assertThat(pinning.coresOf(List.of("/bin/java", "Main", "nodes"))).isEmpty();
        }
    }

    @Test
    void tooFewCoresAreRefused() {
        assertThatThrownBy(() -> new CorePinning(CorePinning.parse("0-6"), 7)).hasMessageContaining("and has 7");
    }
}
