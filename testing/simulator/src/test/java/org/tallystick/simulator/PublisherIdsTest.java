package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Receipt;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.faults.lies.Lie;
import org.tallystick.ledger.governance.Change;
import org.tallystick.ledger.governance.DeleteTopic;
import org.tallystick.ledger.governance.RetirePublishers;
import org.tallystick.ledger.governance.Revoke;
import org.tallystick.ledger.governance.SetPublisherBudget;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.SequenceEntry;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.simulator.invariant.SequenceModel;
import org.tallystick.simulator.machine.SimulatedMachine;
import org.tallystick.simulator.world.SimulatedMembers;

/** Publisher IDs end, and give their rows back. The invariants see to it that nothing is logged twice or out of order. */
class PublisherIdsTest extends SevenMemberStory {
    private static final long MINUTE = 60 * SECOND;
    private static final PublisherOptions BRIEF = PublisherOptions.DEFAULT.withIdLife(Duration.ofMinutes(5));

    private final SimulatedMembers.App teller = exchange.newApp(EAST_BANK, "teller");

    @Test
    void twoProcessesOnTheDefaultsDoNotFenceEachOther() {
        var first = new TestPublisher(exchange, teller, PublisherOptions.DEFAULT);
        var second = new TestPublisher(exchange, teller, PublisherOptions.DEFAULT);

        for (int turn = 0; turn < 3; turn++) {
            first.send(releases, 0, "first " + turn).await();
            second.send(releases, 0, "second " + turn).await();
        }

        assertThat(first.receipts).hasSize(3);
        assertThat(second.receipts).hasSize(3);
    }

    @Test
    void aJobThatPublishesEveryMinuteNeverRunsOutOfTheLeastBudget() {
        enact(new SetPublisherBudget(releases.name(), 64));

        for (int minute = 0; minute < 36; minute++) {
            var job = new TestPublisher(exchange, teller, PublisherOptions.DEFAULT);
            assertThat(job.send(releases, 0, "run " + minute).await().failures).isEmpty();
            job.process.kill();
            exchange.runFor(MINUTE);
        }

        assertThat(rowsOf(releases)).hasSizeBetween(14, 19);
    }

    @Test
    void renewalKeepsThePublishersOrderThroughLiesLossAndPowerCuts() {
        Topic trade = topicOf("trade", 4);
        victimsAre(EAST_BANK, CUSTOMS);
        liar(EAST_BANK, Lie.FALSE_REFUSAL, Lie.PROPOSAL_DRAGGED, Lie.REPLAYED_SLICE);
        liar(NORTH_PORT, Lie.REPLAYED_SLICE, Lie.PROPOSAL_DRAGGED, Lie.FALSE_REFUSAL);
        var sender = new TestPublisher(exchange, teller, BRIEF);

        int sent = 0;
        for (int second = 0; second < 320; second++) {
            // Each renewal falls in a spell in which nothing can be certified, so both IDs have messages waiting.
            switch (second) {
                case 145 -> exchange.cutPowerEverywhere();
                case 160 -> exchange.startAll();
                case 295 -> loseVotes(Phase.ATTEST, exchange.machines());
                case 310 -> exchange.network().heal();
                default -> {}
            }
            for (int index = 0; index < trade.partitionCount(); index++) {
                sender.send(trade, index, "trade " + sent++);
            }
            exchange.runFor(SECOND);
        }
        sender.await();

        assertThat(sender.receipts).hasSize(sent);
        assertThat(idsOf(sender)).hasSize(3);
        assertHappened(Lie.FALSE_REFUSAL, Lie.REPLAYED_SLICE);
    }

