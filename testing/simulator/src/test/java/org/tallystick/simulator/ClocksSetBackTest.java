package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Receipt;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Statement;
import org.tallystick.faults.lies.Lie;
import org.tallystick.knownbugs.KnownBug;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.simulator.machine.SimulatedClock;
import org.tallystick.simulator.machine.SimulatedMachine;
import org.tallystick.simulator.world.SimulatedMembers;

/** P8 assumes nothing of the clocks before they came to agree. But a chain's time never falls, and publisher IDs expire by it. */
class ClocksSetBackTest extends SevenMemberStory {
    private static final long MINUTE = 60 * SECOND;
    private static final Duration DAY = Duration.ofDays(1);

    private final SimulatedMembers.App teller = exchange.newApp(EAST_BANK, "teller");

    /** An error that lasts for five minutes leaves checkpoints behind, and one that is over at once leaves none. */
    @ParameterizedTest
    @CsvSource({"0, 0", "24, 0", "24, 5"})
    void publishingResumesOnceTheClocksAreRightAgain(int hoursAhead, int forMinutes) {
        var sender = new TestPublisher(exchange, teller, PublisherOptions.DEFAULT);
        var another = new TestPublisher(exchange, teller, PublisherOptions.DEFAULT);
        Topic untouched = topicOf("untouched", 1);
        dateABatchAhead(Duration.ofHours(hoursAhead), forMinutes);
        var viewChanges = statementsOf(CUSTOMS, Statement.LockHeight.class);

        sender.send(releases, 0, "first").send(untouched, 0, "elsewhere").await();
        exchange.runFor(10 * MINUTE);
        sender.send(releases, 0, "second").send(untouched, 0, "elsewhere again").await();
        another.send(releases, 0, "third").await();

        assertThat(sender.failures).isEmpty();
        assertThat(another.failures).isEmpty();
        assertThat(readAt(CUSTOMS)).containsExactly("ahead", "first", "second", "third");
        assertThat(viewChanges).isEmpty();
    }

    @Test
    void aPublisherThatWasRunningBeforeGoesOnAmongLiars() {
        var sender = new TestPublisher(exchange, teller, PublisherOptions.DEFAULT);
        sender.send(releases, 0, "before").await();
        dateABatchAhead(DAY, 0);
        victimsAre(EAST_BANK, CUSTOMS);
        liar(NORTH_PORT, Lie.REPLAYED_SLICE, Lie.FALSE_FINAL_SEQUENCE);
        liar(EAST_BANK, Lie.FALSE_REFUSAL, Lie.FALSE_FINAL_SEQUENCE);

        sender.send(releases, 0, "after").await();

        assertThat(sender.failures).isEmpty();
        assertThat(readAt(CUSTOMS)).containsExactly("before", "ahead", "after");
    }

    @Test
    void aPublisherGoesBackToItsOwnClockOnceThatHasCaughtUp() {
        dateABatchAhead(Duration.ofMinutes(20), 0);
        var sender = new TestPublisher(exchange, teller, PublisherOptions.DEFAULT);

        for (int minute = 0; minute < 40; minute += 4) {
            sender.send(releases, 0, "minute " + minute).await();
            exchange.runFor(4 * MINUTE);
        }

        assertThat(sender.failures).isEmpty();
        assertThat(sender.receipts.values().stream().map(Receipt::publisher).distinct())
                .hasSizeGreaterThan(2);
    }

    /** Each such partition refuses the ID twice before it has a new one. That must not add up in a backlog. */
    @Test
    void aBacklogForManyPartitionsThatAreAheadDoesNotWaitForEachInTurn() {
        Topic wide = topicOf("wide", 60);
        var sender = new TestPublisher(exchange, teller, PublisherOptions.DEFAULT);
        sender.send(wide, 0, "before").await();
        exchange.machines().forEach(machine -> machine.clock().setDateError(DAY.toMillis()));
        var named = new TestPublisher(exchange, teller, PublisherOptions.DEFAULT.withId(1, 0));
        for (int index = 0; index < wide.partitionCount(); index++) {
            named.send(wide, index, "ahead " + index);
        }
        named.await();
        exchange.machines().forEach(machine -> machine.clock().setDateError(0));
        exchange.machines().forEach(SimulatedMachine::cutPower);
        for (int index = 0; index < 30; index++) {
            sender.send(wide, index, "during " + index);
            exchange.runFor(SECOND / 3);
        }
        Runnable heal = exchange.network().block((_, _, message) -> message instanceof Proposal);
        exchange.machines().forEach(SimulatedMachine::start);
        for (int index = 30; index < 60; index++) {
            sender.send(wide, index, "after " + index);
            exchange.runFor(SECOND / 10);
        }
        heal.run();
        long healedAt = nowMicros();

        sender.await();

        assertThat(sender.failures).isEmpty();
        assertThat(nowMicros() - healedAt).isLessThan(20 * SECOND);
    }

