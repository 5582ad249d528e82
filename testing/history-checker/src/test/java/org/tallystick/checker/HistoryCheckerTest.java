package org.tallystick.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.checker.Violation.ACKNOWLEDGED_LOST;
import static org.tallystick.checker.Violation.ACKNOWLEDGED_WITHOUT_QUORUM;
import static org.tallystick.checker.Violation.DIFFERENT_BYTES;
import static org.tallystick.checker.Violation.DIFFERENT_CHAIN_HASH;
import static org.tallystick.checker.Violation.DUPLICATE;
import static org.tallystick.checker.Violation.FALSE_GAP;
import static org.tallystick.checker.Violation.NEVER_ACKNOWLEDGED;
import static org.tallystick.checker.Violation.NEVER_PUBLISHED;
import static org.tallystick.checker.Violation.ORDER_BROKEN;
import static org.tallystick.checker.Violation.READ_BACK_DIFFERS;
import static org.tallystick.checker.Violation.REDELIVERED;
import static org.tallystick.checker.Violation.RESEND_MOVED;
import static org.tallystick.checker.Violation.SEQUENCE_REUSED;
import static org.tallystick.checker.Violation.UNREPORTED_GAP;
import static org.tallystick.checker.Violation.WRONG_PUBLISHER;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.checker.history.FaultPeriod;
import org.tallystick.checker.history.FaultPeriod.Effect;
import org.tallystick.checker.history.ObservedMessage;
import org.tallystick.checker.history.Recorder;

/** Plants each kind of violation in a small history, and demands that exactly the expected kinds are found. */
class HistoryCheckerTest {
    private static final int PARTITION = 300;
    private static final long CUSTOMS = 1;
    private static final long PORT = 2;
    private static final ObservedMessage FIRST = new ObservedMessage(PARTITION, CUSTOMS, 0, 100);
    private static final ObservedMessage OTHERS = new ObservedMessage(PARTITION, PORT, 0, 200);
    private static final ObservedMessage SECOND = new ObservedMessage(PARTITION, CUSTOMS, 1, 101);
    private static final ObservedMessage FORGED = new ObservedMessage(PARTITION, CUSTOMS, 1, 666);

    @TempDir
    Path directory;

    private CheckRules rules = CheckRules.forMembers(7).withReadBackFrom(Set.of());
    private Recorder publishers;
    private Recorder readers;

    @BeforeEach
    void open() throws IOException {
        publishers = Recorder.create(directory, "publishers");
        readers = Recorder.create(directory.resolve("another-machine"), "readers");
    }

    @AfterEach
    void close() {
        publishers.close();
        readers.close();
    }

    @Test
    void aCleanHistoryPassesAndIsCounted() throws IOException {
        acknowledge(FIRST, OTHERS, SECOND);
        acknowledgeAt(FIRST, 0);
        subscriberSees(0, FIRST, OTHERS, SECOND);
        subscriberSees(1, FIRST);
        readers.subscribed(2, PARTITION, 0);
        readers.subscribed(3, PARTITION, 2);
        readers.accepted(3, SECOND, 2, chainHash(2));
        IntStream.range(0, 7).forEach(member -> memberHolds(member, FIRST, OTHERS, SECOND));
        rules = CheckRules.forMembers(7);

        assertThat(judge()).isEqualTo(new HistoryVerdict(Map.of(), Map.of(), List.of(), 3, 3, 1, 0, 5, 5, 21, 0));
    }

    @Test
    void anAcknowledgedMessageReplacedInTheLog() throws IOException {
        acknowledge(FIRST);
        publishers.sent(OTHERS, 0);
        publishers.abandoned(OTHERS);
        subscriberSees(0, OTHERS);
        expect(ACKNOWLEDGED_LOST);
    }

    @Test
    void twoMessagesAcknowledgedAtOneOffset() throws IOException {
        acknowledge(FIRST);
        acknowledge(OTHERS);
        expect(ACKNOWLEDGED_LOST);
    }

