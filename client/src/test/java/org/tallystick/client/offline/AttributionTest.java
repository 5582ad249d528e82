package org.tallystick.client.offline;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.Position;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.governance.Audit;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;

/** The seat of customs goes to a newcomer, who must not be named for anything that customs logged. */
class AttributionTest {
    private final Mint mint = Mint.ofSeven();

    @Test
    void aMessageNamesTheMemberThatHeldTheSeatWhenItWasLogged() throws InvalidProofException {
        Batch before = mint.batch(mint.genesis(Mint.PARTITION), "We owe ten million");
        mint.changeSeat(0, "newcomer");
        Batch between = mint.batch(before.head(), "We owe nothing");
        mint.changeSeat(0, "latecomer");

        assertThat(deliver(before).publisherMember()).isEqualTo("customs");
        assertThat(deliver(between).publisherMember()).isEqualTo("newcomer");
    }

    @Test
    void soDoesAGovernanceRecordWithoutEffect() throws InvalidProofException {
        int log = Catalog.GOVERNANCE_PARTITION;
        CertifiedRange junk = mint.certified(mint.batch(mint.genesis(log), mint.slice(log, 0, List.of(new byte[1]))));
        mint.changeSeat(0, "newcomer");

        assertThat(Audit.of(mint.roster, List.of(junk)).ignored())
                .extracting(Audit.Ignored::loggedBy)
                .containsExactly("customs/release-desk");
    }

    @Test
    void aSuccessorThatCertifiesAnInheritedBatchIsNamedAsItsSignerAndNotAsItsPublisher() throws InvalidProofException {
        Batch inherited = mint.batch(mint.genesis(Mint.PARTITION), "We owe ten million");
        mint.changeSeat(0, "newcomer");
        Receipt receipt = mint.receipt(mint.certified(inherited));

        assertThat(receipt.publisherMember(mint.roster)).isEqualTo("customs");
        assertThat(receipt.signerNames(mint.roster)).startsWith("newcomer").doesNotContain("customs");
    }

    private Message deliver(Batch batch) {
        Slice slice = batch.slices().get(0);
        return new Message(
                Position.after(new TopicPartition("payments", 0), batch.head()),
                slice.header().publisher(),
                mint.roster,
                0,
                slice.records().views().get(0),
                new Message.Source(1, false));
    }
}
