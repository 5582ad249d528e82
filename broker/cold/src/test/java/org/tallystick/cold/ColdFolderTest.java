package org.tallystick.cold;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.Verifier;

class ColdFolderTest extends ColdHistoryContract {
    @Override
    ObjectStore emptyStore(Path scratch) throws IOException {
        return new FolderObjects(Files.createDirectory(scratch.resolve("cold")));
    }

    @Test
    void aFolderThatIsNotThereIsNoEmptyStore(@TempDir Path scratch) {
        var unmounted = new FolderObjects(scratch.resolve("missing"));

        assertThatThrownBy(() -> unmounted.put("a/b", new byte[1])).hasMessageContaining("mounted");
        assertThatThrownBy(() -> unmounted.list("a/", "a/", 1)).hasMessageContaining("mounted");
    }

    @Test
    void aKilobyteOfPayloadTakesLittleMore() throws IOException {
        log.publish(4000, 1024);

        var _ = new SegmentUploader(log.store, new ColdLog(objects, log, 0), ColdSegment.USUAL_BYTES)
                .step(log.genesis, Long.MAX_VALUE);

        String key = objects.list(SegmentName.folderOf(CertifiedLog.PARTITION), "", 1)
                .getFirst();
        double ratio = objects.get(key, ColdSegment.MAX_BYTES).orElseThrow().length / (4000 * 1024.0);
        assertThat(ratio).isBetween(1.0, 1.10);
    }

    /** A bit in the parent's time or governance height shifts every batch's, so even those are covered. */
    @Test
    void noFlippedBitPassesForOtherBatches() {
        log.publish(4, 5);
        log.checkpoint(Retention.DEFAULT);
        CertifiedRange range =
                log.store.read(CertifiedLog.PARTITION, 0, Limits.MIB).orElseThrow();
        byte[] bytes = new ColdSegment(log.genesis, List.of(range)).encode();
        Verifier verifier = log.verifier();

        for (int bit = 0; bit < bytes.length * Byte.SIZE; bit++) {
            byte[] flipped = bytes.clone();
            flipped[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);

            assertThat(catchThrowable(() -> ColdSegment.decode(flipped).verify(verifier, RecoveryBases.NONE)))
                    .as("bit %d", bit)
                    .isInstanceOfAny(MalformedException.class, InvalidProofException.class);
        }
    }

    @Test
    void aBranchThatARecoveryGaveUpIsRefusedThoughItWasReadBefore() throws IOException {
        log.publish(100, 10);
        var cold = new ColdLog(objects, log, Limits.MIB);
        var _ = new SegmentUploader(log.store, cold, 1).step(log.genesis, 0);
        assertThat(cold.read(CertifiedLog.PARTITION, 0).batches()).hasSize(100);

        log.recovery = new RecoveryBases(1, List.of(RecoveryBases.Base.of(Leaf.of(0, log.batches.get(49)))));

        assertThatThrownBy(() -> cold.read(CertifiedLog.PARTITION, 0)).hasMessageContaining("gave up");
    }
}
