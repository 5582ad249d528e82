package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.client.engine.publish.PublisherEngine;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Receipt;
import org.tallystick.consensus.message.Relay;
import org.tallystick.faults.lies.Behaviour;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;
import org.tallystick.simulator.app.AppProcess;

/** P8 assumes nothing of what came before. An app may start with a wrong clock, which its machine puts right a moment later. */
class PublisherClockCorrectedTest extends SevenMemberStory {
    private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

    @ParameterizedTest
    @ValueSource(ints = {0, 2, 24})
    void aPublisherOnTheDefaultsPublishesOnceItsClockIsRight(int hoursAhead) {
        var process = new AppProcess(exchange.context(), exchange.newApp(EAST_BANK, "teller"), ClientOptions.DEFAULT);
        var publishers = new ArrayList<PublisherEngine>();
        long wrongMillis = exchange.context().world().trueDateMillis()
                + Duration.ofHours(hoursAhead).toMillis();
        // The date is wrong for this one input. It signs nothing meanwhile, so no copy of any slice can be anywhere.
        process.use(client -> {
            client.setTime(0, wrongMillis);
            publishers.add(client.newPublisher(PublisherOptions.DEFAULT));
            publishers.getFirst().id();
        });
        exchange.runFor(60 * SECOND);

        var receipts = new ArrayList<Receipt>();
        process.use(_ -> {
            PublisherEngine publisher = publishers.getFirst();
            exchange.context().checker().apps().onSent(publisher.id(), "release");
            OutgoingMessage message = OutgoingMessage.of(releases.name(), new byte[10])
                    .withKey("release".getBytes(StandardCharsets.UTF_8));
            process.whenDone(publisher.send(message), receipts::add, process::onUnexpected);
        });

        assertThat(exchange.reaches(() -> !receipts.isEmpty(), 20 * 60 * SECOND))
                .as("acknowledged within 20 minutes, with every clock right and all seven members well")
                .isTrue();
    }

    /** Two liars, one of them its home, say that its clock is right. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whatItWasGivenMeanwhileIsLoggedInOrderOnceItsClockIsRight(boolean amongLiars) {
        if (amongLiars) {
            members(EAST_BANK, NORTH_PORT).forEach(liar -> liar.setBehaviour(misreadingItsClock(DAY_MILLIS)));
        }
        var sender = new TestPublisher(exchange, exchange.newApp(EAST_BANK, "teller"), PublisherOptions.DEFAULT);
        sender.process.clock().setDateError(DAY_MILLIS);
        sender.send(releases, 0, "a day ahead");
        exchange.runFor(5 * SECOND);
        sender.send(releases, 0, "queued");
        exchange.runFor(5 * SECOND);
        assertThat(sender.failures).isEmpty();

        sender.process.clock().setDateError(0);

        assertThat(exchange.reaches(sender::isDone, 30 * SECOND)).isTrue();
        assertThat(sender.failures).isEmpty();
        assertThat(readAt(CUSTOMS)).containsExactly("a day ahead", "queued");
    }

    /** The liars' word on the time must not vouch for the step when it comes. */
    @Test
    void aRunningPublisherWhoseClockStepsAheadAndBackLosesNothing() {
        members(EAST_BANK, NORTH_PORT).forEach(liar -> liar.setBehaviour(misreadingItsClock(DAY_MILLIS)));
        var sender = new TestPublisher(exchange, exchange.newApp(EAST_BANK, "teller"), PublisherOptions.DEFAULT);
        sender.send(releases, 0, "before").await();
        sender.process.clock().setDateError(DAY_MILLIS);
        sender.send(releases, 0, "meanwhile");
        exchange.runFor(10 * SECOND);
        sender.process.clock().setDateError(0);
        sender.send(releases, 0, "after");

        assertThat(exchange.reaches(sender::isDone, 30 * SECOND)).isTrue();
        assertThat(sender.failures).isEmpty();
        assertThat(readAt(CUSTOMS)).containsExactly("before", "meanwhile", "after");
    }

    @Test
    void aMessageThatTimesOutMeanwhileIsKnownNotToBePublished() {
        var sender = new TestPublisher(
                exchange,
                exchange.newApp(EAST_BANK, "teller"),
                PublisherOptions.DEFAULT.withDeliveryTimeout(Duration.ofSeconds(10)));
        sender.process.clock().setDateError(DAY_MILLIS);

        sender.send(releases, 0, "a day ahead").await();

        assertThat(sender.failures.values())
                .singleElement()
                .matches(error -> error.failure() == Failure.TIMED_OUT)
                .satisfies(error -> assertThat(error).hasMessageContaining("check this machine's clock"));
    }

