package org.tallystick.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SendBufferTest {
    private static final Duration LONG = Duration.ofSeconds(60);

    private final SendBuffer buffer = new SendBuffer(10);

    @Test
    void itOvershootsByOneMessageAtMost() {
        assertThat(buffer.take(9, Duration.ZERO)).isTrue();
        assertThat(buffer.take(100, Duration.ZERO)).isTrue();
        assertThat(buffer.take(1, Duration.ZERO)).isFalse();

        CompletableFuture<Void> room = buffer.whenRoom();
        buffer.release(9);
        assertThat(room).isNotDone();
        buffer.release(100);
        assertThat(room).isDone();
    }

    @Test
    void roomThatIsMadeWhileAWaitBeginsIsNotMissed() throws Exception {
        ExecutorService client = Executors.newSingleThreadExecutor();
        try {
            for (int i = 0; i < 20_000; i++) {
                if (i % 2 == 0) {
                    buffer.whenRoom().get(LONG.toSeconds(), TimeUnit.SECONDS);
                }
                long beganNanos = System.nanoTime();
                assertThat(buffer.take(10, LONG)).isTrue();
                assertThat(System.nanoTime() - beganNanos).isLessThan(LONG.toNanos());
                client.execute(() -> buffer.release(10));
            }
        } finally {
            client.shutdown();
        }
    }
}
