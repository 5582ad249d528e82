package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.cold.ColdSettings;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Retention;
import org.tallystick.simulator.app.SubscriberApp;
import org.tallystick.simulator.machine.SimulatedMachine;
import org.tallystick.simulator.machine.SimulatedStorage;
import org.tallystick.simulator.world.Milestone;

/** A topic is trimmed after the data folders were backed up, so the object stores have deleted what the backups begin with. */
class BackupWithColdHistoryTest extends SevenMemberStory {
    private static final int MESSAGE_BYTES = 4000;
    private static final int RETAINED_MESSAGES = 30;

    private final List<SimulatedMachine> all = exchange.machines();
    private final Topic topic =
            topicOf("bounded", 1, new Retention(Retention.UNLIMITED, RETAINED_MESSAGES * MESSAGE_BYTES));
    private final List<String> sent = new ArrayList<>();
    private final List<SimulatedStorage.Backup> backups;
    private final int backedUp;

    BackupWithColdHistoryTest() {
        super(machine -> machine.storage().useColdHistory(new ColdSettings(100, 200, 8 * Limits.KIB, 1000, 0, 1)));
        publishAndCool(RETAINED_MESSAGES + 10);
        backups = all.stream().map(machine -> machine.storage().backUp()).toList();
        backedUp = sent.size();
    }

    /** One backup supplies the log. Three are its floor, and serve it once they run. Seven need nothing of each other. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3, 7})
    void aRecoveryKeepsAllOfTheBackupThatHasNotExpired(int restored) {
        publishAndCool(RETAINED_MESSAGES / 2);
        List<String> unexpired = List.copyOf(sent.subList(firstUnexpired(), backedUp));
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
        assertThat(member(INSURER).storage().rollBackTo(backups.get(INSURER))).isTrue();

        member(INSURER).start();

        exchange.runUntil(member(INSURER)::isVoting);
        assertThat(readOnlyAt(INSURER).texts()).isEqualTo(sent.subList(firstUnexpired(), sent.size()));
        assertThat(member(INSURER).knowsOfDamage()).isFalse();
    }

    private void publishAndCool(int count) {
        var publisher = exchange.publisherAt(CUSTOMS, true);
        for (int i = 0; i < count; i++) {
            sent.add("message of " + nowMicros());
            exchange.runUntil(publisher.publish(topic, 0, sent.getLast(), MESSAGE_BYTES)::isAcknowledged);
            exchange.runFor(SECOND / 4);
        }
        exchange.runFor(10 * SECOND);
    }

    private int firstUnexpired() {
        return Math.toIntExact(exchange.context().messageRecord().trimmedOffsets(topic.partitionId(0)));
    }

    private void recoverFromBackups(int restored) {
        assertHappened(Milestone.COLD_SEGMENT_EXPIRED);
        // They would send the lost messages again.
        exchange.dismissApps();
        all.forEach(SimulatedMachine::cutPower);
        all.subList(0, restored).forEach(machine -> machine.storage().loseAllSince(backups.get(machine.member())));
        all.subList(restored, all.size()).forEach(machine -> machine.storage().loseAll());
        var attempt = new RecoveryAttempt(exchange, 1);
        all.forEach(attempt::report);
        assertThat(attempt.plan(true)).isTrue();
        all.forEach(attempt::enact);
        attempt.onEnactedEverywhere();
        all.forEach(SimulatedMachine::start);
        sent.subList(backedUp, sent.size()).clear();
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
