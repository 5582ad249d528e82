package org.tallystick.ledger.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.MerklePath;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Credential;

class AuthorshipTest {
    private static final Digest EXCHANGE = new Digest(1, 2, 3, 4);

    private final PrivateKeys keys = PrivateKeys.generate(new Random(1));
    private final AppId app = new AppId(0, "desk", keys.publicKeys());

    private SliceHeader header(int partition) {
        return new SliceHeader(new PublisherId(app, 0), partition, 1, 0, 1, EXCHANGE);
    }

    private List<Authorship> sign(int slices, int recovery) {
        List<SliceHeader> headers =
                IntStream.range(0, slices).mapToObj(this::header).toList();
        return Authorship.sign(
                EXCHANGE, Credential.issue(EXCHANGE, keys.signing(), app), keys.signing(), headers, recovery);
    }

    private boolean isSigned(Authorship share, int partition) {
        return keys.signing()
                .verifyingKey()
                .verifies(share.signedMessage(EXCHANGE, header(partition)), share.signature());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 1_000})
    void everySliceOfARequestNamesItsRecovery(int recovery) {
        for (int slices = 1; slices <= 9; slices++) {
            List<Authorship> shares = sign(slices, recovery);

            assertThat(shares).hasSize(slices).allMatch(share -> share.recovery() == recovery);
            assertThat(IntStream.range(0, slices)).allMatch(i -> isSigned(shares.get(i), i));
        }
    }

    @Test
    void nobodyElseCanRaiseTheNumber() {
        Authorship real = sign(1, 1).get(0);

        var raised = new Authorship(
                new MerklePath(0, 2, List.of(new Digest(0, 0, 0, 2))), real.signature(), real.issuerSignature());

        assertThat(raised.recovery()).isEqualTo(2);
        assertThat(isSigned(raised, 0)).isFalse();
    }
}