    /** The partition's time stands still, and takes the IDs of an app whose clock is right. */
    @Test
    void membersWhoseClocksAreAllSetBackDoNotHoldUpANewPublisher() {
        publishAndWait("before");
        exchange.machines().forEach(machine -> machine.clock().setDateError(-DAY_MILLIS));
        var sender = new TestPublisher(exchange, exchange.newApp(EAST_BANK, "teller"), PublisherOptions.DEFAULT);

        sender.send(releases, 0, "after");

        assertThat(exchange.reaches(sender::isDone, 30 * SECOND)).isTrue();
        assertThat(readAt(CUSTOMS)).containsExactly("before", "after");
    }

    /** P2 does not rest on the members' clocks. If they vouch for a wrong one, later messages wait until the first is logged. */
    @Test
    void aSliceThatWasSignedAheadAfterAllKeepsItsPlace() {
        TestPublisher sender = signedAheadWithTheMembersWord(Duration.ofMinutes(50));

        sender.send(releases, 0, "release");

        assertThat(exchange.reaches(sender::isDone, 6 * 60 * SECOND)).isTrue();
        assertThat(sender.failures).isEmpty();
        assertThat(readAt(CUSTOMS)).containsExactly("hold", "release");
    }

    /** Whoever has kept the slice could log it tomorrow, so P2 lets nothing pass it. P8 therefore needs it logged today. */
    @Test
    void aPublisherResumesThoughTheMembersHadVouchedForItsWrongClock() {
        TestPublisher sender = signedAheadWithTheMembersWord(Duration.ofDays(1));

        assertThat(exchange.reaches(sender::isDone, 60 * SECOND)).isTrue();
        sender.send(releases, 0, "release");
        assertThat(exchange.reaches(sender::isDone, 60 * SECOND)).isTrue();
        assertThat(sender.failures).isEmpty();
        assertThat(readAt(CUSTOMS)).containsExactly("hold", "release");
    }

    /** Its clock and the members' are ahead together, and are right again before the slice arrives. Its own is put right while it awaits the answer. */
    private TestPublisher signedAheadWithTheMembersWord(Duration error) {
        exchange.machines().forEach(machine -> machine.clock().setDateError(error.toMillis()));
        var sender = new TestPublisher(exchange, exchange.newApp(EAST_BANK, "teller"), PublisherOptions.DEFAULT);
        sender.process.clock().setDateError(error.toMillis());
        var readings = new ArrayList<ToClient>();
        sender.process.loseAnswers(answer -> {
            if (answer instanceof ToClient.Standings
                    || (answer instanceof ToClient.ClockReading && readings.add(answer) && readings.size() == 3)) {
                exchange.machines().forEach(machine -> machine.clock().setDateError(0));
            }
            return answer instanceof ToClient.Logged;
        });
        sender.send(releases, 0, "hold");
        exchange.runFor(5 * SECOND);
        assertThat(sender.receipts).isEmpty();
        sender.process.loseAnswers(_ -> false);
        sender.process.clock().setDateError(0);
        return sender;
    }

    private static Behaviour misreadingItsClock(long errorMillis) {
        return new Behaviour() {
            @Override
            public List<ToClient> tell(ToClient truth) {
                return List.of(
                        truth instanceof ToClient.ClockReading reading
                                ? new ToClient.ClockReading(reading.id(), reading.dateMillis() + errorMillis)
                                : truth);
            }
        };
    }

    /** A member keeps the slice until its ID is valid. The log knows of no order between two IDs. */
    @Test
    void whatItSignedMeanwhileIsNotLoggedAfterItsLaterMessages() {
        var kept = new ArrayList<ToNode.Publish>();
        member(EAST_BANK).setBehaviour(new Behaviour() {
            @Override
            public List<ToNode> heed(ToNode request) {
                if (request instanceof ToNode.Publish publish) {
                    kept.add(publish);
                }
                return List.of(request);
            }
        });
        var sender = new TestPublisher(exchange, exchange.newApp(EAST_BANK, "teller"), PublisherOptions.DEFAULT);
        sender.process.clock().setDateError(Duration.ofMinutes(48).toMillis());
        sender.send(releases, 0, "hold");
        exchange.runFor(5 * SECOND);
        sender.process.clock().setDateError(0);
        sender.send(releases, 0, "release");
        exchange.runFor(4 * 60 * SECOND);

        byte[] relay = new Relay(kept.getFirst().submissions()).encode();
        exchange.network().send(member(EAST_BANK), List.of(exchange.leaderOf(RELEASES)), relay);
        exchange.runFor(5 * SECOND);

        assertThat(readAt(CUSTOMS)).isIn(List.of("release"), List.of("hold", "release"));
    }
}
