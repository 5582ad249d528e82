package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.consensus.MemoryExchange.MEMBERS;
import static org.tallystick.consensus.MemoryExchange.SECOND;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.knownbugs.KnownBug;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.Motion;
import org.tallystick.ledger.governance.MotionVote;
import org.tallystick.ledger.governance.OpenMotion;
import org.tallystick.ledger.governance.SetRetention;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.roster.LeaderSchedule;

/** A topic that keeps all for ever has been idle for twelve minutes, or so its clocks say. Its retention is then cut to nine. */
class ShortenedWhileIdleTest {
    private static final int PARTITION = 1;

    private final MemoryExchange exchange = new MemoryExchange(1);

    ShortenedWhileIdleTest() {
        exchange.govern(new CreateTopic("topic", 1, new Retention(Retention.UNLIMITED, Retention.UNLIMITED), false, 1));
        exchange.node(0, 0).submit(exchange.slice(0, PARTITION, exchange.app(0, "desk"), 0, 0, new byte[1]));
        exchange.happensWithin(70 * SECOND, () -> false);
        assertThat(exchange.node(0, 0).height(PARTITION)).isEqualTo(2);
    }

    @Test
    void itIsTrimmedAtOnceIfTheVotersHaveWatchedThatTimePass() {
        exchange.happensWithin(720 * SECOND, () -> false);

        assertThat(isTrimmedSoonAfterTheCut()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void alsoIfItsLeaderOrAVoterHasJustRestarted(int afterTheLeader) {
        exchange.happensWithin(720 * SECOND, () -> false);
        int member = (LeaderSchedule.leader(PARTITION, 0, MEMBERS) + afterTheLeader) % MEMBERS;
        exchange.start(0, member, exchange.node(0, member).journal());
        exchange.runFor(30 * SECOND);

        assertThat(isTrimmedAfterTheCutWithin(100 * SECOND)).isTrue();
    }

    @Test
    @KnownBug("STORE-213")
    void alsoIfMostOfThemHave() {
        exchange.happensWithin(720 * SECOND, () -> false);
        IntStream.range(0, 4)
                .forEach(member ->
                        exchange.start(0, member, exchange.node(0, member).journal()));
        exchange.runFor(30 * SECOND);

        assertThat(isTrimmedAfterTheCutWithin(100 * SECOND)).isTrue();
    }

    @Test
    void butNotIfTheirClocksHaveLeapt() {
        IntStream.range(0, MEMBERS).forEach(member -> exchange.node(0, member).clockErrorMillis = 720_000);

        assertThat(isTrimmedSoonAfterTheCut()).isFalse();
    }

    private boolean isTrimmedSoonAfterTheCut() {
        return isTrimmedAfterTheCutWithin(20 * SECOND);
    }

    private boolean isTrimmedAfterTheCutWithin(long micros) {
        var cut = new SetRetention("topic", new Retention(540_000, Retention.UNLIMITED));
        var motion = new Motion(0, 0, Retention.UNLIMITED, "", List.of(cut));
        exchange.govern(OpenMotion.sign(exchange.roster.exchange(), exchange.authorityOf(0), motion));
        for (int voter = 1; voter < 5; voter++) {
            exchange.govern(MotionVote.sign(
                    exchange.roster.exchange(), exchange.authorityOf(voter), motion.digest(), voter, true));
        }
        return exchange.happensWithin(micros, () -> {
            Checkpoint last =
                    exchange.node(0, 0).log(PARTITION).getLast().last().checkpoint();
            return last != null && last.start().height() > 0;
        });
    }
}
