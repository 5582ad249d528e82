package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.cold.ColdSettings;
import org.tallystick.cold.GivenUpSegments;
import org.tallystick.cold.ScarceHistory;
import org.tallystick.cold.segment.SegmentName;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.simulator.app.SubscriberApp;
import org.tallystick.simulator.machine.SimulatedBucket;
import org.tallystick.simulator.machine.SimulatedMachine;
import org.tallystick.simulator.machine.SimulatedStorage;
import org.tallystick.simulator.world.Milestone;

/** A topic is trimmed after the data folders were backed up, so the object stores have deleted what the backups begin with. */
class BackupWithColdHistoryTest extends SevenMemberStory {
    private static final int RETAINED_MESSAGES = 30;
    private static final long CHECKPOINT_MICROS = 65 * SECOND;

    private final List<SimulatedMachine> all = exchange.machines();
    private final List<String> sent = new ArrayList<>();
    private final Map<SimulatedMachine, SimulatedStorage.Backup> backups = new HashMap<>();
    private int backedUp;
    private BiConsumer<RecoveryAttempt, SimulatedMachine> reporting = RecoveryAttempt::report;
    private int messageBytes = 4000;
    private Topic topic = boundedTopic("bounded");
    private final int partition = topic.partitionId(0);

    BackupWithColdHistoryTest() {
        super(machine -> machine.storage().useColdHistory(new ColdSettings(100, 200, 8 * Limits.KIB, 1000, 0, 1)));
        publishAndCool(RETAINED_MESSAGES + 10);
        backUp(all);
    }

    /** One backup supplies the log. Three are its floor, and serve it once they run. Seven need nothing of each other. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3, 7})
    void aRecoveryKeepsAllOfTheBackupThatHasNotExpired(int restored) {
        publishAndCool(RETAINED_MESSAGES / 2);
        List<String> unexpired = List.copyOf(sent.subList(firstUnexpired(), sent.size()));
        assertThat(unexpired).hasSizeGreaterThan(5);

        recoverFromBackups(restored);

        assertThat(readOnlyAt(CUSTOMS).texts()).isEqualTo(unexpired);
        assertThat(readOnlyAt(INSURER).texts()).isEqualTo(unexpired);
        assertThatTrimmingGoesOn();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 7})
    void ifAllOfItHasExpiredTheLogGoesOnFromTheTrimPoint(int restored) {
        publishAndCool(RETAINED_MESSAGES + 10);
        int expired = firstUnexpired();
        assertThat(expired).isGreaterThan(backedUp);

        recoverFromBackups(restored);

        publishAndCool(1);
        assertThat(readOnlyAt(INSURER).nextOffset(0)).isGreaterThan(expired);
        assertThatTrimmingGoesOn();
    }

    @Test
    void oneRestoredNodeCatchesUpFromItsPeers() {
        publishAndCool(RETAINED_MESSAGES / 2);
        member(INSURER).kill();
        assertThat(member(INSURER).storage().rollBackTo(backupOf(member(INSURER))))
                .isTrue();

        member(INSURER).start();

        exchange.runUntil(member(INSURER)::isVoting);
        assertThat(readOnlyAt(INSURER).texts()).isEqualTo(sent.subList(firstUnexpired(), sent.size()));
        assertThat(member(INSURER).knowsOfDamage()).isFalse();
    }

    /** Once the stores all end alike, no report reaches beyond the floor, so nobody is asked to supply. */
    @Test
    void expiredBackupsThatAreTheFloorNeedNoSupply() {
        publishAndCool(RETAINED_MESSAGES + 10);
        exchange.runUntil(() -> all.stream().allMatch(this::hasUploadedItsHead));
        int expired = firstUnexpired();

        recover(all.subList(0, 3), all, RecoveryAttempt::supplyNothing);

        publishAndCool(1);
        assertThat(readOnlyAt(INSURER).nextOffset(0)).isGreaterThan(expired);
    }