    @Test
    void afterAnOutageLongerThanItsLifeOnlyWhatIsProvenAbsentMovesToANewId() {
        liar(WEST_BANK, Lie.FALSE_FINAL_SEQUENCE);
        var sender = new TestPublisher(exchange, teller, BRIEF);
        sender.send(releases, 0, "acknowledged").await();
        long height = logOf(releases).size();
        var unheard = new ArrayList<ToClient>();
        sender.process.loseAnswers(answer -> answer instanceof ToClient.Logged && unheard.add(answer));
        sender.send(releases, 0, "logged, but not acknowledged");
        exchange.runUntil(() -> logOf(releases).size() > height && !unheard.isEmpty());
        exchange.cutPowerEverywhere();
        sender.send(releases, 0, "sent to nobody");
        exchange.runFor(SECOND);
        sender.send(releases, 0, "still queued");

        exchange.runFor(10 * MINUTE);
        exchange.startAll();
        // The first answer that it hears comes when even its row has gone.
        sender.process.loseAnswers(
                answer -> answer instanceof ToClient.Logged || answer instanceof ToClient.FinalSequence);
        runUntilNoRowIsLeft(releases);
        sender.process.loseAnswers(_ -> false);
        sender.await();

        assertThat(sender.receipts.keySet())
                .containsExactly("acknowledged", "logged, but not acknowledged", "sent to nobody", "still queued");
        List<PublisherId> ids =
                sender.receipts.values().stream().map(Receipt::publisher).toList();
        assertThat(ids).containsExactly(ids.get(0), ids.get(0), ids.get(2), ids.get(2));
        assertThat(ids.get(2)).isNotEqualTo(ids.get(0));
        assertHappened(Lie.FALSE_FINAL_SEQUENCE);
    }

    @Test
    void onceTheProofIsTrimmedTheOutcomeStaysUnknownAndLaterMessagesGoOn() {
        Topic brief = topicOf("brief", 1, new Retention(10_000, Retention.UNLIMITED));
        var sender = new TestPublisher(exchange, teller, BRIEF);
        sender.send(brief, 0, "acknowledged").await();
        sender.process.loseAnswers(answer -> answer instanceof ToClient.Logged
                || answer instanceof ToClient.SliceTrimmed
                || answer instanceof ToClient.FinalSequence);
        sender.send(brief, 0, "logged, but not acknowledged");
        exchange.runFor(5 * MINUTE);
        runUntilNoRowIsLeft(brief);
        desk.publish(brief, 0, "another", 10);
        exchange.runUntilAppsAreDone();
        exchange.runUntilExpired(brief);

        sender.process.loseAnswers(_ -> false);
        sender.send(brief, 0, "later");
        exchange.reaches(sender::isDone, 5 * MINUTE);

        assertThat(failureOf(sender, "logged, but not acknowledged").failure()).isEqualTo(Failure.OUTCOME_UNKNOWN);
        assertThat(sender.receipts).containsOnlyKeys("acknowledged", "later");
        assertThat(sender.receipts.values().stream().map(Receipt::offset))
                .as("no message has taken two offsets")
                .containsExactly(0L, 3L);
    }

    @Test
    void aFixedIdStillGetsItsReceiptsAfterItsExpiryAndProofThatTheRestIsNotLogged() {
        PublisherOptions fixed = PublisherOptions.DEFAULT.withId(7, nowMillis() + 30_000);
        Receipt original = receiptOf(
                new TestPublisher(exchange, teller, fixed)
                        .send(releases, 0, "in time")
                        .await(),
                "in time");
        runUntilNoRowIsLeft(releases);

        TestPublisher restarted = new TestPublisher(exchange, teller, fixed)
                .send(releases, 0, "in time", 0L)
                .send(releases, 0, "too late", 1L)
                .await();

        assertThat(receiptOf(restarted, "in time").offset()).isEqualTo(original.offset());
        assertThat(failureOf(restarted, "too late").failure()).isEqualTo(Failure.ID_EXPIRED);
    }

    @Test
    void anIdThatExpiresHoursAheadIsTaken() {
        var sender = new TestPublisher(
                exchange,
                teller,
                PublisherOptions.DEFAULT
                        .withId(7, nowMillis() + 2 * 3_600_000)
                        .withDeliveryTimeout(Duration.ofSeconds(20)));

        assertThat(sender.send(releases, 0, "early").await().failures).isEmpty();
        assertThat(readAt(CUSTOMS)).containsExactly("early");
    }

