package org.tallystick.gateway.app;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class QuorumContactTest {
    private static final long SECOND = TimeUnit.SECONDS.toNanos(1);

    private long nowNanos;
    private final QuorumContact contact = new QuorumContact(() -> nowNanos);
    private final List<CompletableFuture<?>> questions = new ArrayList<>();

    @Test
    void itNeverLapsesWhileAQuorumAnswers() {
        for (; nowNanos < 10 * SECOND; nowNanos += SECOND) {
            contact.onQuorumHeard();
        }

        assertThat(contact.lastLapsedAtNanos()).isZero();
    }

    /** A gateway that wakes from a freeze may hear a quorum before its subscribers have caught up. */
    @Test
    void aLapseIsRememberedEvenIfNobodyLookedMeanwhile() {
        nowNanos = 10 * SECOND;
        contact.onQuorumHeard();
        nowNanos += SECOND;

        assertThat(contact.hasLapsed()).isFalse();
        assertThat(contact.lastLapsedAtNanos()).isEqualTo(10 * SECOND);
    }

    @Test
    void allConsumersShareOneQuestion() {
        nowNanos = SECOND;
        keepUp();
        questions.getFirst().complete(null);
        keepUp();
        assertThat(questions).hasSize(1);

        for (int n = 0; n < 5; n++) {
            nowNanos += SECOND;
            keepUp();
        }

        assertThat(questions).as("the second of which is still open").hasSize(2);
    }

    private void keepUp() {
        contact.keepUp(() -> {
            questions.add(new CompletableFuture<>());
            return questions.getLast();
        });
    }
}