    /** The disaster waits for no upload. A supply is needed only for what fewer than three stores have taken. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void allThatAnyStoreHasTakenIsKept(boolean isAmidTheUploads) {
        publishAndCool(RETAINED_MESSAGES + 10);
        if (isAmidTheUploads) {
            publishInTurn(1);
            exchange.runUntil(() -> storesWithTheLastUpload() < 3);
        }
        int expired = firstUnexpired();
        long uploaded = lastUpload();
        Batch last = exchange.context().messageRecord().log(partition).get((int) uploaded - 1);

        recover(all.subList(0, 3), all, storesWithTheLastUpload() < 3 ? _ -> {} : RecoveryAttempt::supplyNothing);

        assertThat(member(INSURER)
                        .store()
                        .readBatch(partition, uploaded)
                        .orElseThrow()
                        .batch()
                        .hash())
                .isEqualTo(last.hash());
        publishAndCool(1);
        assertThat(readOnlyAt(INSURER).nextOffset(0))
                .isGreaterThan(expired)
                .isGreaterThan(last.head().nextOffset());
    }

    private long lastUpload() {
        return all.stream().mapToLong(this::uploadedHeight).max().orElseThrow();
    }

    private long storesWithTheLastUpload() {
        long height = lastUpload();
        return all.stream().filter(machine -> uploadedHeight(machine) == height).count();
    }

    private long uploadedHeight(SimulatedMachine machine) {
        return Objects.requireNonNull(machine.storage().bucket()).segments().stream()
                .filter(name -> name.partition() == partition)
                .mapToLong(SegmentName::lastHeight)
                .max()
                .orElse(0);
    }

    @Test
    void enactingMakesUpForReportsThatWereMadeWithoutTheStores() {
        publishAndCool(RETAINED_MESSAGES / 2);
        sent.subList(backedUp, sent.size()).clear();
        List<String> unexpired = List.copyOf(sent.subList(firstUnexpired(), backedUp));
        reporting = RecoveryAttempt::reportAsItIs;

        recover(all.subList(0, 3), all, RecoveryAttempt::supplyNothing);

        assertThat(readOnlyAt(INSURER).texts()).isEqualTo(unexpired);
    }

    @Test
    void backupsThatEndAtTheTrimPointGoOnFromThere() {
        long head = publishOneThatAwaitsItsCheckpoint();
        backUp(all);
        exchange.runUntil(() -> member(CUSTOMS).height(partition) > head);
        publishUntilTrimmedTo(head);

        recoverFromBackups(7);

        assertThatEachIsWholeAndNeeded(all.subList(0, 5));
    }

    @Test
    void aLockAboveABackupThatEndsAtTheTrimPointIsKept() {
        long head = publishOneThatAwaitsItsCheckpoint();
        SimulatedMachine late = member(INSURER);
        exchange.network().block((_, to, message) -> to.equals(late) && message instanceof HistoryReply);
        Runnable hurry = exchange.network()
                .delay(2 * SECOND, (_, to, message) -> to.equals(late) && VoteFilter.carries(message, Phase.ATTEST));
        // The checkpoint and a message are then locked together.
        Runnable hurryVotes = exchange.network().delay(SECOND / 10, (_, _, message) -> message instanceof Envelope);
        Set<Proposal> proposals = messagesFrom(exchange.leaderOf(partition), Proposal.class);
        exchange.runUntil(() -> !proposals.isEmpty());
        publishInTurn(1);
        hurryVotes.run();
        assertThat(late.height(partition)).isEqualTo(head);
        backUp(List.of(late));
        exchange.runUntil(() -> late.height(partition) == head + 2);
        exchange.network().heal();
        hurry.run();
        publishUntilTrimmedTo(head);

        sent.subList(backedUp, sent.size()).clear();
        recover(List.of(late), all, _ -> all.forEach(this::loseAllButTrimPoints));

        assertThat(readOnlyAt(CUSTOMS).texts()).containsExactly(sent.getLast());
    }

    /** Their own trim points lie within their logs, or beyond all that the recovery keeps. */
    @ParameterizedTest
    @ValueSource(ints = {0, RETAINED_MESSAGES})
    void restoredNodesThatOnlyFollowTheRecoveryBeginWhereTheirPeersDo(int trimmedFurtherBy) {
        // Its later backup shows the two that theirs are old.
        publishAndWait("after the first backups");
        backUp(members(CUSTOMS));
        publishAndCool(RETAINED_MESSAGES / 2);
        Runnable putBack =
                Objects.requireNonNull(member(CUSTOMS).storage().bucket()).backUp();
        publishAndCool(trimmedFurtherBy);

        recover(members(CUSTOMS, WEST_BANK, INSURER), all.subList(0, 5), _ -> putBack.run());

        assertThatEachIsWholeAndNeeded(members(CUSTOMS, NORTH_PORT, SOUTH_PORT, WEST_BANK, INSURER));
    }