    @Test
    void anHonestMemberLacksTheLastAcknowledgedMessage() throws IOException {
        acknowledge(FIRST, SECOND);
        memberHolds(0, FIRST, SECOND);
        memberHolds(1, FIRST);
        rules = rules.withReadBackFrom(Set.of(0, 1));
        assertThat(judge().violations()).isEqualTo(Map.of(ACKNOWLEDGED_LOST, 1L));
    }

    @Test
    void aMissingReadBackIsNoPass() throws IOException {
        acknowledge(FIRST);
        rules = rules.withReadBackFrom(Set.of(4));
        expect(ACKNOWLEDGED_LOST);
    }

    @Test
    void anHonestMemberLacksAMessageInTheMiddle() throws IOException {
        acknowledge(FIRST, OTHERS, SECOND);
        memberHolds(0, FIRST);
        readers.readBack(0, SECOND, 2, chainHash(2));
        rules = rules.withReadBackFrom(Set.of(0));
        expect(ACKNOWLEDGED_LOST, UNREPORTED_GAP);
    }

    @Test
    void twoSubscribersSeeDifferentMessages() throws IOException {
        abandon(FIRST, OTHERS);
        subscriberSees(0, FIRST, OTHERS);
        subscriberSees(1, OTHERS, FIRST);
        expect(DIFFERENT_BYTES);
    }

    @Test
    void twoSubscribersSeeDifferentChainHashes() throws IOException {
        acknowledge(FIRST);
        subscriberSees(0, FIRST);
        readers.accepted(1, FIRST, 0, 999);
        expect(DIFFERENT_CHAIN_HASH);
    }

    @Test
    void aSubscriberAndThePublisherSeeDifferentChainHashes() throws IOException {
        acknowledge(FIRST);
        readers.accepted(0, FIRST, 0, 999);
        expect(DIFFERENT_CHAIN_HASH);
    }

    @Test
    void twoHonestMembersHoldDifferentLogs() throws IOException {
        abandon(FIRST, OTHERS);
        memberHolds(0, FIRST);
        memberHolds(1, OTHERS);
        expect(READ_BACK_DIFFERS);
    }

    @Test
    void aDeliveredMessageVanishes() throws IOException {
        abandon(FIRST);
        subscriberSees(0, FIRST);
        rules = rules.withReadBackFrom(Set.of(0));
        expect(READ_BACK_DIFFERS);
    }

    @Test
    void aMessageCommittedBetweenTwoReadBacksIsNoViolation() throws IOException {
        abandon(FIRST);
        memberHolds(1, FIRST);
        rules = rules.withReadBackFrom(Set.of(0, 1));
        expect();
    }

    @Test
    void aPublishersMessagesAreSwapped() throws IOException {
        acknowledge(SECOND, FIRST);
        expect(ORDER_BROKEN);
    }

    @Test
    void aPublishersFirstMessageIsLeftOut() throws IOException {
        abandon(FIRST);
        acknowledge(OTHERS, SECOND);
        expect(ORDER_BROKEN);
    }

    @Test
    void aSequenceNumberMayHideAtAnOffsetThatNobodySaw() throws IOException {
        abandon(FIRST);
        acknowledgeAt(SECOND, 1);
        expect();
    }

    @Test
    void theLibraryNumbersMessagesInAnotherOrderThanItWasGivenThem() throws IOException {
        abandon(FIRST, SECOND);
        subscriberSees(0, new ObservedMessage(PARTITION, CUSTOMS, 0, SECOND.content()));
        expect(ORDER_BROKEN);
    }

    @Test
    void aSubscriberSkipsAnOffset() throws IOException {
        acknowledge(FIRST, OTHERS, SECOND);
        subscriberSees(0, FIRST);
        readers.accepted(0, SECOND, 2, chainHash(2));
        expect(UNREPORTED_GAP);
    }

    @Test
    void aSubscriberGetsAnOffsetTwice() throws IOException {
        acknowledge(FIRST);
        subscriberSees(0, FIRST);
        subscriberSees(0, FIRST);
        expect(REDELIVERED);
    }

    @Test
    void aGapIsReportedThoughNothingMayBeDeleted() throws IOException {
        acknowledge(FIRST, SECOND);
        readers.gapReported(0, PARTITION, 1, 1_000_000);
        expect(FALSE_GAP);
    }

