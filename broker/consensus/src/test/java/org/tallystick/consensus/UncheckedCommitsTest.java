package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.StoredCounters;
import org.tallystick.consensus.inspect.Inspector;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.Statement;
import org.tallystick.consensus.message.Statement.Progress;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.proof.BundleId;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.LeafSet;
import org.tallystick.ledger.proof.Phase;

/** Member 0 takes member 1's COMMITs on the link's word. It must still be able to show that member every disk that lacks one (P7). */
class UncheckedCommitsTest {
    private static final int PEER = 1;
    private static final int WRONG_KEY = 2;
    private static final long BOOT = 70;

    private final MemoryGroup group = new MemoryGroup(7);
    private final Inspector inspector = group.inspectorOf(0);
    private BareCore bare = new BareCore(1, false);

    @Test
    void anEnvelopeWithAnythingButCommitsIsChecked() {
        var counter = new Progress(1, BOOT, 1);
        Statement commit = vote(Phase.COMMIT);
        for (List<Statement> said : List.<List<Statement>>of(
                List.of(counter),
                List.of(counter, commit, counter),
                List.of(vote(Phase.ATTEST), commit),
                List.of(counter, vote(Phase.PREPARE), commit),
                List.of(counter, commit, vote(Phase.ATTEST)),
                List.of(counter, commit, new Statement.AskView(0, 1, true)))) {
            assertThatThrownBy(() -> inspector.inspect(PEER, signedBy(WRONG_KEY, said)))
                    .isInstanceOf(InvalidProofException.class);
        }
    }

    @Test
    void theCounterOfACommitIsShownThoughItWasNotCheckedOnArrival() throws InvalidProofException {
        hear(PEER, Phase.PREPARE, 10, BOOT);
        hear(PEER, Phase.COMMIT, 11, BOOT);
        restart();

        assertThat(inspector.envelopeChecks()).isOne();
        assertThat(counterShownTo(BOOT + 1)).isEqualTo(11);
    }

    @Test
    void anEarlierEnvelopeThatComesLateDoesNotDisplaceIt() throws InvalidProofException {
        hear(PEER, Phase.PREPARE, 10, BOOT);
        hear(PEER, Phase.COMMIT, 13, BOOT);
        hear(PEER, Phase.COMMIT, 11, BOOT);
        hear(PEER, Phase.ATTEST, 12, BOOT);
        restart();

        assertThat(counterShownTo(BOOT + 1)).isEqualTo(13);
    }

    @Test
    void norDoesAnEnvelopeOfTheNextStart() throws InvalidProofException {
        hear(PEER, Phase.PREPARE, 10, BOOT);
        hear(PEER, Phase.COMMIT, 11, BOOT);
        hear(PEER, Phase.COMMIT, 20, BOOT + 1);

        assertThat(counterShownTo(BOOT + 1)).isEqualTo(11);
        assertThat(counterShownTo(BOOT + 2)).isEqualTo(20);
    }

    /** The seat's next holder would refuse a survey with a bad signature, and needs the last good one. */
    @Test
    void aBadSignatureIsNeverShownAndHidesNoGoodOne() throws InvalidProofException {
        hear(WRONG_KEY, Phase.COMMIT, 9, BOOT);
        assertThat(counterShownTo(BOOT + 1)).isZero();

        hear(PEER, Phase.PREPARE, 10, BOOT);
        hear(WRONG_KEY, Phase.COMMIT, 11, BOOT);
        hear(WRONG_KEY, Phase.COMMIT, 20, BOOT + 1);
        restart();

        assertThat(counterShownTo(BOOT + 2)).isEqualTo(10);
    }

    @Test
    void norDoesACounterFromTheNextKeysRange() throws InvalidProofException {
        hear(PEER, Phase.PREPARE, 10, BOOT);
        hear(PEER, Phase.COMMIT, Progress.counterAt(1, 0), BOOT);

        assertThat(counterShownTo(BOOT + 1)).isEqualTo(10);
    }

    /** Each costs the replica's own thread a check, so a flood of them must get its sender ignored (P9). */
    @Test
    void everyCheckThatFailsCountsAgainstTheSender() throws InvalidProofException {
        hear(PEER, Phase.COMMIT, 10, BOOT);
        assertThat(bare.rejected).isEmpty();

        hear(WRONG_KEY, Phase.COMMIT, 20, BOOT + 1);
        hear(PEER, Phase.COMMIT, Progress.counterAt(1, 0), BOOT + 1);
        hear(WRONG_KEY, Phase.COMMIT, 11, BOOT);
        counterShownTo(BOOT + 1);

        assertThat(bare.rejected).containsExactly(PEER, PEER, PEER);
    }

    private void hear(int key, Phase phase, long counter, long boot) throws InvalidProofException {
        Envelope envelope = signedBy(key, List.of(new Progress(counter, boot, boot), vote(phase)));
        inspector.inspect(PEER, envelope);
        bare.core.onEnvelope(envelope);
        bare.core.flush();
        bare.core.onFlushed(List.of());
    }

    private void restart() {
        var stored = new StoredCounters();
        for (JournalRecord record : bare.journal) {
            if (record instanceof JournalRecord.Witnessed(var progress)) {
                stored.putChecked(progress);
            } else if (record instanceof JournalRecord.WitnessedUnchecked(var progress)) {
                stored.putUnchecked(progress);
            }
        }
        bare = new BareCore(1, false, stored.toList());
    }

    private long counterShownTo(long boot) throws InvalidProofException {
        Heartbeat.Survey survey = bare.core.amnesia().surveyFor(PEER, boot);
        group.inspectorOf(PEER)
                .inspect(
                        0,
                        new Heartbeat(1, 1, true, false, survey, new Heartbeat.Opinion(0, false, 0, 0, 0), List.of()));
        return survey.lastSeen() == null ? 0 : survey.lastSeen().statement().counter();
    }

    private Envelope signedBy(int key, List<Statement> statements) {
        return Envelope.sign(group.roster, 0, PEER, group.signingKeyOf(key), statements);
    }

    private static Statement vote(Phase phase) {
        return new Statement.Vote(phase, new BundleId(new Digest(1, 2, 3, 4), 1), LeafSet.ALL);
    }
}