    @Test
    void backupsThatHaveAllExpiredGoOnBesideALaterOneThatHasNot() {
        publishAndCool(RETAINED_MESSAGES / 2);
        backUp(members(CUSTOMS));
        Runnable putBack =
                Objects.requireNonNull(member(CUSTOMS).storage().bucket()).backUp();
        publishAndCool(RETAINED_MESSAGES - 8);

        recover(all.subList(0, 4), all, _ -> putBack.run());

        assertThat(all).allMatch(machine -> machine.store().logStart(partition).isPresent());
        SubscriberApp reader = exchange.subscriberAt(NORTH_PORT, topic);
        exchange.runUntil(() -> reader.texts().contains(sent.getLast()));
        assertThatEachIsWholeAndNeeded(all.subList(0, 5));
    }

    /** The stored trim point is then of a later epoch than any backup has reached. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aChangeOfTheRosterSinceTheBackupsIsKept(int restored) {
        rotateKeysOf(NORTH_PORT);
        publishAndCool(RETAINED_MESSAGES / 2);
        List<String> unexpired = List.copyOf(sent.subList(firstUnexpired(), sent.size()));

        recoverFromBackups(restored);

        assertThat(readOnlyAt(INSURER).texts()).isEqualTo(unexpired);
        assertThatTrimmingGoesOn();
    }

    /** Only retired keys vouch for the backups, and the stores have what the present ones have certified. */
    @ParameterizedTest
    @ValueSource(ints = {0, 7})
    void allIsKeptThoughMostKeysHaveChangedSinceTheBackups(int restored) {
        rotateKeysOf(NORTH_PORT, SOUTH_PORT, SHIPPING_LINE, EAST_BANK, WEST_BANK);
        publishAndCool(RETAINED_MESSAGES / 2);
        List<String> unexpired = List.copyOf(sent.subList(firstUnexpired(), sent.size()));

        recoverFromBackups(restored);

        assertThat(readOnlyAt(INSURER).texts()).isEqualTo(unexpired);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 7})
    void soIsAPartitionThatHasBeenIdleSinceThoseChanges(int restored) {
        publishAndCool(RETAINED_MESSAGES / 2);
        exchange.runFor(3 * CHECKPOINT_MICROS);
        rotateKeysOf(NORTH_PORT, SOUTH_PORT, SHIPPING_LINE, EAST_BANK, WEST_BANK);
        exchange.runFor(SECOND);
        assertThat(all).allMatch(this::hasUploadedItsHead);
        List<String> unexpired = List.copyOf(sent.subList(firstUnexpired(), sent.size()));

        recoverFromBackups(restored);

        assertThat(readOnlyAt(INSURER).texts()).isEqualTo(unexpired);
    }

    /** The checkpoint that proves the stored trim point is lost, and so can anchor nothing. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void batchesThatRetiredKeysHaveCertifiedAreKept(int restored) {
        // The log must be longer than a range, whose last certificate covers it all.
        messageBytes = 150_000;
        topic = boundedTopic("large");
        sent.clear();
        publishAndCool(RETAINED_MESSAGES + 10);
        rotateKeysOf(NORTH_PORT, SOUTH_PORT, SHIPPING_LINE, EAST_BANK, WEST_BANK);
        publishAndCool(1);
        backUp(all);
        publishAndCool(RETAINED_MESSAGES / 2);
        List<String> unexpired = List.copyOf(sent.subList(firstUnexpired(), sent.size()));

        recoverFromBackups(restored);

        assertThat(readOnlyAt(INSURER).texts()).isEqualTo(unexpired);
    }

    @Test
    void aLostTopicLeavesTheStoresAfterTheDefaultRetention() throws IOException {
        Topic lost = topicOf("lost", 1);
        desk.publish(lost, 0, "lost", 20_000);
        exchange.runFor(10 * SECOND);
        SimulatedBucket bucket =
                Objects.requireNonNull(member(CUSTOMS).storage().bucket());
        recoverFromStoresOfLevelTwo();
        GivenUpSegments givenUp =
                bucket.open().givenUpBy(new Seat(exchange.context().keyring().latest(), 0, CUSTOMS));
        assertThat(givenUp.lostIn(1, lost.partitionId(0), _ -> 0)
                        .getFirst()
                        .rangeWith(1)
                        .orElseThrow()
                        .first()
                        .header()
                        .recordCount())
                .isOne();
        givenUp.noteRescue();
        SimulatedBucket unread =
                Objects.requireNonNull(member(NORTH_PORT).storage().bucket());
        GivenUpSegments passedOver =
                unread.open().givenUpBy(new Seat(exchange.context().keyring().latest(), 0, NORTH_PORT));
        assertThat(passedOver.lostIn(1, lost.partitionId(0), _ -> 1_000)).isEmpty();
        passedOver.noteRescue();
        publishAndCool(RETAINED_MESSAGES);
        assertThat(bucket.segments()).anyMatch(name -> name.partition() == lost.partitionId(0));

        all.forEach(machine -> machine.clock().setDateError(Retention.DEFAULT.millis()));
        var writer =
                new TestPublisher(exchange, exchange.newApp(CUSTOMS, "late"), PublisherOptions.DEFAULT.withInstance(1));
        writer.send(topic, 0, "a month later").await();
        exchange.runFor(2 * CHECKPOINT_MICROS);

        assertThat(bucket.segments())
                .noneMatch(name -> name.partition() == lost.partitionId(0))
                .anyMatch(name -> name.partition() == partition);
        assertThat(Objects.requireNonNull(member(INSURER).storage().bucket()).segments())
                .as("the segments of a member that has not rescued them")
                .anyMatch(name -> name.partition() == lost.partitionId(0));
        assertThat(unread.segments())
                .as("those of one whose rescue did not read them")
                .anyMatch(name -> name.partition() == lost.partitionId(0));
    }

    /** OPS-405. Every disk that held the topic's creation is lost. A store has had the whole governance log since level 3's release. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aTopicThatIsNewerThanAllBackupsIsKeptIfAndOnlyIfAStoreHoldsItsCreation(boolean isOfLevelTwo) {
        Topic newer = topicOf("newer", 1);
        desk.publish(newer, 0, "kept", 20_000);
        exchange.runFor(10 * SECOND);

        if (isOfLevelTwo) {
            recoverFromStoresOfLevelTwo();
        } else {
            recoverFromBackups(all.size());
        }

        assertThat(member(CUSTOMS).height(newer.partitionId(0)) > 0).isEqualTo(!isOfLevelTwo);
        assertThat(readOnlyAt(INSURER).texts()).isEqualTo(sent.subList(firstUnexpired(), sent.size()));
    }

    /** The three disks that are left are the floor, but their older batches were only in the stores. */
    @Test
    void aTopicGoesOnAfterARecoveryThoughEveryStoreHasLostItsOlderMessages() {
        List<SimulatedMachine> floor = all.subList(0, 3);
        long head = member(CUSTOMS).height(partition);
        RecoveryAttempt attempt = report(floor, all, _ -> all.forEach(this::loseAllButTrimPoints));
        assertThat(attempt.scarceHistory()).anySatisfy(hole -> {
            assertThat(hole.heights().partition()).isEqualTo(partition);
            assertThat(hole.holders()).isEmpty();
            assertThat(hole.lacking()).containsExactly(0, 1, 2);
            assertThat(hole.halts()).isTrue();
        });

        attempt.reportFromEmptyFoldersAndSupplyFromTheOld(floor);
        finish(attempt, all);

        assertThat(attempt.losses()).singleElement().satisfies(loss -> {
            assertThat(loss.partition()).isEqualTo(partition);
            assertThat(loss.provenHeight()).isEqualTo(head);
        });
        publishInTurn(1);
        assertThat(member(INSURER).height(partition)).isPositive();
    }

    /** A quorum is past the hole, so nothing need be given up. */
    @Test
    void aHoleThatNobodyCanFillIsShownAlsoWhereItHaltsNothing() {
        RecoveryAttempt attempt = report(all, all, _ -> all.forEach(this::loseAllButTrimPoints));

        assertThat(attempt.scarceHistory())
                .anyMatch(hole -> hole.holders().isEmpty())
                .noneMatch(ScarceHistory::halts);
    }

    /** OPS-1701. The emptied nodes will go on from their resume points. */
    @Test
    void aStoreThatGoesOnBehindAHoleCountsAsPastIt() {
        long height = member(CUSTOMS).store().startHeight(partition) + 8;
        reporting = RecoveryAttempt::reportWithWhatIsStranded;

        RecoveryAttempt attempt = report(all.subList(0, 3), all, _ -> all.forEach(machine -> lose(machine, height)));

        assertThat(attempt.scarceHistory())
                .anyMatch(hole -> hole.holders().isEmpty() && hole.lacking().size() == all.size())
                .noneMatch(ScarceHistory::halts);
    }

    @Test
    void withoutAResumePointThereTheHaltIsForetold() {
        long height = member(CUSTOMS).store().startHeight(partition) + 8;
        reporting = RecoveryAttempt::reportWithWhatIsStranded;

        RecoveryAttempt attempt = report(all.subList(0, 3), all, _ -> {
            all.forEach(machine -> lose(machine, height));
            all.subList(3, 7)
                    .forEach(machine ->
                            Objects.requireNonNull(machine.storage().bucket()).lose(key -> key.endsWith("/resume")));
        });

        assertThat(attempt.scarceHistory()).anyMatch(ScarceHistory::halts);
    }

    @Test
    void whatItHoldsThereIsNotCalledLost() {
        long height = member(CUSTOMS).store().startHeight(partition) + 8;
        reporting = RecoveryAttempt::reportWithWhatIsStranded;

        RecoveryAttempt attempt = report(all.subList(0, 3), all, _ -> {
            all.subList(0, 3).forEach(machine -> lose(machine, height + 10));
            all.subList(3, 7).forEach(machine -> lose(machine, height));
        });

        assertThat(attempt.scarceHistory()).isEmpty();
    }

    private void lose(SimulatedMachine machine, long height) {
        SimulatedBucket bucket = Objects.requireNonNull(machine.storage().bucket());
        List<SegmentName> holding = bucket.segments().stream()
                .filter(name -> name.partition() == partition && name.holds(height))
                .toList();
        assertThat(holding).isNotEmpty();
        bucket.lose(key -> holding.stream().anyMatch(name -> key.endsWith(name.text())));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void historyIsScarceOnlyWhileLiarsCouldBeAllItsHolders(int wholeStores) {
        RecoveryAttempt attempt =
                report(all, all, _ -> all.subList(wholeStores, 7).forEach(this::loseAllButTrimPoints));

        assertThat(attempt.scarceHistory()).noneMatch(hole -> hole.holders().isEmpty());
        assertThat(attempt.scarceHistory().isEmpty()).isEqualTo(wholeStores == 3);
    }

    /** Those lack the governance log. */
    private void recoverFromStoresOfLevelTwo() {
        recover(
                all,
                all,
                _ -> all.forEach(machine ->
                        Objects.requireNonNull(machine.storage().bucket()).lose(key -> key.contains("/governance/"))));
    }

    private boolean hasUploadedItsHead(SimulatedMachine machine) {
        return Objects.requireNonNull(machine.storage().bucket()).segments().stream()
                .anyMatch(name -> name.partition() == partition && name.holds(machine.height(partition)));
    }

    private void loseAllButTrimPoints(SimulatedMachine machine) {
        SimulatedBucket bucket = Objects.requireNonNull(machine.storage().bucket());
        bucket.lose(key -> !key.contains("/starts/") && !key.contains("/seals/"));
    }

    private Topic boundedTopic(String name) {
        return topicOf(name, 1, new Retention(Retention.UNLIMITED, (long) RETAINED_MESSAGES * messageBytes));
    }

    private void backUp(List<SimulatedMachine> machines) {
        machines.forEach(machine -> backups.put(machine, machine.storage().backUp()));
        backedUp = sent.size();
    }

    private SimulatedStorage.Backup backupOf(SimulatedMachine machine) {
        return Objects.requireNonNull(backups.get(machine));
    }

    private void rotateKeysOf(int... seats) {
        var members = new RandomRosterChanges(exchange, false);
        for (int seat : seats) {
            members.change(seat, false, _ -> {});
            exchange.runUntil(members::isDoneEverywhere);
        }
    }

    /** Returns its height. */
    private long publishOneThatAwaitsItsCheckpoint() {
        exchange.runFor(CHECKPOINT_MICROS);
        publishInTurn(1);
        return member(CUSTOMS).height(partition);
    }

    private void publishUntilTrimmedTo(long height) {
        while (exchange.context().messageRecord().trimmedHeights(partition) < height) {
            publishInTurn(1);
        }
        assertThat(exchange.context().messageRecord().trimmedHeights(partition)).isEqualTo(height);
        exchange.runFor(10 * SECOND);
    }

    /** With the other two down, a checkpoint takes the vote of each of these five. */
    private void assertThatEachIsWholeAndNeeded(List<SimulatedMachine> five) {
        exchange.runUntil(() -> all.stream().allMatch(SimulatedMachine::isVoting));
        all.stream().filter(machine -> !five.contains(machine)).forEach(SimulatedMachine::kill);
        publishInTurn(1);
        exchange.runUntil(() ->
                exchange.context().messageRecord().log(partition).getLast().isCheckpoint());
        exchange.runFor(10 * SECOND);
        assertThat(five).noneMatch(SimulatedMachine::knowsOfDamage);
    }

    private void publishAndCool(int count) {
        publishInTurn(count);
        exchange.runFor(10 * SECOND);
    }

    private void publishInTurn(int count) {
        var publisher = exchange.publisherAt(CUSTOMS, true);
        for (int i = 0; i < count; i++) {
            sent.add("message of " + nowMicros());
            exchange.runUntil(publisher.publish(topic, 0, sent.getLast(), messageBytes)::isAcknowledged);
            exchange.runFor(SECOND / 4);
        }
    }

    private int firstUnexpired() {
        return Math.toIntExact(exchange.context().messageRecord().trimmedOffsets(topic.partitionId(0)));
    }

    private void recoverFromBackups(int restored) {
        recover(all.subList(0, restored), all, _ -> {});
    }

    private void recover(
            List<SimulatedMachine> restored,
            List<SimulatedMachine> takingPart,
            Consumer<RecoveryAttempt> beforeReports) {
        finish(report(restored, takingPart, beforeReports), takingPart);
    }

    private RecoveryAttempt report(
            List<SimulatedMachine> restored,
            List<SimulatedMachine> takingPart,
            Consumer<RecoveryAttempt> beforeReports) {
        assertHappened(Milestone.COLD_SEGMENT_EXPIRED);
        // They would send the lost messages again.
        exchange.dismissApps();
        all.forEach(SimulatedMachine::cutPower);
        restored.forEach(machine -> machine.storage().loseAllSince(backupOf(machine)));
        all.stream()
                .filter(machine -> !restored.contains(machine))
                .forEach(machine -> machine.storage().loseAll());
        var attempt = new RecoveryAttempt(exchange, 1);
        beforeReports.accept(attempt);
        takingPart.forEach(machine -> reporting.accept(attempt, machine));
        return attempt;
    }

    private void finish(RecoveryAttempt attempt, List<SimulatedMachine> takingPart) {
        assertThat(attempt.plan(true)).isTrue();
        takingPart.forEach(attempt::enact);
        attempt.onEnactedEverywhere();
        all.forEach(SimulatedMachine::start);

        exchange.runUntilCaughtUp(all);
    }

    private SubscriberApp readOnlyAt(int member) {
        SubscriberApp reader = exchange.readerOfOnly(member, topic);
        exchange.runUntil(() -> reader.texts().contains(sent.getLast()));
        return reader;
    }

    private void assertThatTrimmingGoesOn() {
        int before = firstUnexpired();
        publishAndCool(RETAINED_MESSAGES + 10);
        assertThat(firstUnexpired()).isGreaterThan(before);
    }
}
