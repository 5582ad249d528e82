package org.tallystick.client.engine.subscribe;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.engine.ScriptedNode;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.Position;
import org.tallystick.client.model.Start;
import org.tallystick.client.offline.FileVerdict;
import org.tallystick.client.offline.ProofFiles;
import org.tallystick.ledger.evidence.Offence;
import org.tallystick.ledger.evidence.ProvenOffence;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** The home member serves a second history, which the same five members have certified. */
class ForkReporterTest {
    private final ScriptedExchange exchange = new ScriptedExchange();
    private final ScriptedExchange.App app = exchange.app();
    private final Set<ScriptedNode> told = new HashSet<>();

    ForkReporterTest() {
        for (ScriptedNode node : exchange.nodes) {
            node.hears = request -> {
                if (request instanceof ToNode.Accuse) {
                    told.add(node);
                    return null;
                }
                return request;
            };
        }
    }

    @Test
    void onlyMembersThatAcceptTheEvidenceCountAsHavingIt() {
        serveARivalOfTheFirstBatch(5);
        for (ScriptedNode node : exchange.nodes) {
            boolean accepts = exchange.nodes.indexOf(node) < 3;
            node.hears = request -> {
                if (request instanceof ToNode.Accuse accusation) {
                    ToClient answer = accepts
                            ? new ToClient.EvidenceAccepted(accusation.id())
                            : new ToClient.Pong(accusation.id());
                    node.sessions.forEach(session -> session.say(answer));
                    return null;
                }
                return request;
            };
        }

        assertThat(exchange.await(app.engine.report(app.cases.get(0)))).isEqualTo(3);
    }

    @Test
    void aSubscriberThatMeetsBothBranchesNamesTheirSignersAndTellsEveryMember() {
        serveARivalOfTheFirstBatch(5);

        assertThat(app.cases).singleElement().satisfies(found -> {
            assertThat(found.offence()).isEqualTo(Offence.FORK);
            assertThat(found.culprits())
                    .extracting(ProvenOffence.Culprit::member)
                    .containsExactly(0, 1, 2, 3, 4);
            assertThat(ProofFiles.check(found.toFile(exchange.log.roster), exchange.log.roster))
                    .isInstanceOf(FileVerdict.OfEvidence.class);
        });
        assertThat(told).hasSize(7);
    }

    @Test
    void aSavedPositionFromTheOtherBranchIsEnough() {
        CertifiedRange rival = rival(5);
        exchange.write(ScriptedExchange.FIRST_ID, "true");
        app.subscriber()
                .seek(
                        ScriptedExchange.FIRST,
                        Position.after(ScriptedExchange.FIRST, rival.last().head()));
        exchange.runFor(3000);

        assertThat(app.errors).extracting(ClientException::failure).containsExactly(Failure.DIVERGED);
        assertThat(app.cases).hasSize(1);
    }

    @Test
    void aMereForgerySetsOffNoSearch() {
        serveARivalOfTheFirstBatch(4);

        assertThat(app.texts()).containsExactly("true", "more");
        assertThat(exchange.nodes).allMatch(node -> node.fetches == 0);
        assertThat(app.cases).isEmpty();
    }

    /** The last member is on that branch. */
    private CertifiedRange rival(int signers) {
        CertifiedRange rival =
                exchange.log.certify(exchange.sliceOf(ScriptedExchange.FIRST_ID, List.of(new byte[1])), 1, signers);
        exchange.nodes.get(6).says = answer -> answer instanceof ToClient.Fetched fetched
                ? new ToClient.Fetched(fetched.id(), fetched.partition(), rival)
                : answer;
        return rival;
    }

    private void serveARivalOfTheFirstBatch(int signers) {
        CertifiedRange rival = rival(signers);
        exchange.write(ScriptedExchange.FIRST_ID, "true");
        exchange.write(ScriptedExchange.FIRST_ID, "more");
        exchange.home().says = answer -> answer instanceof ToClient.Deliver deliver
                        && deliver.range().partition() == rival.partition()
                        && deliver.range().first().height() == 1
                ? new ToClient.Deliver(rival)
                : answer;
        app.subscriber().seek(ScriptedExchange.FIRST, Start.beginning());
        exchange.runFor(3000);
    }
}
