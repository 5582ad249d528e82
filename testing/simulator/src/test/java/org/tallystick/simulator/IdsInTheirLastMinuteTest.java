package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.faults.lies.Lie;
import org.tallystick.simulator.world.SimulatedMembers;

/** P6 and P8 hold for every ID that is still valid. The longer lives are the controls. */
class IdsInTheirLastMinuteTest extends SevenMemberStory {
    private final SimulatedMembers.App teller = exchange.newApp(EAST_BANK, "teller");

    @ParameterizedTest
    @ValueSource(ints = {5, 55, 600})
    void oneMemberThatIsDownKeepsNoMessageOut(int secondsToLive) {
        member(NORTH_PORT).kill();
        exchange.runFor(10 * SECOND);

        assertIsLoggedInTime(secondsToLive);
    }

    @ParameterizedTest
    @ValueSource(ints = {15, 55, 600})
    void oneLeaderThatCensorsKeepsNoMessageOut(int secondsToLive) {
        victimsAre(EAST_BANK);
        liar(NORTH_PORT, Lie.CENSORSHIP);

        assertIsLoggedInTime(secondsToLive);
    }

    /** The app has set a deadline that is shorter than the time which any leader must get. */
    @ParameterizedTest
    @ValueSource(ints = {2, 5})
    void ifTheIdHasOnlySecondsToLiveTheAppIsToldTrulyAndCanSendItAgain(int secondsToLive) {
        victimsAre(EAST_BANK);
        liar(NORTH_PORT, Lie.CENSORSHIP, Lie.REPLAYED_SLICE);
        long expiryMillis = exchange.context().world().trueDateMillis() + 1000L * secondsToLive;
        var hasty = new TestPublisher(exchange, teller, PublisherOptions.DEFAULT.withId(6, expiryMillis));

        hasty.send(releases, 0, "too late");
        exchange.reaches(hasty::isDone, 300 * SECOND);
        assertThat(hasty.failures.values()).singleElement().matches(error -> error.failure() == Failure.ID_EXPIRED);

        assertIsLoggedInTime(15);
        exchange.runFor(300 * SECOND);
        assertThat(readAt(CUSTOMS)).containsExactly("release");
    }

    private void assertIsLoggedInTime(int secondsToLive) {
        long expiryMillis = exchange.context().world().trueDateMillis() + 1000L * secondsToLive;
        var sender = new TestPublisher(exchange, teller, PublisherOptions.DEFAULT.withId(7, expiryMillis));

        sender.send(releases, 0, "release");
        exchange.reaches(sender::isDone, 300 * SECOND);

        assertThat(sender.failures).isEmpty();
        assertThat(sender.receipts).containsOnlyKeys("release");
    }
}
