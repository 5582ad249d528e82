package org.tallystick.client.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tallystick.client.engine.ScriptedExchange.FIRST_ID;
import static org.tallystick.ledger.governance.Catalog.GOVERNANCE_PARTITION;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import org.tallystick.client.audit.AnchorFetcher;
import org.tallystick.client.audit.Anchoring;
import org.tallystick.client.audit.Auditor;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.ledger.audit.AuditReport;
import org.tallystick.ledger.governance.ArchiveStamp;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.wire.QueryError;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** Seven members, of whom five are a quorum, are asked about a batch. The first ones may be silent, or refuse. */
class AnchorFetcherTest {
    private final ScriptedExchange exchange = new ScriptedExchange();
    private final ScriptedExchange.App app = exchange.app();
    private final AnchorFetcher anchors = new Auditor(() -> exchange.log.roster, this::ask).anchors(new AuditReport());
    private int silent;
    private int refusing;

    @Test
    void oneMembersProofIsEnoughToAnchorABatch() throws InterruptedException {
        QuorumProof batch = write();
        exchange.checkpoint(FIRST_ID, 0);
        refusing = 6;

        assertThat(anchors.anchored(batch, 0)).isInstanceOf(Anchoring.Anchored.class);
    }

    @Test
    void aQuorumDeniesABatchThatHasExpired() throws InterruptedException {
        QuorumProof batch = write();
        exchange.trimEverything(FIRST_ID);
        silent = 2;

        assertThat(anchors.anchored(batch, 0)).isEqualTo(Anchoring.Missing.DENIED);
    }

    @Test
    void aQuorumDeniesABatchBeyondTheEndOfTheLogAndOneWhosePlaceAnotherHasTaken() throws InterruptedException {
        write();
        QuorumProof lost = write();
        exchange.log.recover(FIRST_ID, 1);
        assertThat(anchors.anchored(lost, 0)).isEqualTo(Anchoring.Missing.DENIED);

        exchange.write(FIRST_ID, "another");
        exchange.checkpoint(FIRST_ID, 0);

        AnchorFetcher later = new Auditor(() -> exchange.log.roster, this::ask).anchors(new AuditReport());
        assertThat(later.anchored(lost, 0)).isEqualTo(Anchoring.Missing.DENIED);
    }

    @Test
    void fewerThanAQuorumDenyNothing() throws InterruptedException {
        QuorumProof batch = write();
        exchange.trimEverything(FIRST_ID);
        silent = 3;

        assertThat(anchors.anchored(batch, 0)).isEqualTo(Anchoring.Missing.UNANSWERED);
    }

    @Test
    void anOutageThatBeginsAfterTheFirstBatchDeniesNoLaterOne() throws InterruptedException {
        QuorumProof first = write();
        QuorumProof second = write();
        exchange.checkpoint(FIRST_ID, 0);
        assertThat(anchors.anchored(first, 0)).isInstanceOf(Anchoring.Anchored.class);

        silent = 7;

        assertThat(anchors.anchored(second, 0)).isEqualTo(Anchoring.Missing.UNANSWERED);
    }

    @Test
    void aBatchThatNoCheckpointCoversYetIsNotDenied() throws InterruptedException {
        write();
        exchange.checkpoint(FIRST_ID, 0);

        assertThat(anchors.anchored(write(), 0)).isEqualTo(Anchoring.Missing.UNANSWERED);
    }

    @Test
    void anAppIsRefusedOnlyIfMoreMembersSaySoThanMayLie() throws InterruptedException {
        QuorumProof batch = write();

        refusing = 2;
        assertThat(anchors.anchored(batch, 0)).isEqualTo(Anchoring.Missing.UNANSWERED);
        refusing = 3;
        assertThat(anchors.anchored(batch, 0)).isEqualTo(Anchoring.Missing.REFUSED);
    }

    @Test
    void theGovernanceLogHoldsOnlyWhatARecoveryHasKept() throws InterruptedException {
        Batch kept = stamp();
        Batch replaced = stamp();
        Batch beyondTheEnd = stamp();
        exchange.log.loseGovernanceAbove((int) kept.height());
        exchange.statePlacements();

        assertThat(anchors.governanceFrom(kept).orElseThrow().first().hash()).isEqualTo(kept.hash());
        assertThat(anchors.governanceFrom(replaced)).isEmpty();
        assertThat(anchors.governanceFrom(beyondTheEnd)).isEmpty();
    }

    @Test
    void withoutAQuorumTheGovernanceLogIsNotSaidToHoldABatchOrToLackIt() {
        Batch batch = stamp();
        silent = 3;

        assertThatThrownBy(() -> anchors.governanceFrom(batch)).hasMessageContaining("No quorum");
    }

    private QuorumProof write() {
        exchange.write(FIRST_ID, "pay");
        return lastOf(FIRST_ID).certificate();
    }

    private Batch stamp() {
        exchange.write(GOVERNANCE_PARTITION, List.of(new ArchiveStamp(exchange.log.roster.exchange()).encode()));
        return lastOf(GOVERNANCE_PARTITION).first();
    }

    private CertifiedRange lastOf(int partition) {
        return exchange.log.of(partition).get(exchange.log.of(partition).size() - 1);
    }

    private CompletableFuture<ToClient> ask(int group, int member, LongFunction<ToNode> question) {
        if (member < silent) {
            return CompletableFuture.failedFuture(new ClientException(Failure.TIMED_OUT, "it is frozen"));
        }
        return CompletableFuture.completedFuture(
                member < refusing
                        ? new ToClient.Failed(0, FIRST_ID, QueryError.FORBIDDEN)
                        : exchange.await(app.engine.ask(group, member, question)));
    }
}
