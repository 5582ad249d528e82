package org.tallystick.simulator.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tallystick.faults.lies.Dice;
import org.tallystick.ledger.crypto.SigningKey;

class HeapWalkTest {
    private static final int KEYS = 1_000;

    private final Dice dice = new Dice(1);

    @Test
    void keysThatOthersHoldDoNotCount() {
        List<SigningKey> own = usedKeys();
        long alone = HeapWalk.bytesReachableFrom(own);

        List<SigningKey> others = usedKeys();

        assertThat(HeapWalk.bytesReachableFrom(own)).isEqualTo(alone);
        assertThat(HeapWalk.bytesReachableFrom(others)).isEqualTo(alone);
    }

    @Test
    void keysThatItHoldsAllCount() {
        List<SigningKey> first = usedKeys();
        List<SigningKey> second = usedKeys();

        long once = HeapWalk.bytesReachableFrom(first);

        assertThat(once).isGreaterThan(KEYS * 2L * SigningKey.SEED_BYTES);
        assertThat(HeapWalk.bytesReachableFrom(first, second)).isCloseTo(2 * once, withinPercentage(1));
    }

    /** A key gets its native part when it is first used. */
    private List<SigningKey> usedKeys() {
        List<SigningKey> keys =
                Stream.generate(() -> SigningKey.generate(dice)).limit(KEYS).toList();
        byte[] message = {1};
        keys.forEach(key -> assertThat(key.verifyingKey().verifies(message, key.sign(message)))
                .isTrue());
        return keys;
    }
}
