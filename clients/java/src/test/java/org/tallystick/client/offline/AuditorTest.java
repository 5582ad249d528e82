package org.tallystick.client.offline;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tallystick.client.audit.Auditor;
import org.tallystick.ledger.audit.AuditReport;
import org.tallystick.ledger.audit.AuditedLog;
import org.tallystick.ledger.evidence.ProvenOffence;
import org.tallystick.ledger.governance.ApprovedRecovery;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.governance.RecoveryPlan;
import org.tallystick.ledger.governance.SignedRecovery;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.Snapshot;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.wire.QueryError;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** Seven members, each of which serves its own list of ranges, one for each height. */
class AuditorTest {
    private static final AuditedLog LOG = new AuditedLog(0, ProofFactory.PARTITION, "releases/0");

    private final ProofFactory proofFactory = ProofFactory.ofSeven();
    private final List<CertifiedRange> truth = new ArrayList<>();
    private final Map<Integer, List<CertifiedRange>> copies = new HashMap<>();
    private final Map<Integer, UnaryOperator<ToClient>> lies = new HashMap<>();
    private final AuditReport report = new AuditReport();
    private final Auditor auditor = new Auditor(() -> proofFactory.roster, this::ask);

    AuditorTest() {
        ChainHead head = proofFactory.genesis(ProofFactory.PARTITION);
        for (int offset = 0; offset < 6; offset++) {
            truth.add(proofFactory.certified(proofFactory.batch(head, "message " + offset)));
            head = truth.get(offset).last().head();
        }
    }

    @Test
    void equalCopiesAreCountedOnce() throws InterruptedException {
        assertThat(problems()).isEmpty();
        assertThat(report.summary().records()).isEqualTo(6);
        assertThat(report.fractionDone()).isOne();
    }

    @Test
    void aPartitionThatTheNodesAreAboutToGetIsNoFlaw() throws InterruptedException {
        for (int member = 0; member < 7; member++) {
            var hasIt = new AtomicBoolean();
            lies.put(
                    member,
                    answer -> hasIt.getAndSet(true)
                            ? answer
                            : new ToClient.Failed(0, ProofFactory.PARTITION, QueryError.UNKNOWN_PARTITION));
        }

        assertThat(problems()).isEmpty();
        assertThat(report.summary().records()).isEqualTo(6);
    }

    @Test
    void eachMembersFlawIsPinnedDown() throws InterruptedException {
        var forged = new ArrayList<>(truth);
        forged.set(
                2,
                new CertifiedRange(
                        List.of(proofFactory.batch(truth.get(1).last().head(), "forged")),
                        truth.get(2).certificate()));
        copies.put(0, forged);
        lies.put(1, atHeight(4, new ToClient.Failed(0, ProofFactory.PARTITION, QueryError.DAMAGED)));
        lies.put(2, atHeight(2, new ToClient.Fetched(0, ProofFactory.PARTITION, truth.get(2))));
        lies.put(3, atHeight(5, new ToClient.Trimmed(0, checkpointTrimming(0))));

        assertThat(problems())
                .containsExactlyInAnyOrder(
                        "In releases/0, customs serves false data: the batch at height 3 (offset 2) is not certified: the certificate is for another batch.",
                        "In releases/0, north-port says that its copy is damaged at height 4, from offset 3.",
                        "In releases/0, south-port serves false data: the batch at height 3 (offset 2) comes where height 2 should.",
                        "In releases/0, shipping-line serves false data: it says that height 5 has expired, which its own checkpoint keeps.");
    }

    @Test
    void aMemberThatWithholdsTheEndIsNamedAndOneThatProvesATrimIsNot() throws InterruptedException {
        copies.put(5, truth.subList(0, 4));
        lies.put(6, atHeight(1, new ToClient.Trimmed(0, checkpointTrimming(3))));

        assertThat(problems())
                .containsExactly("In releases/0, second-bank has it only up to height 4, and others prove height 6.");
    }

    @Test
    void membersThatSayThatTheAuditorMayNotReadAreNamedAndTheRestIsStillCompared() throws InterruptedException {
        for (int liar = 0; liar < 2; liar++) {
            lies.put(liar, answer -> new ToClient.Failed(0, ProofFactory.PARTITION, QueryError.FORBIDDEN));
        }

        assertThat(problems())
                .containsExactlyInAnyOrder(
                        "In releases/0, customs says that this app may not read it.",
                        "In releases/0, north-port says that this app may not read it.");
        assertThat(report.summary().records()).isEqualTo(6);
    }

    @Test
    void aForkThatIsCertifiedOnlyAtALaterHeightStillYieldsEvidence() throws InterruptedException {
        Batch rival = proofFactory.batch(truth.get(3).last().head(), "rival");
        Batch child = proofFactory.batch(rival.head(), "message 5");
        var branch =
                new CertifiedRange(List.of(rival, child), proofFactory.votes(Phase.ATTEST, 1, child, 0, 1, 2, 3, 5));
        copies.put(
                5,
                Stream.concat(truth.stream().limit(4), Stream.of(branch, branch))
                        .toList());

        assertThat(problems())
                .singleElement()
                .asString()
                .contains("height 5 (offset 4) is certified twice", "differ at offset 4");
        assertThat(report.summary().cases())
                .extracting(ProvenOffence::names)
                .containsExactly("customs, south-port, shipping-line");
    }

