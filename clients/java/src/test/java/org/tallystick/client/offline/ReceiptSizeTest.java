package org.tallystick.client.offline;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.tallystick.client.model.Receipt;
import org.tallystick.ledger.proof.InvalidProofException;

/** A receipt carries only the roster's latest changes. */
class ReceiptSizeTest {
    private final ProofFactory exchange = ProofFactory.ofSeven();

    @Test
    void itStopsGrowingAndSaysWhichRosterItNeeds() throws InvalidProofException {
        int bytesAfterEight = receiptInEpoch(8).encode().length;
        assertThat(check(receiptInEpoch(8), 0).isValid()).isTrue();

        Receipt receipt = receiptInEpoch(40);

        assertThat(receipt.encode()).hasSizeLessThan(bytesAfterEight + 100);
        assertThat(check(receipt, 32).isValid()).isTrue();
        assertThat(check(receipt, 40).isValid()).isTrue();
        assertThat(check(receipt, 31)).isInstanceOfSatisfying(FileVerdict.Invalid.class, invalid -> {
            assertThat(invalid.reason()).contains("a roster of epoch 32 or later");
            assertThat(invalid.mayBeSound()).isTrue();
        });
        assertThat(check(receipt.standingAlone(exchange.roster.asOf(32)), 0).fields())
                .isEqualTo(check(receipt, 40).fields());
    }

    private Receipt receiptInEpoch(int epoch) throws InvalidProofException {
        while (exchange.roster.epoch() < epoch) {
            int member = exchange.roster.epoch() % 7;
            exchange.changeSeat(member, exchange.roster.memberName(member));
        }
        Receipt whole = exchange.receipt(
                exchange.certified(exchange.batch(exchange.genesis(ProofFactory.PARTITION), "Pay 200")));
        return new Receipt(whole.provenance().recent(), whole.record(), whole.path(), whole.proof());
    }

    private FileVerdict check(Receipt receipt, int rosterEpoch) {
        return ProofFiles.check(receipt.encode(), exchange.roster.asOf(rosterEpoch));
    }
}
