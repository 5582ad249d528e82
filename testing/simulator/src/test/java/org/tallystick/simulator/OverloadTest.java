package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.faults.lies.Dice;
import org.tallystick.faults.lies.Lie;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.serving.AdmissionSizes;
import org.tallystick.simulator.app.Publication;
import org.tallystick.simulator.app.PublisherApp;
import org.tallystick.simulator.machine.SharedDevice;
import org.tallystick.simulator.world.Milestone;

/** Seven members on one disk that slows down. Traffic and doors are a few hundred times smaller than in life. */
class OverloadTest extends SevenMemberStory {
    private static final int MESSAGES_PER_SECOND = 60;
    /** To a client an overload begins as censorship does, so it hedges until its patience has grown to the longest. */
    private static final long HEDGED_PER_DESK = 6;

    private static final long FAST = 1L << 40;

    private final Topic wide = topicOf("wide", 14);
    private final SharedDevice disk = new SharedDevice(FAST);
    private final List<PublisherApp> desks = IntStream.range(0, 28)
            .mapToObj(i -> exchange.publisherAt(i % 7, true))
            .toList();

    private final long offeredBytesPerSecond;
    private final long movesBefore;
    private int trades;

    OverloadTest() {
        super(machine -> machine.setAdmissionSizes(new AdmissionSizes(6_000, 8_000, 4_000)));
        exchange.machines().forEach(machine -> machine.storage().putOn(disk));
        trade(2);
        offeredBytesPerSecond = disk.bytesWritten() / 2;
        movesBefore = exchange.count(Milestone.CLIENT_CHANGED_MEMBER);
    }

    private void trade(int seconds) {
        Dice dice = exchange.context().dice();
        for (int i = 0; i < seconds * MESSAGES_PER_SECOND; i++) {
            dice.oneOf(desks).publish(wide, dice.nextInt(wide.partitionCount()), "trade " + trades++, 2_000);
            exchange.runFor(SECOND / MESSAGES_PER_SECOND);
        }
    }

    private long backlog() {
        return trades - exchange.count(Milestone.MESSAGE_ACKNOWLEDGED);
    }

    private void assertThatNobodyStirred() {
        assertThat(exchange.count(Milestone.VIEW_CHANGE)).as("leader changes").isZero();
        assertThat(exchange.count(Milestone.CLIENT_CHANGED_MEMBER)).as("moves").isEqualTo(movesBefore);
        assertThat(exchange.count(Milestone.SLICE_RESENT))
                .as("hedged slices, however long the overload lasts")
                .isLessThanOrEqualTo(HEDGED_PER_DESK * desks.size());
    }

    @Test
    void aLastingOverloadRunsAtTheDisksSpeedAndClearsAsSoonAsThereIsRoom() {
        disk.setSpeed(offeredBytesPerSecond * 7 / 10);
        trade(5);
        // By now it includes what is written and not yet acknowledged, which is no loss of speed.
        long backlogBefore = backlog();
        trade(20);
        assertThat(backlog() / (25.0 * MESSAGES_PER_SECOND))
                .as("with the onset")
                .isBetween(0.2, 0.33);
        assertThat((backlog() - backlogBefore) / (20.0 * MESSAGES_PER_SECOND)).isBetween(0.2, 0.33);

        disk.setSpeed(FAST);
        trade(2);

        assertThat(backlog()).isLessThan(10);
        assertThatNobodyStirred();
    }

    @Test
    void aDiskThatAllButStopsForSomeSecondsMovesNobody() {
        disk.setSpeed(offeredBytesPerSecond / 20);
        trade(5);
        assertThat(backlog()).isGreaterThan(4 * MESSAGES_PER_SECOND);

        disk.setSpeed(FAST);
        exchange.runUntilAppsAreDone();

        assertThatNobodyStirred();
    }

    @Test
    void aCensoringHomeIsLeftEvenWhileTheOverloadIsReal() {
        disk.setSpeed(offeredBytesPerSecond * 7 / 10);
        trade(3);
        liar(CUSTOMS, Lie.CENSORSHIP);
        victimsAre(CUSTOMS);

        Publication release = publish("release");
        trade(14);

        assertHappened(Lie.CENSORSHIP);
        assertThat(release.isAcknowledged()).isTrue();
    }
}