    @Test
    void aGapIsAllowedOnlyOverExpiredMessages() throws IOException {
        acknowledge(FIRST, SECOND);
        readers.gapReported(0, PARTITION, 1, 41_000);
        readers.accepted(0, SECOND, 1, chainHash(1));
        readers.readBackGap(5, PARTITION, 2, 41_000);
        readers.readBackGap(6, PARTITION, 2, 40_999);
        rules = rules.withRetention(Duration.ofSeconds(40)).withReadBackFrom(Set.of(5));
        assertThat(judge().examples()).singleElement().asString().contains("FALSE_GAP", "member 6");
    }

    @Test
    void aSubscriberAcceptsForgedBytes() throws IOException {
        acknowledge(FIRST);
        subscriberSees(0, FIRST, FORGED);
        expect(NEVER_PUBLISHED);
    }

    @Test
    void oneOfTwoSubscribersAcceptsAlteredBytes() throws IOException {
        acknowledge(FIRST, SECOND);
        subscriberSees(0, FIRST, SECOND);
        subscriberSees(1, FIRST, FORGED);
        expect(DIFFERENT_BYTES, NEVER_PUBLISHED);
    }

    @Test
    void aMessageIsLoggedTwice() throws IOException {
        acknowledge(FIRST, SECOND);
        subscriberSees(0, FIRST, SECOND, FIRST);
        expect(DUPLICATE);
    }

    @Test
    void aRetryIsLoggedUnderANewSequenceNumber() throws IOException {
        acknowledge(FIRST);
        subscriberSees(0, FIRST, new ObservedMessage(PARTITION, CUSTOMS, 1, FIRST.content()));
        expect(DUPLICATE);
    }

    @Test
    void aResendGetsAnotherOffset() throws IOException {
        acknowledge(FIRST);
        publishers.sent(FIRST, 2_000);
        publishers.acknowledged(FIRST, 1, chainHash(0), 2_001);
        expect(RESEND_MOVED);
    }

    @Test
    void aResendGetsAnotherChainHash() throws IOException {
        acknowledge(FIRST);
        publishers.sent(FIRST, 2_000);
        publishers.acknowledged(FIRST, 0, 999, 2_001);
        expect(RESEND_MOVED);
    }

    @Test
    void twoMessagesShareASequenceNumber() throws IOException {
        acknowledge(FIRST, SECOND, FORGED);
        expect(SEQUENCE_REUSED);
    }

    @Test
    void aMessageIsCreditedToAnotherPublisher() throws IOException {
        abandon(FIRST);
        subscriberSees(0, new ObservedMessage(PARTITION, PORT, 0, FIRST.content()));
        expect(WRONG_PUBLISHER);
    }

    @Test
    void anAcknowledgementArrivesWithThreeMembersDown() throws IOException {
        fault(Effect.DOWN, 500, 5_000, 0, 1);
        fault(Effect.DOWN, 900, 1_500, 2);
        acknowledge(FIRST);
        expect(ACKNOWLEDGED_WITHOUT_QUORUM);
    }

    @Test
    void anAcknowledgementArrivesWhileBackToBackFaultsSplitTheMembers() throws IOException {
        fault(Effect.ISOLATED, 500, 1_005, 0, 1, 2, 3);
        fault(Effect.ISOLATED, 1_005, 5_000, 0, 1);
        fault(Effect.DOWN, 1_005, 5_000, 6);
        acknowledge(FIRST);
        expect(ACKNOWLEDGED_WITHOUT_QUORUM);
    }

    @Test
    void anAcknowledgementIsFineIfAQuorumCouldExist() throws IOException {
        fault(Effect.ISOLATED, 500, 5_000, 0, 1, 2, 3, 4);
        fault(Effect.DOWN, 500, 5_000, 5, 6);
        fault(Effect.MISBEHAVING, 500, 5_000, 0);
        acknowledge(FIRST);
        expect();
    }

    @Test
    void anEarlierMessageMayBeAcknowledgedAgainWithoutAQuorum() throws IOException {
        fault(Effect.DOWN, 500, 5_000, 0, 1, 2);
        publishers.sent(FIRST, 400);
        publishers.acknowledged(FIRST, 0, chainHash(0), 600);
        acknowledge(FIRST);
        expect();
    }

