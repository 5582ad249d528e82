package org.tallystick.client.offline;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tallystick.client.audit.Auditor;
import org.tallystick.ledger.audit.AuditReport;
import org.tallystick.ledger.audit.AuditedLog;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.SignatureCache;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.ProofCache;
import org.tallystick.ledger.proof.Verifier;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/**
 * Four members have changed their node keys, and the auditor knows. One member of seven has obtained the old keys, and serves a
 * history that it has made up. The six others serve the true one under the keys in use.
 */
class AuditAgainstRetiredKeysTest {
    private static final AuditedLog LOG = new AuditedLog(0, ProofFactory.PARTITION, "releases/0");
    private static final int LIAR = 0;

    private final ProofFactory proofFactory = ProofFactory.ofSeven();
    private final AuditReport report = new AuditReport();
    private final Auditor auditor = new Auditor(() -> proofFactory.roster, this::ask);

    private CertifiedRange truth;
    private CertifiedRange underRetiredKeys;
    private CertifiedRange underTooFewKeys;
    private CertifiedRange lie;
    private CertifiedCheckpoint trimUnderRetiredKeys;

    @BeforeEach
    void changeKeys() throws InvalidProofException {
        Batch invented = proofFactory.batch(proofFactory.genesis(ProofFactory.PARTITION), "Release MSKU-6666");
        underRetiredKeys = proofFactory.certified(invented);
        underTooFewKeys = new CertifiedRange(List.of(invented), proofFactory.votes(Phase.ATTEST, 1, invented, LIAR));
        Batch trim = proofFactory.checkpoint(List.of(invented));
        trimUnderRetiredKeys = CertifiedCheckpoint.of(proofFactory.certified(trim), 0);
        for (int member : ProofFactory.QUORUM) {
            if (member != LIAR) {
                proofFactory.changeSeat(member, proofFactory.roster.memberName(member));
            }
        }
        truth = proofFactory.certified(
                proofFactory.batch(proofFactory.genesis(ProofFactory.PARTITION), "Release MSKU-4711"));
        lie = truth;
    }

    @Test
    void anExportPassesOverWhatTooFewKeysCertify() throws Exception {
        lie = underTooFewKeys;

        assertExportIsTrue();
    }

    @Test
    void anExportPassesOverWhatRetiredKeysCertify() throws Exception {
        lie = underRetiredKeys;

        assertExportIsTrue();
    }

    @Test
    void anAuditNamesOnlyTheMemberThatServesWhatTooFewKeysCertify() throws InterruptedException {
        lie = underTooFewKeys;

        assertOnlyTheLiarIsNamed();
    }

    @Test
    void anAuditNamesOnlyTheMemberThatServesWhatRetiredKeysCertify() throws InterruptedException {
        lie = underRetiredKeys;

        assertOnlyTheLiarIsNamed();
    }

    @Test
    void retiredKeysExcuseAFoldersMissingStartOnlyIfItsLogHoldsTheirCheckpoint() throws InvalidProofException {
        Verifier verifier = LOG.verifier(proofFactory.roster, new ProofCache(new SignatureCache(16)));
        Digest hash = trimUnderRetiredKeys.batch().header().hash();

        assertThat(LOG.verifyTrim(verifier, trimUnderRetiredKeys, height -> Optional.of(hash)))
                .isTrue();
        assertThat(LOG.verifyTrim(verifier, trimUnderRetiredKeys, height -> Optional.empty()))
                .isFalse();
        assertThatThrownBy(() -> LOG.verifyTrim(
                        verifier,
                        trimUnderRetiredKeys,
                        height -> Optional.of(truth.last().hash())))
                .hasMessageContaining("retired keys");
    }

    private void assertExportIsTrue() throws IOException, InterruptedException {
        var file = new ByteArrayOutputStream();
        auditor.export(LOG, proofFactory.placement(), 0, Retention.UNLIMITED, file, report);

        assertThat(List.of("MSKU-4711", "MSKU-6666"))
                .filteredOn(file.toString(ISO_8859_1)::contains)
                .containsExactly("MSKU-4711");
    }

    private void assertOnlyTheLiarIsNamed() throws InterruptedException {
        auditor.compare(List.of(LOG), report);

        assertThat(report.summary().problems())
                .isNotEmpty()
                .allMatch(problem -> problem.startsWith("In releases/0, " + proofFactory.roster.memberName(LIAR)));
    }

    private CompletableFuture<ToClient> ask(int group, int member, LongFunction<ToNode> question) {
        assertThat(group).isZero();
        ToNode request = question.apply(0);
        ToClient answer;
        if (request instanceof ToNode.Fetch) {
            answer = new ToClient.Fetched(0, ProofFactory.PARTITION, member == LIAR ? lie : truth);
        } else if (request instanceof ToNode.Locate locate) {
            answer = new ToClient.Located(0, ProofFactory.PARTITION, locate.offset() == 0 ? 1 : 0);
        } else {
            answer = new ToClient.HeadProof(0, ProofFactory.PARTITION, CertifiedHeader.of(truth, 0));
        }
        return CompletableFuture.completedFuture(answer);
    }
}
