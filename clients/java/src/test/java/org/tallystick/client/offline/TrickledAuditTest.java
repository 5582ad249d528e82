package org.tallystick.client.offline;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tallystick.client.audit.Auditor;
import org.tallystick.ledger.audit.AuditReport;
import org.tallystick.ledger.audit.AuditedLog;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.wire.QueryError;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** One member of seven serves the true log, but one batch in each nine seconds. The others serve a hundred at once. */
class TrickledAuditTest {
    private static final AuditedLog LOG = new AuditedLog(0, ProofFactory.PARTITION, "releases/0");
    private static final int LIAR = 0;
    private static final int BATCHES = 300;

    private final ProofFactory proofFactory = ProofFactory.ofSeven();
    private final List<Batch> log = new ArrayList<>();
    private final AuditReport report = new AuditReport();
    private final AtomicLong nanos = new AtomicLong();
    private final Auditor auditor = new Auditor(() -> proofFactory.roster, this::ask, nanos::get);
    private int liarsBatches = 1;
    private int othersBatches = 100;
    private int answersLeft = Integer.MAX_VALUE;

    TrickledAuditTest() {
        ChainHead head = proofFactory.genesis(ProofFactory.PARTITION);
        for (int offset = 0; offset < BATCHES; offset++) {
            log.add(proofFactory.batch(head, "message " + offset));
            head = log.get(offset).head();
        }
    }

    @Test
    void anExportGoesOnWithAnotherMember() throws Exception {
        var file = new ByteArrayOutputStream();

        auditor.export(LOG, proofFactory.placement(), 0, Retention.UNLIMITED, file, report);

        assertThat(ProofFiles.check(file.toByteArray(), proofFactory.roster).toJson())
                .contains("\"valid\":true", "\"firstOffset\":\"0\",\"nextOffset\":\"300\"");
        assertThat(Duration.ofNanos(nanos.get())).isLessThan(Duration.ofMinutes(1));
    }

    @Test
    void anExportEndsAtTheNearestCertificateThatAnyMemberHas() throws Exception {
        liarsBatches = 200;
        othersBatches = 1;
        var file = new ByteArrayOutputStream();

        auditor.export(LOG, proofFactory.placement(), 10, 20, file, report);

        assertThat(ProofFiles.check(file.toByteArray(), proofFactory.roster).toJson())
                .contains("\"valid\":true", "\"firstOffset\":\"10\",\"nextOffset\":\"20\"");
    }

    @ParameterizedTest
    @CsvSource({"0, true", "8, true", "0, false", "8, false"})
    void aRefusalIsNoProblemOnceTheTopicIsClosed(int answers, boolean isClosed) throws InterruptedException {
        answersLeft = answers;

        auditor.compare(List.of(LOG), any -> isClosed, report);

        assertThat(report.summary().problems().isEmpty()).isEqualTo(isClosed);
    }

    @Test
    void anAuditNamesThatMemberAndEnds() throws InterruptedException {
        auditor.compare(List.of(LOG), report);

        assertThat(report.summary().problems())
                .singleElement()
                .asString()
                .startsWith(proofFactory.roster.memberName(LIAR));
        assertThat(report.summary().records()).isEqualTo(BATCHES);
        assertThat(Duration.ofNanos(nanos.get())).isLessThan(Duration.ofMinutes(5));
    }

    @Test
    void aMemberThatIsMerelySlowIsAuditedToTheEnd() throws InterruptedException {
        liarsBatches = 25;

        auditor.compare(List.of(LOG), report);

        assertThat(report.summary().problems()).isEmpty();
    }

    private CompletableFuture<ToClient> ask(int group, int member, LongFunction<ToNode> question) {
        assertThat(group).isZero();
        ToNode request = question.apply(0);
        ToClient answer;
        if (answersLeft-- <= 0) {
            answer = new ToClient.Failed(0, ProofFactory.PARTITION, QueryError.FORBIDDEN);
        } else if (request instanceof ToNode.Fetch fetch) {
            int from = (int) fetch.afterHeight();
            List<Batch> part =
                    log.subList(from, Math.min(BATCHES, from + (member == LIAR ? liarsBatches : othersBatches)));
            nanos.addAndGet(member == LIAR ? Duration.ofSeconds(9).toNanos() : 0);
            answer =
                    new ToClient.Fetched(0, ProofFactory.PARTITION, proofFactory.certified(part.toArray(Batch[]::new)));
        } else if (request instanceof ToNode.Locate locate) {
            answer = new ToClient.Located(0, ProofFactory.PARTITION, locate.offset() + 1);
        } else {
            answer = new ToClient.HeadProof(
                    0, ProofFactory.PARTITION, CertifiedHeader.of(proofFactory.certified(log.get(BATCHES - 1)), 0));
        }
        return CompletableFuture.completedFuture(answer);
    }
}
