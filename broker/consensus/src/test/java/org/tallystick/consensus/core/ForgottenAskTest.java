package org.tallystick.consensus.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.consensus.BareCore;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.crypto.SigningKey;

/**
 * Member 0 asks for a view, loses its disk, and rejoins in a lower one. Another member may enter that view on the old ask, announce
 * its lock there, and lose its disk too. Member 0 may then be the only honest witness to that view. If it let the other rejoin no
 * higher, that one could help to commit a batch which its old announcement leaves out, and the log would fork.
 */
class ForgottenAskTest {
    private static final int MEMBERS = 7;
    private static final long FAR_VIEW = 100;
    private static final Statement.Echo OTHERS_NONCE = new Statement.Echo(6, 42);

    @ParameterizedTest
    @ValueSource(longs = {3, 2 * MEMBERS, FAR_VIEW})
    void aReplicaEchoesOnlyAboveWhatItAskedForBeforeItLostItsDisk(long wantedView) {
        long oldAsk = new Node().ask(wantedView);
        var node = new Node();
        node.core.amnesia().begin();
        node.rejoinIn(1);

        assertThat(node.firstViewWithAnEcho()).isGreaterThan(oldAsk).isLessThanOrEqualTo(2 + 2 * MEMBERS);
    }

    @Test
    void aNonceThatItHeardBeforeItRejoinedDoesNotLowerTheEcho() {
        long oldAsk = new Node().ask(3);
        var node = new Node();
        node.core.amnesia().begin();
        node.hearOthersNonce();
        node.rejoinIn(1);

        assertThat(node.firstViewWithAnEcho()).isGreaterThan(oldAsk);
    }

    @Test
    void whatItMayHaveAskedForIsJournalledAsItRejoins() {
        long oldAsk = new Node().ask(FAR_VIEW);
        var node = new Node();
        node.core.amnesia().begin();
        node.rejoinIn(1);
        node.core.flush();

        assertThat(node.bare.journal)
                .filteredOn(JournalRecord.View.class::isInstance)
                .last()
                .isInstanceOfSatisfying(
                        JournalRecord.View.class,
                        stored -> assertThat(stored.askedView()).isGreaterThanOrEqualTo(oldAsk));
    }

    /** The others may need the ask of a replica that has fallen any number of views behind. */
    @Test
    void itFollowsMoreThanFMembersToAnyViewButNotTheLiarsAlone() {
        var node = new Node();
        var farAsk = new Statement.AskView(node.partition.id, FAR_VIEW, true);

        node.hear(1, farAsk);
        node.hear(2, farAsk);
        assertThat(node.ask(FAR_VIEW)).isEqualTo(2 * MEMBERS);

        node.hear(3, farAsk);
        assertThat(node.ask(FAR_VIEW)).isEqualTo(FAR_VIEW);
    }

    /** Member 0, started on an empty disk. */
    private static final class Node {
        private final BareCore bare = new BareCore(1, false);
        private final Core core = bare.core;
        private final Partition partition = core.partitions().all().getFirst();

        Node() {
            var survey = new Heartbeat.Survey(bare.env.boot(), null);
            var beat = new Heartbeat(1, 1, true, false, survey, new Heartbeat.Opinion(0, false, 0, 0, 0), List.of());
            IntStream.range(1, 5).forEach(member -> core.onHeartbeat(member, beat, 0));
        }

        /** Returns the view that its signed ask names. */
        long ask(long view) {
            core.ask(partition, view, true);
            return signed(Statement.AskView.class).toList().getLast().view();
        }

        void rejoinIn(long view) {
            var nonce = new Statement.Echo(0, bare.env.boot());
            var echo = new Statement.ViewChange(view, partition.lock().leaf(), List.of(nonce));
            IntStream.rangeClosed(1, 5).forEach(member -> hear(member, echo));
            bare.advance();
            assertThat(partition.maySpeak()).as("it has rejoined").isTrue();
        }

        void hearOthersNonce() {
            core.onRejoin(OTHERS_NONCE.member(), OTHERS_NONCE.boot(), partition);
        }

        long firstViewWithAnEcho() {
            hearOthersNonce();
            while (partition.view() <= FAR_VIEW
                    && signed(Statement.ViewChange.class)
                            .noneMatch(change -> change.echoes().contains(OTHERS_NONCE))) {
                var ask = new Statement.AskView(partition.id, partition.view() + 1, false);
                IntStream.rangeClosed(1, 5).forEach(member -> hear(member, ask));
            }
            return partition.view();
        }

        void hear(int member, Statement statement) {
            SigningKey key = SigningKey.generate(new Random(member));
            core.onEnvelope(Envelope.sign(bare.env.seat().roster(), 0, member, key, List.of(statement)));
        }

        private <S extends Statement> Stream<S> signed(Class<S> type) {
            core.flush();
            core.onFlushed(List.of());
            return bare.sent.stream()
                    .flatMap(message -> ((Envelope) message).statements().stream())
                    .filter(type::isInstance)
                    .map(type::cast);
        }
    }
}
