package org.tallystick.client.offline;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.tallystick.client.model.Receipt;
import org.tallystick.ledger.proof.InvalidProofException;

/** A receipt stands alone, and a small one takes a roster that is up to date. */
class ReceiptSizeTest {
    private final ProofFactory exchange = ProofFactory.ofSeven();

    @Test
    void aSmallOneDoesNotGrowAndSaysWhichRosterItNeeds() throws InvalidProofException {
        int bytesAtFirst = receiptInEpoch(0).encode().length;

        Receipt whole = receiptInEpoch(1100);
        Receipt small = whole.small();

        assertThat(small.encode()).hasSizeLessThan(bytesAtFirst + 100);
        assertThat(check(small, 1100).isValid()).isTrue();
        assertThat(check(small, 1099)).isInstanceOfSatisfying(FileVerdict.Invalid.class, invalid -> {
            assertThat(invalid.reason()).contains("a roster of epoch 1100 or later", "Update the roster");
            assertThat(invalid.mayBeSound()).isTrue();
        });
        assertThat(check(whole, 0).fields()).isEqualTo(check(small, 1100).fields());
        assertThat(small.standingAlone(exchange.roster)).isEqualTo(whole);
    }

    private Receipt receiptInEpoch(int epoch) throws InvalidProofException {
        while (exchange.roster.epoch() < epoch) {
            int member = exchange.roster.epoch() % 7;
            exchange.changeSeat(member, exchange.roster.memberName(member));
        }
        return exchange.receipt(
                exchange.certified(exchange.batch(exchange.genesis(ProofFactory.PARTITION), "Pay 200")));
    }

    private FileVerdict check(Receipt receipt, int rosterEpoch) {
        return ProofFiles.check(receipt.encode(), exchange.roster.asOf(rosterEpoch));
    }
}