    @Test
    void sequenceNumbersNeedAFixedId() {
        TestPublisher sender =
                new TestPublisher(exchange, teller, PublisherOptions.DEFAULT).send(releases, 0, "numbered", 0L);

        assertThat(failureOf(sender.await(), "numbered").failure()).isEqualTo(Failure.NO_FIXED_ID);
    }

    enum Ending {
        EXPIRY,
        REVOCATION_OF_THE_KEY,
        REVOCATION_OF_THE_NAME,
        RETIREMENT
    }

    @ParameterizedTest
    @EnumSource
    void aLeaderCannotReplayASliceOnceItsRowAndItsRecordsAreGoneAndEveryoneHasRestarted(Ending ending) {
        Topic brief = topicOf("brief", 1, new Retention(10_000, Retention.UNLIMITED));
        PublisherOptions options =
                PublisherOptions.DEFAULT.withId(7, ending == Ending.EXPIRY ? nowMillis() + 20_000 : 0);
        Receipt original = receiptOf(
                new TestPublisher(exchange, teller, options)
                        .send(brief, 0, "once")
                        .await(),
                "once");
        String app = teller.credential().app().name();
        switch (ending) {
            case EXPIRY -> {}
            case REVOCATION_OF_THE_KEY ->
                enact(new Revoke(bank(), app, teller.keys().signing().verifyingKey()));
            case REVOCATION_OF_THE_NAME -> enact(new Revoke(bank(), app, null));
            case RETIREMENT -> enact(new RetirePublishers(bank(), app, 5, 9));
        }
        runUntilNoRowIsLeft(brief);
        exchange.runUntilExpired(brief);
        exchange.cutPowerEverywhere();
        exchange.startAll();

        liar(LeaderSchedule.leader(brief.partitionId(0), 0, 7), Lie.REPLAYED_SLICE);
        var replays = new ArrayList<Batch>();
        exchange.network().block((_, _, message) -> {
            if (message instanceof Proposal proposal) {
                proposal.entries().stream()
                        .map(Proposal.Entry::batch)
                        .filter(batch -> batch.slices().stream()
                                .anyMatch(slice -> slice.header().publisher().equals(original.publisher())))
                        .forEach(replays::add);
            }
            return false;
        });
        desk.publish(brief, 0, "another", 10);
        exchange.runUntilAppsAreDone();

        assertThat(replays).isNotEmpty();
        assertThat(exchange.context().checker().apps().endOffset(brief.partitionId(0)))
                .isEqualTo(2);
    }

    @Test
    void aStolenAppLeavesRoomForItsMembersOthersAndRevokingItGivesItsRowsBack() {
        enact(new SetPublisherBudget(releases.name(), 6));
        SimulatedMembers.App stolen = exchange.newApp(EAST_BANK, "widget");

        assertThat(IntStream.range(0, 3).mapToObj(id -> publishAs(stolen, id))).containsOnlyNulls();
        assertThat(publishAs(stolen, 3)).hasMessageContainingAll("within 2 minutes", "retire-publishers", "revoking");
        assertThat(IntStream.range(0, 3).mapToObj(id -> publishAs(teller, id))).containsOnlyNulls();
        SimulatedMembers.App third = exchange.newApp(EAST_BANK, "loans");
        assertThat(publishAs(third, 0)).hasMessageContaining("budget");
        assertThat(publishAs(exchange.newApp(WEST_BANK, "rival"), 0)).isNull();

        enact(new Revoke(bank(), stolen.credential().app().name(), null));
        exchange.runUntil(() -> rowsOf(releases).size() == 4);

        assertThat(publishAs(third, 1)).isNull();
    }

    @Test
    void retiringEndsOnlyTheNamedInstancesAndNeverRestartsTheirNumbers() {
        IntStream.range(0, 4).forEach(id -> publishAs(teller, id));

        enact(new RetirePublishers(bank(), teller.credential().app().name(), 1, 2));
        exchange.runUntil(() -> rowsOf(releases).size() == 2);

        assertThat(publishAs(teller, 2)).hasMessageContaining("has been retired");
        assertThat(publishAs(teller, 3)).isNull();
        assertThat(rowsOf(releases)).extracting(SequenceEntry::nextSequence).containsExactlyInAnyOrder(1L, 2L);
    }

