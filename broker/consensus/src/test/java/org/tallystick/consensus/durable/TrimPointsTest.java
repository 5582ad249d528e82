package org.tallystick.consensus.durable;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Snapshot;

class TrimPointsTest {
    private final TrimPoints trimPoints = new TrimPoints(at(0));

    /** It reads two fields straight from a snapshot's bytes, so this fails if their layout changes. */
    @Test
    void marksKeepTheirFieldsThroughGrowthTrimsAndTheirByteForm() {
        for (int height = 1; height <= 20; height++) {
            trimPoints.add(7000 + height, at(height));
        }
        trimPoints.trimTo(at(5));
        trimPoints.trimTo(at(3));

        TrimPoints read = ByteReader.decode(trimPoints.encode(), TrimPoints::read);

        assertThat(read.start()).isEqualTo(at(5));
        assertThat(read.count()).isEqualTo(15);
        for (int mark = 0; mark < 15; mark++) {
            Snapshot expected = at(6 + mark);
            assertThat(read.snapshot(mark)).isEqualTo(expected);
            assertThat(read.timeMillis(mark)).isEqualTo(7006 + mark);
            assertThat(read.height(mark)).isEqualTo(expected.height());
            assertThat(read.totalBytes(mark)).isEqualTo(expected.totalBytes());
        }
    }

    @Test
    void aCopyDoesNotChangeWithTheOriginal() {
        trimPoints.add(1, at(1));
        TrimPoints copy = trimPoints.copy();
        byte[] before = trimPoints.encode();

        trimPoints.remove(trimPoints.count() - 1);
        trimPoints.add(2, at(2));
        trimPoints.trimTo(at(1));

        assertThat(copy.encode()).isEqualTo(before);
    }

    private static Snapshot at(long height) {
        var hash = new Digest(height, 2, 3, 4);
        return new Snapshot(
                new ChainHead(9, height, 100 + height, 200 + height, 1, hash), 1000 * height, hash, 6, hash);
    }
}
