package org.tallystick.client.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.client.engine.ScriptedExchange.FIRST;
import static org.tallystick.client.engine.ScriptedExchange.FIRST_ID;

import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.client.audit.Auditor;
import org.tallystick.ledger.audit.AuditReport;
import org.tallystick.ledger.audit.AuditedLog;
import org.tallystick.ledger.audit.ChainAudit;
import org.tallystick.ledger.governance.PlacementProof;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** A recovery gives up all but the first batch. The member that is asked first goes on serving them, and admits to no recovery. */
class ExportAfterALossTest {
    private static final AuditedLog LOG = new AuditedLog(0, FIRST_ID, "releases/0");

    private final ScriptedExchange exchange = new ScriptedExchange();
    private final ScriptedExchange.App app = exchange.app();
    private final AuditReport report = new AuditReport();
    private final Auditor auditor = new Auditor(() -> exchange.log.roster, (group, member, question) -> {
        // An audit asks from several threads, and the scripted exchange has only one.
        synchronized (exchange) {
            return CompletableFuture.completedFuture(exchange.await(app.engine.ask(group, member, question)));
        }
    });

    private void lose(int batches) {
        exchange.write(FIRST_ID, "kept");
        for (int i = 0; i < batches; i++) {
            exchange.write(FIRST_ID, "lost");
        }
        List<CertifiedRange> branch = List.copyOf(exchange.log.of(FIRST_ID));
        exchange.log.recover(FIRST_ID, 1);
        exchange.home().hears = request -> {
            ToClient lie;
            if (request instanceof ToNode.HeadProofQuery query && query.partition() == FIRST_ID) {
                lie = new ToClient.HeadProof(query.id(), FIRST_ID, CertifiedHeader.of(branch.get(batches), 0));
            } else if (request instanceof ToNode.Fetch fetch && fetch.partition() == FIRST_ID) {
                lie = new ToClient.Fetched(fetch.id(), FIRST_ID, branch.get((int) fetch.afterHeight()));
            } else {
                return request;
            }
            exchange.home().sessions.forEach(session -> session.say(lie));
            return null;
        };
    }

    private ChainAudit.Extent export() throws Exception {
        PlacementProof placement = exchange.await(app.engine.queries().placementOf(FIRST));
        return Objects.requireNonNull(
                auditor.export(LOG, placement, 0, Retention.UNLIMITED, new ByteArrayOutputStream(), report),
                "nothing was exported");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void anExportIsOfTheNewLog(int lostBatches) throws Exception {
        lose(lostBatches);
        exchange.write(FIRST_ID, "new");

        assertThat(export().last()).isEqualTo(exchange.log.headAt(FIRST_ID, 2));
    }

    @Test
    void aLostCheckpointLeavesNothingOut() throws Exception {
        exchange.write(FIRST_ID, "kept");
        exchange.trimEverything(FIRST_ID);
        CertifiedCheckpoint lost = exchange.log.latestCheckpoint(FIRST_ID).orElseThrow();
        exchange.log.recover(FIRST_ID, 1);
        exchange.home().says = message -> message instanceof ToClient.Fetched real && real.partition() == FIRST_ID
                ? new ToClient.Trimmed(real.id(), lost)
                : message;

        assertThat(export().records()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void anAuditNamesThatMemberAndNoOther(int lostBatches) throws InterruptedException {
        lose(lostBatches);

        auditor.compare(List.of(LOG), report);

        assertThat(report.summary().problems()).singleElement().asString().contains("member-0", "recovery 1 gave up");
        assertThat(report.summary().records()).isEqualTo(1);
    }

    @Test
    void anAuditStillComparesTheBranchThatIsSaidToBeLost() throws InterruptedException {
        lose(1);
        exchange.write(FIRST_ID, "new");
        var madeUp = new RecoveryBases(
                2,
                List.of(RecoveryBases.Base.of(
                        exchange.log.of(FIRST_ID).get(0).certificate().leaf())));
        for (ScriptedNode liar : exchange.nodes.subList(1, 4)) {
            liar.says = message -> message instanceof ToClient.HeadProof real && real.partition() == FIRST_ID
                    ? new ToClient.HeadProof(real.id(), FIRST_ID, real.proof(), 2)
                    : message instanceof ToClient.RecoveryProof real
                            ? new ToClient.RecoveryProof(real.id(), exchange.log.sign(madeUp, 3))
                            : message;
        }

        auditor.compare(List.of(LOG), report);

        assertThat(report.summary().problems()).anyMatch(problem -> problem.contains("is certified twice"));
    }
}
