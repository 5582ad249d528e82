package org.tallystick.client.offline;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.tallystick.client.audit.Auditor;
import org.tallystick.ledger.audit.AuditReport;
import org.tallystick.ledger.audit.AuditedLog;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.Snapshot;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.KeptHead;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** A recovery has kept one message and lost three, and two have been logged since. The first two members deny it. */
class ExportAfterALossTest {
    private static final int PARTITION = ProofFactory.PARTITION;
    private static final AuditedLog LOG = new AuditedLog(0, PARTITION, "releases/0");

    private final ProofFactory proofFactory = ProofFactory.ofSeven();
    private final List<CertifiedRange> lostBranch = new ArrayList<>();
    private final List<CertifiedRange> log = new ArrayList<>();
    private final Set<Integer> onTheLostBranch = new HashSet<>(Set.of(0, 1));
    private final Set<Integer> away = new HashSet<>();
    private final Map<Integer, KeptHead> statedKept = new HashMap<>();
    private final AuditReport report = new AuditReport();
    private final Auditor auditor = new Auditor(() -> proofFactory.roster, this::ask);
    private final CertifiedCheckpoint lostTrim;
    private boolean showsTheLostTrim;

    ExportAfterALossTest() {
        append(lostBranch, "kept-0");
        log.addAll(lostBranch);
        append(lostBranch, "lost-1", "lost-2", "lost-3");
        ChainHead end = lostBranch.get(3).last().head();
        var trim = new Checkpoint(
                Snapshot.empty(end), Snapshot.empty(log.get(0).last().head()), Retention.DEFAULT);
        lostTrim = CertifiedCheckpoint.of(proofFactory.certified(Batch.checkpointAfter(end, 0, 0, 0, 0, trim)), 0);

        var kept = new KeptHead(1, List.of(log.get(0).certificate().leaf()));
        for (int member = 2; member < 7; member++) {
            statedKept.put(member, kept);
        }
        proofFactory.view = LeaderSchedule.firstViewOf(1, 7);
        append(log, "new-1", "new-2");
    }

    @Test
    void anExportHoldsTheLogAndNoLostMessage() throws Exception {
        assertThat(export(0, Retention.UNLIMITED))
                .contains("kept-0", "new-1", "new-2")
                .doesNotContain("lost-");
    }

    @Test
    void alsoWhereTheLostBranchHasJustTheOffsetsThatAreWanted() throws Exception {
        assertThat(export(2, 3)).contains("new-2").doesNotContain("lost-");
        assertThat(report.summary().problems())
                .contains("In releases/0, customs serves batches that recovery 1 gave up.");
    }

    @Test
    void aLostCheckpointProvesNoExpiry() throws Exception {
        showsTheLostTrim = true;

        assertThat(export(0, 1)).contains("kept-0");
    }

    @Test
    void anExportSaysSoIfTooFewMembersTellWhatWasKept() throws Exception {
        onTheLostBranch.addAll(Set.of(2, 3));
        statedKept.keySet().removeAll(onTheLostBranch);
        away.addAll(Set.of(5, 6));

        export(0, Retention.UNLIMITED);

        assertThat(report.summary().problems()).anyMatch(problem -> problem.contains("a recovery has given up"));
    }

    @Test
    void twoLiarsCannotCutAnExportShortByARecoveryThatTheyMakeUp() throws Exception {
        onTheLostBranch.clear();
        statedKept.put(0, new KeptHead(2, statedKept.get(2).line()));
        statedKept.put(1, statedKept.get(0));

        assertThat(export(0, Retention.UNLIMITED)).contains("new-2");
        assertThat(report.summary().problems()).isEmpty();
    }

    @Test
    void anAuditNamesTheMembersOnTheLostBranch() throws InterruptedException {
        auditor.compare(List.of(LOG), report);

        assertThat(report.summary().problems())
                .filteredOn(problem -> problem.contains("gave up"))
                .containsExactly(
                        "In releases/0, customs holds batches that recovery 1 gave up.",
                        "In releases/0, north-port holds batches that recovery 1 gave up.");
    }

    private void append(List<CertifiedRange> copy, String... messages) {
        for (String message : messages) {
            ChainHead head = copy.isEmpty()
                    ? proofFactory.genesis(PARTITION)
                    : copy.get(copy.size() - 1).last().head();
            copy.add(proofFactory.certified(proofFactory.batch(head, message)));
        }
    }

    private String export(long from, long end) throws IOException, InterruptedException {
        var file = new ByteArrayOutputStream();
        auditor.export(LOG, proofFactory.placement(), from, end, file, report);
        return file.toString(StandardCharsets.ISO_8859_1);
    }

    private CompletableFuture<ToClient> ask(int group, int member, LongFunction<ToNode> question) {
        assertThat(group).isZero();
        return away.contains(member)
                ? CompletableFuture.failedFuture(new IOException("it is away"))
                : CompletableFuture.completedFuture(answer(
                        onTheLostBranch.contains(member) ? lostBranch : log,
                        statedKept.get(member),
                        question.apply(0)));
    }

    private ToClient answer(List<CertifiedRange> copy, @Nullable KeptHead kept, ToNode question) {
        if (question instanceof ToNode.Fetch fetch) {
            int next = (int) fetch.afterHeight();
            return showsTheLostTrim && kept == null
                    ? new ToClient.Trimmed(0, lostTrim)
                    : new ToClient.Fetched(0, PARTITION, next < copy.size() ? copy.get(next) : null);
        }
        if (question instanceof ToNode.Locate locate) {
            return new ToClient.Located(0, PARTITION, locate.offset() < copy.size() ? locate.offset() + 1 : 0);
        }
        return new ToClient.HeadProof(0, PARTITION, CertifiedHeader.of(copy.get(copy.size() - 1), 0), kept);
    }
}
