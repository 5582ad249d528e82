package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.RecoveredState;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.Lane;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.wire.Standing;

/**
 * After two recoveries of a full group a survey has 11 MB. Its asker goes on asking while it travels, and takes the wait for a
 * silence. Answers to those questions must not keep the line from carrying votes (P8).
 */
class LargeSurveyTest {
    private static final long SECOND = 1_000_000;

    private record Travelling(long arrivesAt, PeerMessage message) {}

    private final MemoryGroup group = new MemoryGroup(4);

    /** The votes' lane from member 0 to member 1. */
    private final ArrayDeque<Travelling> line = new ArrayDeque<>();

    private int surveys;
    private int surveysToLose;

    /** The survey takes half a second, or five. */
    @ParameterizedTest
    @ValueSource(ints = {20, 2})
    void itIsSentOnceAndTheLineIsThenFree(int megabytesPerSecond) {
        startAfterTwoRecoveries(megabytesPerSecond);

        runFor(12 * SECOND);

        assertThat(surveys).isOne();
        assertInTouch();
    }

    @Test
    void oneThatIsLostIsSentAgain() {
        surveysToLose = 1;
        startAfterTwoRecoveries(20);

        runFor(3 * SECOND);

        assertThat(surveys).isEqualTo(2);
        assertInTouch();
    }

    /** Member 3 is down, so member 1 needs the survey. */
    private void assertInTouch() {
        assertThat(line).allMatch(last -> last.arrivesAt < group.now + SECOND / 10);
        assertThat(group.hosts.get(1).replica.status().standing()).isEqualTo(Standing.CURRENT);
    }

    private void startAfterTwoRecoveries(int bytesPerMicro) {
        List<RecoveryBases.Base> bases = IntStream.rangeClosed(1, RecoveryBases.MAX_BASES)
                .mapToObj(partition -> new RecoveryBases.Base(partition, 0, 1, new Digest(0, 0, 0, partition)))
                .toList();
        var recovery = new RecoveryBases(2, bases, List.of(new RecoveryBases(1, bases)));
        var status = new JournalRecord.RecoveryStatus(2, 0, recovery);
        group.hosts.get(3).isUp = false;
        for (int member = 0; member < 3; member++) {
            group.restartFrom(
                    member,
                    new RecoveredState(0, false, List.of(), List.of(), List.of(), status, JournalRecord.Starts.NONE));
        }
        group.hosts.getFirst().reaches = (to, message) -> {
            if (to != 1 || message.lane() != Lane.VOTES) {
                return true;
            }
            boolean isSurvey = message instanceof Heartbeat heartbeat && heartbeat.survey() != null;
            surveys += isSurvey ? 1 : 0;
            if (!isSurvey || surveys > surveysToLose) {
                long freeAt = line.isEmpty() ? group.now : Math.max(group.now, line.getLast().arrivesAt);
                line.add(new Travelling(freeAt + message.encode().length / bytesPerMicro, message));
            }
            return false;
        };
    }

    private void runFor(long micros) {
        long end = group.now + micros;
        group.runUntil(() -> {
            while (!line.isEmpty() && line.element().arrivesAt <= group.now) {
                group.hosts.getFirst().deliver(1, line.remove().message);
            }
            return group.now >= end;
        });
    }
}
