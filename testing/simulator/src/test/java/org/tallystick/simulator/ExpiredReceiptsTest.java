package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.faults.lies.Behaviour;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.SequenceEntry;
import org.tallystick.ledger.proof.SequenceProof;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** RECEIPT_EXPIRED says that a message was logged. {@link TestPublisher} holds each such answer against the record of the log. */
class ExpiredReceiptsTest extends SevenMemberStory {
    /** The liars have the proof of the trim point, and would like the publisher to take it for one of the messages that they drop. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itIsSaidOfWhatWasLoggedAndOfNothingElse(boolean theyForge) {
        Topic brief = topicOf("brief", 1, new Retention(10_000, Retention.UNLIMITED));
        var sender = new TestPublisher(exchange, exchange.newApp(EAST_BANK, "teller"), PublisherOptions.DEFAULT);
        sender.send(brief, 0, "acknowledged").await();
        sender.process.loseAnswers(
                answer -> answer instanceof ToClient.Logged || answer instanceof ToClient.SliceTrimmed);
        for (String text : List.of("first", "second", "third")) {
            sender.send(brief, 0, text);
            exchange.runFor(SECOND);
        }
        exchange.runUntilExpired(brief);
        var shown = new ArrayList<SequenceProof>();
        members(EAST_BANK, NORTH_PORT).forEach(liar -> liar.setBehaviour(swallowing(shown, theyForge)));
        sender.process.loseAnswers(answer -> {
            if (answer instanceof ToClient.SliceTrimmed trimmed) {
                shown.add(trimmed.proof());
            }
            return false;
        });

        sender.await();
        sender.send(brief, 0, "fourth").send(brief, 0, "fifth").await();

        assertThat(sender.failures).containsOnlyKeys("first", "second", "third");
        assertThat(sender.failures.values()).allMatch(error -> error.failure() == Failure.RECEIPT_EXPIRED);
        assertThat(sender.receipts).containsOnlyKeys("acknowledged", "fourth", "fifth");
        assertThat(exchange.context().checker().apps().endOffset(brief.partitionId(0)))
                .isEqualTo(6);
        assertThat(lies).isPositive();
    }

    private int lies;

    /** Once it has seen a proof, it relays nothing, and says that every new slice is trimmed. */
    private Behaviour swallowing(List<SequenceProof> shown, boolean forges) {
        return new Behaviour() {
            @Override
            public List<ToNode> heed(ToNode request) {
                return List.of(request instanceof ToNode.Publish && !shown.isEmpty() ? new ToNode.Ping(-1) : request);
            }

            @Override
            public List<ToClient> tell(ToClient answer) {
                if (!answer.equals(new ToClient.Pong(-1))) {
                    return List.of(answer);
                }
                lies++;
                SequenceProof real = shown.getFirst();
                SequenceEntry entry = real.entry();
                var further = new SequenceEntry(entry.key(), entry.session(), entry.nextSequence() + 2);
                return List.of(new ToClient.SliceTrimmed(
                        forges ? new SequenceProof(further, real.rows(), real.trim()) : real));
            }
        };
    }
}
