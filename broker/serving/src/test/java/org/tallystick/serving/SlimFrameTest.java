package org.tallystick.serving;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.durable.EncodedRange;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.FormatLevel;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.wire.SlimFrame;
import org.tallystick.ledger.wire.ToClient;

class SlimFrameTest {
    private final FakeNode node = new FakeNode();

    /** Two publishers take turns with one message of 1 KiB. The first batch is of an earlier level, and the second has both. */
    private CertifiedRange range(int count) {
        Submission first = node.slice(node.bank, 1, 0, "a", "");
        var batches = new ArrayList<Batch>();
        var head = new ChainHead(1, 70, 900, 5_000, 3, new Digest(1, 2, 3, 4));
        for (int i = 0; i < count; i++) {
            Slice slice = node.slice(i % 2 == 0 ? node.bank : node.customs, 1, i, "x".repeat(1024))
                    .slice();
            List<Slice> slices = i == 1 ? List.of(first.slice(), slice) : List.of(slice);
            batches.add(Batch.after(head, 0, i / 100, 5_000 + 7 * i, 3 + i / 50, slices)
                    .atLevel(i == 0 ? FormatLevel.FIRST : FormatLevel.LATEST));
            head = batches.getLast().head();
        }
        return new CertifiedRange(batches, node.attestation(first));
    }

    private static byte[] slim(ToClient plain) {
        if (plain instanceof ToClient.Fetched(long id, int _, CertifiedRange range)) {
            EncodedRange bytes = EncodedRange.of(Objects.requireNonNull(range));
            return SlimFrame.fetched(id, bytes.batches(), bytes.certificate());
        }
        EncodedRange bytes = EncodedRange.of(((ToClient.Deliver) plain).range());
        return SlimFrame.delivery(bytes.batches(), bytes.certificate());
    }

    @Test
    void itMeansWhatThePlainFrameWouldInFewerBytes() {
        CertifiedRange range = range(Limits.MAX_RANGE_BATCHES);
        for (ToClient plain : List.of(new ToClient.Deliver(range), new ToClient.Fetched(-77, 1, range))) {
            byte[] slim = slim(plain);

            assertThat(ByteReader.decode(slim, ToClient::read).encode()).isEqualTo(plain.encode());
            assertThat(plain.encode().length / 1024.0 / Limits.MAX_RANGE_BATCHES)
                    .isGreaterThan(1.3);
            assertThat(slim.length / 1024.0 / Limits.MAX_RANGE_BATCHES).isLessThan(1.1);
        }
    }

    @Test
    void noByteCanChangeWithoutChangingTheLastHashOrTheCertificate() {
        CertifiedRange range = range(3);
        byte[] slim = slim(new ToClient.Deliver(range));
        for (int at = 0; at < slim.length; at++) {
            byte[] altered = slim.clone();
            altered[at] ^= 1;
            try {
                if (ByteReader.decode(altered, ToClient::read) instanceof ToClient.Deliver(CertifiedRange read)) {
                    assertThat(read.last().isSameAs(range.last())
                                    && Arrays.equals(
                                            read.certificate().encode(),
                                            range.certificate().encode()))
                            .as("byte %d", at)
                            .isFalse();
                }
            } catch (MalformedException refused) {
                // That is as good.
            }
        }
    }

    @Test
    void aSmallFrameCannotUnfoldIntoMoreThanARange() {
        Slice empty = node.slice(node.bank, 1, 0, "").slice();
        List<Slice> slices = Collections.nCopies(Limits.MAX_BATCH_SLICES, empty);
        var batches = new ArrayList<Batch>();
        ChainHead head = ChainHead.genesis(new Digest(1, 2, 3, 4), 1);
        for (long bytes = 0;
                bytes <= Limits.MAX_RANGE_BYTES;
                bytes += batches.getLast().sizeBytes()) {
            batches.add(Batch.after(head, 0, 0, 0, 0, slices));
            head = batches.getLast().head();
        }
        byte[] slim = slim(new ToClient.Deliver(new CertifiedRange(batches, range(1).certificate())));

        assertThat(slim.length).isLessThan(Limits.MAX_RANGE_BYTES / 2);
        assertThatThrownBy(() -> ByteReader.decode(slim, ToClient::read)).hasMessageContaining("too large");
    }
}