    /** A fork takes more than f liars, so their word on a recovery must not keep the audit from reading either branch. */
    @Test
    void alsoIfItsMakersSayThatARecoveryHasLeftBothBranchesInDoubt() throws InterruptedException {
        Batch rival = proofFactory.batch(truth.get(4).last().head(), "rival");
        var branch = new CertifiedRange(List.of(rival), proofFactory.votes(Phase.ATTEST, 1, rival, 0, 1, 2, 3, 5));
        copies.put(5, Stream.concat(truth.stream().limit(5), Stream.of(branch)).toList());
        var madeUp = new RecoveryBases(
                1,
                List.of(new RecoveryBases.Base(
                        ProofFactory.PARTITION, 1, 7, rival.header().parent(), 6)));
        var plan = new RecoveryPlan(0, 1, List.of(), madeUp.digest(), 0, List.of());
        var unsigned = new SignedRecovery(new ApprovedRecovery(plan, List.of()), madeUp);
        for (int liar : List.of(0, 2, 3)) {
            lies.put(
                    liar,
                    answer -> answer instanceof ToClient.HeadProof head
                            ? new ToClient.HeadProof(0, ProofFactory.PARTITION, head.proof(), 1)
                            : answer instanceof ToClient.RecoveryProof
                                    ? new ToClient.RecoveryProof(0, unsigned)
                                    : answer);
        }

        assertThat(problems()).anyMatch(problem -> problem.contains("certified twice"));
        assertThat(report.summary().cases())
                .extracting(ProvenOffence::names)
                .containsExactly("customs, south-port, shipping-line");
    }

    @Test
    void anExportGoesOnFromAnotherMemberAndNoMemberCanMakeItSkip() throws Exception {
        lies.put(
                0,
                answer -> answer instanceof ToClient.Located
                        ? new ToClient.Located(0, ProofFactory.PARTITION, 5)
                        : answer);
        lies.put(1, atHeight(4, new ToClient.Failed(0, ProofFactory.PARTITION, QueryError.DAMAGED)));

        assertThat(export(2, 5)).contains("\"firstOffset\":\"2\",\"nextOffset\":\"5\"");
        assertThat(report.summary().problems()).hasSize(2).first().asString().contains("customs skips offset 2");
    }

    @Test
    void aMemberThatCannotFindTheStartIsNotAccusedOfSkippingIt() throws Exception {
        lies.put(
                0,
                answer -> answer instanceof ToClient.Located
                        ? new ToClient.Failed(0, ProofFactory.PARTITION, QueryError.DAMAGED)
                        : answer);

        export(0, 5);

        assertThat(report.summary().problems()).containsExactly("In releases/0, customs could not find offset 0.");
    }

    @Test
    void anExportBeginsLaterOnlyOnProofOfExpiry() throws Exception {
        lies.put(0, atHeight(1, new ToClient.Trimmed(0, checkpointTrimming(3))));

        assertThat(export(0, Retention.UNLIMITED)).contains("\"firstOffset\":\"3\",\"nextOffset\":\"6\"");
    }

    private String export(long from, long end) throws IOException, InterruptedException {
        var file = new ByteArrayOutputStream();
        auditor.export(LOG, proofFactory.placement(), from, end, file, report);
        return ProofFiles.check(file.toByteArray(), proofFactory.roster).toJson();
    }

    private List<String> problems() throws InterruptedException {
        auditor.compare(List.of(LOG), report);
        return report.summary().problems();
    }

    private CertifiedCheckpoint checkpointTrimming(int height) {
        ChainHead head = truth.get(5).last().head();
        ChainHead start = height == 0
                ? proofFactory.genesis(ProofFactory.PARTITION)
                : truth.get(height - 1).last().head();
        var checkpoint = new Checkpoint(Snapshot.empty(head), Snapshot.empty(start), Retention.DEFAULT);
        return CertifiedCheckpoint.of(proofFactory.certified(Batch.checkpointAfter(head, 0, 0, 0, 0, checkpoint)), 0);
    }

    private static UnaryOperator<ToClient> atHeight(long height, ToClient instead) {
        return answer -> answer instanceof ToClient.Fetched fetched
                        && fetched.range() != null
                        && fetched.range().first().height() == height
                ? instead
                : answer;
    }

    private CompletableFuture<ToClient> ask(int group, int member, LongFunction<ToNode> question) {
        assertThat(group).isZero();
        List<CertifiedRange> copy = copies.getOrDefault(member, truth);
        ToNode request = question.apply(0);
        ToClient answer;
        if (request instanceof ToNode.Fetch fetch) {
            int next = (int) fetch.afterHeight();
            answer = new ToClient.Fetched(0, ProofFactory.PARTITION, next < copy.size() ? copy.get(next) : null);
        } else if (request instanceof ToNode.Locate locate) {
            answer = new ToClient.Located(
                    0, ProofFactory.PARTITION, locate.offset() < copy.size() ? locate.offset() + 1 : 0);
        } else {
            CertifiedRange last = copy.get(copy.size() - 1);
            answer = new ToClient.HeadProof(
                    0,
                    ProofFactory.PARTITION,
                    CertifiedHeader.of(last, last.batches().size() - 1));
        }
        return CompletableFuture.completedFuture(
                lies.getOrDefault(member, UnaryOperator.identity()).apply(answer));
    }
}
