package org.tallystick.cold;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.cold.objects.GuardedObjects;
import org.tallystick.cold.objects.ObjectStore;

/** A put or a delete hangs beyond its deadline, as on a network volume, and then takes effect after all. */
class LateChangeTest {
    private static final String KEY = "decisions";

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aChangeThatWasGivenUpNeverUndoesALaterOne(boolean isPut) throws IOException {
        var hanging = new HangsAtFirst();
        try (var hasty = new GuardedObjects(hanging, Duration.ofMillis(500));
                var patient = new GuardedObjects(hanging, GuardedObjects.DEADLINE)) {
            assertThatThrownBy(isPut ? () -> hasty.put(KEY, new byte[] {1}) : () -> hasty.delete(KEY))
                    .hasMessageContaining("has not answered in time");
            hanging.hasBegun.acquireUninterruptibly();

            assertThatThrownBy(() -> hasty.put(KEY, new byte[] {2})).hasMessageContaining("has not answered in time");
            patient.put("another", new byte[1]);
            hanging.mayGoOn.release();
            patient.put(KEY, new byte[] {3});

            assertThat(hanging.objects.get(KEY)).containsExactly(3);
        }
    }

    private static final class HangsAtFirst implements ObjectStore {
        final Map<String, byte[]> objects = new ConcurrentHashMap<>();
        final Semaphore hasBegun = new Semaphore(0);
        final Semaphore mayGoOn = new Semaphore(0);
        private final Semaphore first = new Semaphore(1);

        @Override
        public void put(String key, byte[] bytes) {
            hang();
            objects.put(key, bytes);
        }

        @Override
        public void delete(String key) {
            hang();
            objects.remove(key);
        }

        private void hang() {
            if (first.tryAcquire()) {
                hasBegun.release();
                mayGoOn.acquireUninterruptibly();
            }
        }

        @Override
        public Optional<byte[]> get(String key, int from, int length) {
            throw new UnsupportedOperationException();
        }

        @Override
        public List<String> list(String folder, String after, int limit) {
            throw new UnsupportedOperationException();
        }

        @Override
        public List<String> folders(String folder, int limit) {
            throw new UnsupportedOperationException();
        }
    }
}
