package org.tallystick.ledger.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.MerklePath;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Credential;

/** What a batch and its slices keep flat must say the same as the headers from which it was copied. */
class FlatBatchTest {
    private final Random random = new Random(3);
    private final AppId app = new AppId(5, "desk", PrivateKeys.generate(random).publicKeys());
    private final Authorship authorship =
            new Authorship(new MerklePath(1, 2, List.of(digest())), signature(), signature());
    private final ChainHead parent = new ChainHead(9, 20, 300, 4000, 50, digest());

    @Test
    void recordsAreTheSameWhetherOrNotTheirAuthorHadTheHashes() {
        for (int count = 1; count < 8; count++) {
            List<byte[]> bodies = IntStream.range(0, count)
                    .mapToObj(index -> bytes(index * 40))
                    .toList();
            Records hashedAhead =
                    Records.of(bodies, bodies.stream().map(Records::hashOf).toList());

            assertThat(hashedAhead.encode()).isEqualTo(Records.of(bodies).encode());
            assertThat(hashedAhead.root()).isEqualTo(Records.of(bodies).root());
            assertThat(hashedAhead.hashes()).isEqualTo(Records.of(bodies).hashes());
        }
    }

    @Test
    void aSliceIsTheSameWhetherItWasMadeOrRead() {
        for (List<byte[]> records : List.of(
                List.of(bytes(0)),
                List.of(bytes(900)),
                List.of(bytes(1), bytes(0), bytes(2)),
                List.of(bytes(500), bytes(700)))) {
            SliceHeader header = headerOf(records);
            var made = new Slice(header, authorship, Records.of(records));
            for (Slice slice : List.of(made, ByteReader.decode(made.encode(), Slice::read))) {
                assertThat(slice.header()).isEqualTo(header);
                assertThat(slice.digest()).isEqualTo(Slice.digestOf(header, authorship));
                assertThat(slice.authorship()).isEqualTo(authorship);
                assertThat(slice.issuerSignature()).isEqualTo(authorship.issuerSignature());
                assertThat(slice.hasCredential(authorship.credential(header).encode()))
                        .isTrue();
                assertThat(slice.hasCredential(new Credential(app, signature()).encode()))
                        .isFalse();
                assertThat(slice.rowKey()).isEqualTo(header.publisher().rowKey());
                assertThat(slice.member()).isEqualTo(5);
                assertThat(slice.isValidAt(7999)).isTrue();
                assertThat(slice.isValidAt(8000)).isFalse();
                assertThat(slice.records().toList()).containsExactlyElementsOf(records);
                assertThat(slice.records().views())
                        .isEqualTo(records.stream().map(ByteBuffer::wrap).toList());
                assertThat(slice.records().hashes())
                        .isEqualTo(records.stream().map(Records::hashOf).toList());
                assertThat(slice.encode()).isEqualTo(made.encode()).hasSize(slice.sizeBytes());
            }
        }
    }

    @Test
    void recordsThatAreHashedByTurnsHaveTheHashesThatEachHasAlone() {
        for (int length = 0; length < 400; length++) {
            List<byte[]> records =
                    List.of(bytes(length), bytes(random.nextInt(400)), bytes(400), bytes(length), bytes(7));
            assertThat(Records.of(records).hashes())
                    .isEqualTo(records.stream().map(Records::hashOf).toList());
        }
    }

    @Test
    void aBatchThatWasReadOwnsItsBytesAndKeepsItsHeader() {
        List<byte[]> records = List.of(bytes(10), bytes(20));
        var slice = new Slice(headerOf(records), authorship, Records.of(records));
        for (int count = 1; count <= 3; count++) {
            Batch made = Batch.after(parent, 2, 6, 4001, 51, Collections.nCopies(count, slice));
            byte[] frame = made.encode();
            Batch read = ByteReader.decode(frame, Batch::read);
            BatchHeader header = BatchHeader.read(new ByteReader(frame));
            Arrays.fill(frame, (byte) 0);

            assertThat(read.encode()).isEqualTo(made.encode()).hasSize(read.sizeBytes());
            assertThat(read.header()).isEqualTo(header);
            assertThat(read.head()).isEqualTo(ChainHead.at(header));
            assertThat(new Digest(read.hashWord(0), read.hashWord(1), read.hashWord(2), read.hashWord(3)))
                    .isEqualTo(header.hash());
            assertThat(new Digest(read.parentWord(0), read.parentWord(1), read.parentWord(2), read.parentWord(3)))
                    .isEqualTo(parent.hash());
            assertThat(read.follows(parent)).isTrue();
            assertThat(read.follows(new ChainHead(9, 20, 300, 4000, 50, digest())))
                    .isFalse();
            assertThat(read.follows(new ChainHead(9, 20, 301, 4000, 50, parent.hash())))
                    .isFalse();
        }
    }

    private SliceHeader headerOf(List<byte[]> records) {
        return new SliceHeader(
                new PublisherId(app, 77, 8000),
                9,
                3,
                2,
                1000,
                records.size(),
                Records.of(records).root());
    }

    private byte[] bytes(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }

    private Digest digest() {
        return Digest.of(bytes(Digest.BYTES));
    }

    private Signature signature() {
        return new Signature(bytes(Signature.BYTES));
    }
}
