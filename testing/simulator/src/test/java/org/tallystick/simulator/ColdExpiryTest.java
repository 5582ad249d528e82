package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.tallystick.cold.ColdSettings;
import org.tallystick.cold.segment.SegmentName;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Retention;

class ColdExpiryTest extends SevenMemberStory {
    private static final int PARTITIONS = 10;
    private static final long AUDIT_MILLIS = 100_000;

    ColdExpiryTest() {
        super(machine ->
                machine.storage().useColdHistory(new ColdSettings(100, 200, 8 * Limits.KIB, AUDIT_MILLIS, 0, 1)));
    }

    @Test
    void partitionsThatExpireTogetherDeleteTheirSegmentsOverMostOfAnAuditsRound() {
        publishEverywhereAndWait(topicOf("brief", PARTITIONS, new Retention(20_000, Retention.UNLIMITED)), "soon gone");
        exchange.runUntil(() -> firstSegmentsLeft() == PARTITIONS);

        exchange.runUntil(() -> firstSegmentsLeft() < PARTITIONS);
        long firstMicros = nowMicros();
        exchange.runUntil(() -> firstSegmentsLeft() == 0);

        assertThat((nowMicros() - firstMicros) / 1000).isGreaterThan(AUDIT_MILLIS / 2);
    }

    private long firstSegmentsLeft() {
        return Objects.requireNonNull(member(CUSTOMS).storage().bucket()).segments().stream()
                .filter(name -> name.holds(1))
                .map(SegmentName::partition)
                .distinct()
                .count();
    }
}
