package org.tallystick.client.offline;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.Position;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.GovernanceAudit;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;

/** The seat of customs goes to a newcomer, who must not be named for anything that customs logged. */
class AttributionTest {
    private final ProofFactory proofFactory = ProofFactory.ofSeven();

    @Test
    void aMessageNamesTheMemberThatHeldTheSeatWhenItWasLogged() throws InvalidProofException {
        Batch before = proofFactory.batch(proofFactory.genesis(ProofFactory.PARTITION), "We owe ten million");
        proofFactory.changeSeat(0, "newcomer");
        Batch between = proofFactory.batch(before.head(), "We owe nothing");
        proofFactory.changeSeat(0, "latecomer");

        assertThat(deliver(before).publisherMember()).isEqualTo("customs");
        assertThat(deliver(between).publisherMember()).isEqualTo("newcomer");
    }

    @Test
    void soDoesAGovernanceRecordWithoutEffect() throws InvalidProofException {
        int log = Catalog.GOVERNANCE_PARTITION;
        CertifiedRange junk = proofFactory.certified(
                proofFactory.batch(proofFactory.genesis(log), proofFactory.slice(log, 0, List.of(new byte[1]))));
        proofFactory.changeSeat(0, "newcomer");

        assertThat(GovernanceAudit.of(proofFactory.roster, List.of(junk)).ignored())
                .extracting(GovernanceAudit.Ignored::loggedBy)
                .containsExactly("customs/release-desk");
    }

    @Test
    void aSuccessorThatCertifiesAnInheritedBatchIsNamedAsItsSignerAndNotAsItsPublisher() throws InvalidProofException {
        Batch inherited = proofFactory.batch(proofFactory.genesis(ProofFactory.PARTITION), "We owe ten million");
        proofFactory.changeSeat(0, "newcomer");
        Receipt receipt = proofFactory.receipt(proofFactory.certified(inherited));

        assertThat(receipt.publisherMember(proofFactory.roster)).isEqualTo("customs");
        assertThat(receipt.signerNames(proofFactory.roster))
                .startsWith("newcomer")
                .doesNotContain("customs");
    }

    @Test
    void norForABatchThatNamesALostHeightAboveTheChange() throws InvalidProofException {
        CertifiedRange kept = proofFactory.keptThroughALoss();

        assertThat(proofFactory.receipt(kept).publisherMember(proofFactory.roster))
                .isEqualTo("customs");
        assertThat(deliver(kept.first()).publisherMember()).isEqualTo("customs");
    }

    private Message deliver(Batch batch) {
        Slice slice = batch.slices().get(0);
        return new Message(
                Position.after(new TopicPartition("payments", 0), batch.head()),
                slice.header().publisher(),
                proofFactory.roster,
                batch.header().epoch(),
                0,
                slice.records().views().get(0),
                new Message.Source(1, false));
    }
}