    @Test
    void aDeletedTopicKeepsNoRows() {
        publishAndWait("soon gone");

        enact(new DeleteTopic(releases.name()));

        runUntilNoRowIsLeft(releases);
    }

    @Test
    void aMemberThatLostItsDiskTakesUpATableFromWhichRowsHaveGone() {
        Topic brief = topicOf("brief", 1, new Retention(10_000, Retention.UNLIMITED));
        new TestPublisher(exchange, teller, PublisherOptions.DEFAULT.withId(7, nowMillis() + 20_000))
                .send(brief, 0, "old")
                .await();
        desk.publish(brief, 0, "kept", 10);
        exchange.runUntilExpired(brief);
        SimulatedMachine absent = member(INSURER);
        absent.cutPower();
        absent.storage().wipe();
        absent.start();
        exchange.runUntilCaughtUp(exchange.machines());

        members(SOUTH_PORT, SHIPPING_LINE).forEach(SimulatedMachine::cutPower);

        // Each checkpoint now needs its vote, so its table is the others'.
        assertThat(exchange.reaches(() -> rowsOf(brief).size() == 1, 3 * MINUTE))
                .isTrue();
        desk.publish(brief, 0, "after", 10);
        exchange.runUntilAppsAreDone();
        exchange.runUntilExpired(brief);
    }

    @Test
    void aLeaderThatRemovesALiveRowOrKeepsAnExpiredOneIsReplaced() {
        liar(NORTH_PORT, Lie.CHECKPOINT_REMOVES_OTHER_ROWS);
        publishAndWait("named");
        new TestPublisher(exchange, teller, PublisherOptions.DEFAULT.withId(7, nowMillis() + 20_000))
                .send(releases, 0, "expiring")
                .await();

        assertThat(exchange.reaches(() -> rowsOf(releases).size() == 1, 10 * MINUTE))
                .isTrue();

        assertThat(rowsOf(releases).getFirst().key().isNamed()).isTrue();
        assertHappened(Lie.CHECKPOINT_REMOVES_OTHER_ROWS);
    }

    /** One message from a new process. Returns its failure, if any. */
    private @Nullable ClientException publishAs(SimulatedMembers.App app, int instance) {
        String text = "at " + nowMicros();
        TestPublisher sender = new TestPublisher(exchange, app, PublisherOptions.DEFAULT.withInstance(instance))
                .send(releases, 0, text)
                .await();
        sender.process.kill();
        return sender.failures.get(text);
    }

    private void enact(Change change) {
        var enacted = new ArrayList<Change>();
        exchange.enact(EAST_BANK, List.of(change), () -> enacted.add(change));
        exchange.runUntil(() -> !enacted.isEmpty());
        exchange.runFor(SECOND);
    }

    private void runUntilNoRowIsLeft(Topic topic) {
        assertThat(exchange.reaches(() -> rowsOf(topic).isEmpty(), 3 * MINUTE)).isTrue();
    }

    private String bank() {
        return exchange.context().founders().roster().memberName(EAST_BANK);
    }

    private long nowMillis() {
        return exchange.context().world().trueDateMillis();
    }

    private List<Batch> logOf(Topic topic) {
        return exchange.context().messageRecord().log(topic.partitionId(0));
    }

    private List<SequenceEntry> rowsOf(Topic topic) {
        return SequenceModel.after(logOf(topic));
    }

    private static List<PublisherId> idsOf(TestPublisher sender) {
        return sender.receipts.values().stream()
                .map(Receipt::publisher)
                .distinct()
                .toList();
    }

    private static Receipt receiptOf(TestPublisher sender, String text) {
        return Objects.requireNonNull(sender.receipts.get(text), sender.failures::toString);
    }

    private static ClientException failureOf(TestPublisher sender, String text) {
        return Objects.requireNonNull(sender.failures.get(text), sender.receipts::toString);
    }
}
