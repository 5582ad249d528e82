package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.consensus.MemoryExchange.MEMBERS;
import static org.tallystick.consensus.MemoryExchange.SECOND;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.ledger.governance.Change;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.Motion;
import org.tallystick.ledger.governance.MotionVote;
import org.tallystick.ledger.governance.OpenMotion;
import org.tallystick.ledger.governance.SetLevel;
import org.tallystick.ledger.governance.SetRetention;
import org.tallystick.ledger.log.FormatLevel;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Retention;

/** Topics without a limit by age go from level 2 to level 3. Their records lose only so much of their age as a leap could have given them. */
class AgesAtTheVoteTest {
    private static final int PARTITION = 1;

    private final MemoryExchange exchange = MemoryExchange.atLevel(FormatLevel.SECOND, 1);
    private long sequence;

    @Test
    void aLeastAgeDoesNotBeginAnew() {
        exchange.govern(new CreateTopic("topic", 1, new Retention(Retention.UNLIMITED, Limits.KIB, 600_000), false, 1));
        long loggedAt = exchange.now;
        IntStream.range(0, 3).forEach(_ -> publish(Limits.MIB));
        assertThat(isTrimmedWithin(300)).isFalse();

        decide(new SetLevel(FormatLevel.THIRD, true));

        assertThat(isTrimmedWithin(1000)).isTrue();
        assertThat(lastLevel()).isEqualTo(FormatLevel.THIRD);
        assertThat((exchange.now - loggedAt) / SECOND).isBetween(600L, 1000L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anIdleTopicAgesByWhatTheVotersHaveWatchedAndByNoLeap(boolean hasTimePassed) {
        exchange.govern(new CreateTopic("topic", 1, Retention.FOREVER, false, 1));
        publish(Limits.MIB);
        IntStream.range(0, MEMBERS).forEach(member -> exchange.node(0, member).clockErrorMillis = 7_200_000);
        publish(Limits.MIB);
        decide(new SetLevel(FormatLevel.THIRD, true));
        assertThat(isTrimmedWithin(hasTimePassed ? 720 : 0)).isFalse();

        decide(new SetRetention("topic", new Retention(540_000, Retention.UNLIMITED)));

        assertThat(isTrimmedWithin(100)).isEqualTo(hasTimePassed);
        assertThat(lastLevel()).isEqualTo(FormatLevel.THIRD);
    }

    /** It waits for the record's checkpoint. */
    private void publish(int bytes) {
        exchange.node(0, 0)
                .submit(exchange.slice(0, PARTITION, exchange.app(0, "desk"), 0, sequence++, new byte[bytes]));
        assertThat(isTrimmedWithin(70)).isFalse();
    }

    private void decide(Change change) {
        var motion = new Motion(0, 0, Retention.UNLIMITED, "", List.of(change));
        exchange.govern(OpenMotion.sign(exchange.roster.exchange(), exchange.authorityOf(0), motion));
        for (int voter = 1; voter < MEMBERS; voter++) {
            exchange.govern(MotionVote.sign(
                    exchange.roster.exchange(), exchange.authorityOf(voter), motion.digest(), voter, true));
        }
    }

    private int lastLevel() {
        return exchange.node(0, 0).log(PARTITION).getLast().last().level();
    }

    private boolean isTrimmedWithin(long seconds) {
        return exchange.happensWithin(
                seconds * SECOND, () -> exchange.node(0, 0).isTrimmed(PARTITION));
    }
}
