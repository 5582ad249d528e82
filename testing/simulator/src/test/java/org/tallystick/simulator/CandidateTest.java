package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.catchup.HistoryServer;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.RecoveredState;
import org.tallystick.consensus.joining.Candidate;
import org.tallystick.consensus.joining.CandidateAnswer;
import org.tallystick.consensus.joining.CandidateQuestion;
import org.tallystick.consensus.message.Height;
import org.tallystick.consensus.recovery.SuppliedRange;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.Verifier;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.storage.Store;

/** A candidate for the eighth seat asks seven members' stores, and those who lie answer as they like. */
class CandidateTest extends SevenMemberStory {
    private final Roster roster = exchange.context().keyring().latest();
    private final List<JournalRecord> stored = new ArrayList<>();
    private final ArrayDeque<Map.Entry<Integer, CandidateQuestion>> questions = new ArrayDeque<>();
    private final Map<Integer, Function<CandidateQuestion, CandidateAnswer>> liars = new HashMap<>();
    private final Candidate candidate = new Candidate(
            new Seat(roster, 0, 7),
            () -> roster,
            RecoveredState.EMPTY,
            stored::addAll,
            (member, question) -> questions.add(Map.entry(member, question)));
    private long micros;

    private CandidateAnswer truthOf(int member, CandidateQuestion question) {
        Store store = member(member).store();
        return question.after().isEmpty()
                ? new CandidateAnswer.Survey(heightsOf(store), member(member).recovery())
                : CandidateAnswer.Batches.after(question.after(), new HistoryServer(store, () -> roster, _ -> {}));
    }

    private static List<Height> heightsOf(Store store) {
        return List.of(new Height(0, store.height(0)), new Height(RELEASES, store.height(RELEASES)));
    }

    /** Only the first so many members answer. */
    private void fetchFor(long seconds, int reachable) throws InvalidProofException {
        for (long end = micros + seconds * SECOND; micros < end; micros += SECOND / 10) {
            candidate.step(micros);
            for (var next = questions.poll(); next != null; next = questions.poll()) {
                int member = next.getKey();
                if (member >= reachable) {
                    candidate.onFailure(member, micros);
                } else {
                    CandidateAnswer answer = liars.getOrDefault(member, question -> truthOf(member, question))
                            .apply(next.getValue());
                    candidate.onAnswer(
                            member,
                            answer.verify(
                                    new Verifier(roster, exchange.context().signatures()), 0),
                            micros);
                }
            }
        }
    }

    private List<Digest> storedOf(int partition) {
        return stored.stream()
                .filter(JournalRecord.Held.class::isInstance)
                .map(record -> ((JournalRecord.Held) record).batch())
                .filter(batch -> batch.partition() == partition)
                .map(Batch::hash)
                .toList();
    }

    private List<Digest> logOf(int partition) {
        return exchange.context().messageRecord().log(partition).stream()
                .map(Batch::hash)
                .toList();
    }

    private void publishEverywhere(String text) {
        publishAndWait(text);
        exchange.runUntilCaughtUp(exchange.machines());
    }

    private static CandidateAnswer claims(
            List<Height> heights, CandidateQuestion question, List<SuppliedRange> ranges) {
        return question.after().isEmpty()
                ? new CandidateAnswer.Survey(heights, JournalRecord.RecoveryStatus.NONE)
                : new CandidateAnswer.Batches(ranges);
    }

    @Test
    void twoMembersThatOverstateWhatTheyHoldAndSupplyNothingDoNotHoldItUp() throws InvalidProofException {
        publishEverywhere("release 4711");
        List<Height> tall = List.of(new Height(RELEASES, 1_000_000), new Height(77, 5));
        liars.put(CUSTOMS, question -> claims(tall, question, List.of()));
        liars.put(NORTH_PORT, question -> claims(tall, question, List.of()));

        fetchFor(5, 7);

        assertThat(storedOf(RELEASES)).isEqualTo(logOf(RELEASES));
        assertThat(candidate.isCaughtUp(micros)).isTrue();
    }

    @Test
    void itIsCaughtUpOnlyWithAQuorumAndOnlyWhileItHearsThem() throws InvalidProofException {
        publishEverywhere("release 4711");

        fetchFor(5, 4);
        assertThat(stored).isEmpty();
        assertThat(candidate.isCaughtUp(micros)).isFalse();

        fetchFor(5, 5);
        assertThat(candidate.isCaughtUp(micros)).isTrue();

        fetchFor(20, 4);
        assertThat(candidate.isCaughtUp(micros)).isFalse();
    }

    @Test
    void itTakesTheGovernanceLogFromNoFewerThanThree() throws InvalidProofException {
        for (int member = 2; member < 7; member++) {
            liars.put(member, question -> claims(List.of(), question, List.of()));
        }
        fetchFor(5, 7);
        assertThat(storedOf(0)).isEmpty();

        liars.remove(2);
        fetchFor(5, 7);
        assertThat(storedOf(0)).isEqualTo(logOf(0));
    }

    @Test
    void itRefusesABatchThatARecoveryHasGivenUp() throws InvalidProofException {
        var recoveries = new StagedRecoveries(exchange);
        StagedRecoveries.Backups backups = recoveries.backUp();
        publishEverywhere("lost");
        CertifiedRange lost = member(CUSTOMS).store().read(RELEASES, 0, 1).orElseThrow();
        recoveries.recoverFrom(backups);
        List<Height> heights = List.of(new Height(RELEASES, 1));
        liars.put(CUSTOMS, question -> claims(heights, question, List.of(new SuppliedRange(null, lost))));

        fetchFor(5, 7);

        assertThat(storedOf(0)).isEqualTo(logOf(0));
        assertThat(storedOf(RELEASES)).doesNotContain(lost.last().hash());
    }

    @Test
    void itSaysSoIfARecoveryGivesUpWhatItHasFetched() throws InvalidProofException {
        var recoveries = new StagedRecoveries(exchange);
        StagedRecoveries.Backups backups = recoveries.backUp();
        publishEverywhere("lost");
        fetchFor(5, 7);
        recoveries.recoverFrom(backups);

        assertThatThrownBy(() -> fetchFor(5, 7))
                .isInstanceOf(Candidate.StrayedException.class)
                .hasMessageContaining("Recovery 1", "partition ID 1");
    }

    @Test
    void batchesUnderAnothersCertificateAreFalse() {
        publishEverywhere("release 4711");
        CertifiedRange range = member(CUSTOMS).store().read(RELEASES, 0, 1).orElseThrow();
        CertifiedRange other = member(CUSTOMS).store().read(0, 0, 1).orElseThrow();
        var answer = new CandidateAnswer.Batches(
                List.of(new SuppliedRange(null, new CertifiedRange(range.batches(), other.certificate()))));

        assertThatThrownBy(() ->
                        answer.verify(new Verifier(roster, exchange.context().signatures()), 0))
                .isInstanceOf(InvalidProofException.class);
    }
}