    @Test
    void twoLiarsKeepAMessageOut() throws IOException {
        fault(Effect.MISBEHAVING, 0, 100_000, 0, 1);
        publishers.sent(FIRST, 1_000);
        publishers.ended(31_000);
        expect(NEVER_ACKNOWLEDGED);
    }

    @Test
    void patienceRunsFromTheEndOfAnOutage() throws IOException {
        fault(Effect.DOWN, 2_000, 50_000, 0, 1, 2);
        publishers.sent(FIRST, 1_000);
        publishers.ended(79_999);
        assertThat(judge().unanswered()).isEqualTo(1);
        expect();
        rules = rules.withPatience(Duration.ofSeconds(29));
        expect(NEVER_ACKNOWLEDGED);
    }

    @Test
    void aResendIsRefused() throws IOException {
        acknowledge(FIRST);
        publishers.sent(FIRST, 2_000);
        publishers.failed(FIRST, "that is a duplicate");
        publishers.ended(2_001);
        expect(NEVER_ACKNOWLEDGED);
    }

    @Test
    void aPublisherGoesOnWithoutAMessageThatItGaveUp() throws IOException {
        giveUp(FIRST, true);
        acknowledge(SECOND);
        subscriberSees(0, SECOND);
        expect();
    }

    @Test
    void aMessageOfUnknownOutcomeIsLoggedAfterTheNext() throws IOException {
        giveUp(FIRST, false);
        acknowledge(SECOND);
        subscriberSees(0, SECOND, FIRST);
        expect(ORDER_BROKEN);
    }

    @Test
    void aMessageThatWasProvenAbsentIsLogged() throws IOException {
        giveUp(FIRST, true);
        giveUp(OTHERS, false);
        subscriberSees(0, FIRST, OTHERS);
        assertThat(judge().violations()).isEqualTo(Map.of(Violation.REFUSED_BUT_LOGGED, 1L));
    }

    @Test
    void aDeliveryNamesAnotherOrigin() throws IOException {
        acknowledge(FIRST);
        publishers.origin(FIRST, 77);
        readers.attributed(FIRST, 77);
        readers.attributed(FIRST, 78);
        assertThat(judge().violations()).isEqualTo(Map.of(Violation.WRONG_ORIGIN, 1L));
    }

    private void giveUp(ObservedMessage message, boolean isAbsent) {
        publishers.sent(message, 1_000);
        publishers.givenUp(message, isAbsent);
    }

    private static long chainHash(long offset) {
        return 7_000 + offset;
    }

    /** Each message is sent at time 1,000 and acknowledged 10 ms later, at offsets counted from 0. */
    private void acknowledge(ObservedMessage... log) {
        for (int offset = 0; offset < log.length; offset++) {
            acknowledgeAt(log[offset], offset);
        }
    }

    private void acknowledgeAt(ObservedMessage message, long offset) {
        publishers.acknowledged(message, offset, chainHash(offset), 1_010);
        publishers.sent(message, 1_000);
    }

    private void abandon(ObservedMessage... messages) {
        for (ObservedMessage message : messages) {
            publishers.sent(message, 1_000);
            publishers.abandoned(message);
        }
    }

    private void subscriberSees(int subscriber, ObservedMessage... log) {
        for (int offset = 0; offset < log.length; offset++) {
            readers.accepted(subscriber, log[offset], offset, chainHash(offset));
        }
    }

    private void memberHolds(int member, ObservedMessage... log) {
        for (int offset = 0; offset < log.length; offset++) {
            readers.readBack(member, log[offset], offset, chainHash(offset));
        }
    }

    private void fault(Effect effect, long fromMs, long toMs, Integer... members) {
        readers.fault(new FaultPeriod(effect, Set.of(members), fromMs, toMs));
    }

    private HistoryVerdict judge() throws IOException {
        close();
        return HistoryChecker.judge(directory, rules);
    }

    private void expect(Violation... kinds) throws IOException {
        HistoryVerdict verdict = judge();
        assertThat(verdict.violations().keySet()).as(verdict.summary()).containsExactlyInAnyOrder(kinds);
    }
}