    /** P4: the chain has refused it, and does so for ever. */
    @Test
    void anIdThatTheApplicationDatedFromTheTrueTimeIsProvenToHaveExpired() {
        long expiryMillis = exchange.context().world().trueDateMillis()
                + Duration.ofMinutes(30).toMillis();
        dateABatchAhead(DAY, 0);
        var sender = new TestPublisher(exchange, teller, PublisherOptions.DEFAULT.withId(7, expiryMillis));

        sender.send(releases, 0, "refused").await();

        assertThat(sender.failures.values()).singleElement().matches(error -> error.failure() == Failure.ID_EXPIRED);
        assertThat(readAt(CUSTOMS)).containsExactly("ahead");
    }

    /** The proof tells an app that the message may go under another ID. If the old ID were ever taken again, that would double it. */
    @Test
    void aJobThatIsRunAgainAfterItsMessageWasSentOnThatProofDoesNotDoubleIt() {
        long expiryMillis = exchange.context().world().trueDateMillis()
                + Duration.ofMinutes(30).toMillis();
        PublisherOptions dated = PublisherOptions.DEFAULT.withId(7, expiryMillis);
        dateABatchAhead(DAY, 0);
        // By its own clock the ID is over, so no library could withhold this answer from it.
        var late = new TestPublisher(exchange, teller, dated);
        late.process.clock().setDateError(DAY.toMillis());
        assertThat(late.send(releases, 0, "job", 0L).await().failures.values())
                .singleElement()
                .matches(error -> error.failure() == Failure.ID_EXPIRED);
        new TestPublisher(exchange, teller, PublisherOptions.DEFAULT)
                .send(releases, 0, "job, under a new ID")
                .await();

        new TestPublisher(exchange, teller, dated).send(releases, 0, "job", 0L).await();

        assertThat(readAt(CUSTOMS)).containsExactly("ahead", "job, under a new ID");
    }

    /** P8 asks this, and the test above shows why P4 forbids it. */
    @Test
    @KnownBug("CHK-5")
    void aJobThatDatesItsOwnIdResumesOnceTheClocksAreRight() {
        long expiryMillis = exchange.context().world().trueDateMillis()
                + Duration.ofMinutes(30).toMillis();
        dateABatchAhead(DAY, 0);
        var sender = new TestPublisher(exchange, teller, PublisherOptions.DEFAULT.withId(7, expiryMillis));

        sender.send(releases, 0, "job").await();

        assertThat(readAt(CUSTOMS)).containsExactly("ahead", "job");
    }

    /** A liar can do what this leader's clock does. A checkpoint with that batch's time could trim records early. */
    @Test
    void aLeaderThatDatesABatchWithinTheToleranceGetsNoCheckpointAtThatTime() {
        Topic brief = topicOf("brief", 1, new Retention(60_000, Retention.UNLIMITED));
        SimulatedClock leaders =
                member(LeaderSchedule.leader(brief.firstPartition(), 0, 7)).clock();
        var sender = new TestPublisher(exchange, teller, PublisherOptions.DEFAULT);
        sender.send(brief, 0, "first").await();
        exchange.runFor(5 * SECOND);
        leaders.setDateError(29_000);
        sender.send(brief, 0, "ahead").await();
        leaders.setDateError(0);

        exchange.runFor(10 * SECOND);

        long nowMillis = exchange.context().world().trueDateMillis();
        assertThat(exchange.context().messageRecord().log(brief.firstPartition()))
                .filteredOn(batch -> batch.header().timeMillis() > nowMillis)
                .isNotEmpty()
                .allMatch(batch -> batch.checkpoint() == null);
    }

    private void dateABatchAhead(Duration error, int forMinutes) {
        exchange.machines().forEach(machine -> machine.clock().setDateError(error.toMillis()));
        var named = new TestPublisher(exchange, teller, PublisherOptions.DEFAULT.withId(1, 0));
        assertThat(named.send(releases, 0, "ahead").await().failures).isEmpty();
        exchange.runFor(forMinutes * MINUTE);
        exchange.machines().forEach(machine -> machine.clock().setDateError(0));
    }
}
