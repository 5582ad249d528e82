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
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Receipt;
import org.tallystick.consensus.message.Relay;
import org.tallystick.faults.lies.Behaviour;
import org.tallystick.knownbugs.KnownBug;
import org.tallystick.ledger.wire.ToNode;
import org.tallystick.simulator.app.AppProcess;
import org.tallystick.simulator.invariant.InvariantViolation;

/** P8 assumes nothing of what came before. An app may start with a wrong clock, which its machine puts right a moment later. */
class PublisherClockCorrectedTest extends SevenMemberStory {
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

    @Test
    void whatItSignedMeanwhileHasAnUnknownOutcomeAndHoldsUpNothing() {
        var sender = new TestPublisher(exchange, exchange.newApp(EAST_BANK, "teller"), PublisherOptions.DEFAULT);
        sender.process.clock().setDateError(Duration.ofDays(1).toMillis());
        sender.send(releases, 0, "signed a day ahead");
        exchange.runFor(5 * SECOND);
        sender.send(releases, 0, "queued");
        exchange.runFor(5 * SECOND);
        assertThat(sender.failures).isEmpty();

        sender.process.clock().setDateError(0);

        assertThat(exchange.reaches(sender::isDone, 30 * SECOND)).isTrue();
        assertThat(sender.failures.values())
                .extracting(ClientException::failure)
                .containsExactly(Failure.OUTCOME_UNKNOWN);
        assertThat(readAt(CUSTOMS)).containsExactly("queued");
    }

    /** A member keeps the slice until its ID is valid. The log knows of no order between two IDs. */
    @Test
    @KnownBug(value = "NEW-CLIENT-4", failsWith = InvariantViolation.class)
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
