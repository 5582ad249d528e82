package org.tallystick.node.assembly;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.proof.BundleId;
import org.tallystick.ledger.proof.LeafSet;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.node.local.Founding;

class SurplusVotesTest {
    private static final int QUORUM = 5;
    private static final int SLOWEST = 6;

    private final SurplusVotes surplus = new SurplusVotes(7, QUORUM);
    private final SigningKey key = SigningKey.generate(new Random(1));
    private final List<Envelope> checkedLater = new ArrayList<>();
    private final Roster roster;
    private long now;

    SurplusVotesTest(@TempDir Path folder) {
        roster = Founding.onLoopback(folder, 7).roster();
    }

    @Test
    void onlyTheEnvelopeThatCompletesAQuorumIsUrgentAndThoseAfterItAreSetAside() {
        assertThat(IntStream.range(0, QUORUM).mapToObj(member -> surplus.count(envelope(member, vote(1)))))
                .containsExactly(false, false, false, false, true);

        assertThat(isSetAside(envelope(SLOWEST, vote(1)))).isTrue();
    }

    @Test
    void anEnvelopeWithAnythingElseInItIsCheckedAtOnce() {
        completeQuorum(1);

        assertThat(List.of(
                        envelope(SLOWEST, vote(1), vote(2)),
                        envelope(SLOWEST, vote(1), new Statement.AskView(1, 1, true)),
                        envelope(SLOWEST)))
                .noneMatch(this::isSetAside);
    }

    @Test
    void aMemberThatIsAlwaysSlowestHasItsLatestCounterCheckedAllTheSame() {
        assertThat(isSetAside(envelope(SLOWEST))).isFalse();
        for (int bundle = 1; bundle <= 5; bundle++) {
            completeQuorum(bundle);
            assertThat(isSetAside(envelope(SLOWEST, vote(bundle)))).isTrue();
            surplus.review(_ -> true, now);
        }
        assertThat(checkedLater).isEmpty();

        surplus.review(_ -> true, now + SurplusVotes.WITNESS_MICROS);

        assertThat(checkedLater)
                .singleElement()
                .satisfies(latest -> assertThat(latest.statements()).contains(vote(5)));
    }

    @Test
    void votesThatTheReplicaNeedsAfterAllAreCheckedAndTheHintIsDistrustedForAWhile() {
        completeQuorum(1);
        Envelope needed = envelope(SLOWEST, vote(1));
        assertThat(isSetAside(needed)).isTrue();

        now += SurplusVotes.MAX_WAIT_MICROS;
        surplus.review(_ -> false, now);

        assertThat(checkedLater).containsExactly(needed);
        completeQuorum(2);
        assertThat(isSetAside(envelope(SLOWEST, vote(2)))).isFalse();
        now += SurplusVotes.DISTRUST_MICROS;
        assertThat(isSetAside(envelope(SLOWEST, vote(2)))).isTrue();
    }

    @Test
    void aLiarCanHaveOnlyAFewSetAside() {
        completeQuorum(1);
        Envelope repeated = envelope(SLOWEST, vote(1));

        assertThat(IntStream.range(0, 1000).filter(_ -> isSetAside(repeated)).count())
                .isLessThan(10);
    }

    private void completeQuorum(int bundle) {
        IntStream.range(0, QUORUM).forEach(member -> surplus.count(envelope(member, vote(bundle))));
    }

    private boolean isSetAside(Envelope envelope) {
        return surplus.setAside(envelope.signer(), envelope, now, () -> checkedLater.add(envelope));
    }

    private static Statement vote(int bundle) {
        byte[] root = new byte[Digest.BYTES];
        new Random(bundle).nextBytes(root);
        return new Statement.Vote(Phase.COMMIT, new BundleId(Digest.of(root), 1), LeafSet.ALL);
    }

    private Envelope envelope(int signer, Statement... said) {
        var statements = new ArrayList<Statement>(List.of(new Statement.Progress(1, 1, 0)));
        statements.addAll(List.of(said));
        return Envelope.sign(roster, 0, signer, key, statements);
    }
}
