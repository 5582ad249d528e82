package org.tallystick.storage.journal;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.roster.GroupTree;
import org.tallystick.storage.device.BadSectors;
import org.tallystick.storage.device.Disk;

/**
 * Finds the batches and the proofs in a journal segment, a history file or a state file, whatever else of it is damaged. It tries every
 * byte for the start of one, so it may also find what a message only contains. Nothing counts until a quorum's signatures vouch for it.
 */
public final class Sieve {
    private static final Pattern SEGMENT = Pattern.compile("(.*)journal-([0-9]{10})");
    private static final int WINDOW_BYTES = 32 * Limits.MIB;
    private static final int OVERLAP_BYTES = 2 * Limits.MAX_BATCH_BYTES;

    /** No log is this long. It only saves time. */
    private static final long MAX_HEIGHT = 1L << 40;

    // Where the height and a hash lie in the byte forms of a batch and of a proof.
    private static final int BATCH_HEIGHT_AT = 10;
    private static final int BATCH_HASH_AT = 48;
    private static final int PROOF_HEIGHT_AT = 13;
    private static final int PROOF_HASH_AT = 21;

    public record Place(String file, long position, int length, boolean isPacked) {}

    /** @param proof may throw {@link MalformedException} */
    public record Claim(Phase phase, Leaf leaf, Supplier<QuorumProof> proof) {}

    public interface Finds {
        void onBatch(Batch batch, Place place);

        void onClaim(Claim claim);
    }

    private final Disk disk;
    private final AppNumbers apps;
    private final int group;
    private final LooseBatches loose;

    public Sieve(Disk disk, FolderStamp stamp, AppNumbers apps) {
        group = stamp.group();
        this.disk = disk;
        this.apps = apps;
        loose = new LooseBatches(stamp.exchange(), apps);
    }

    public void learn(AppNumbers.App app) {
        loose.learn(app);
    }

    /** Earlier files must come first, since a journal spells an app out only until that has its number. */
    public void search(String file, Finds finds) throws IOException {
        long size = disk.size(file);
        for (long from = 0; from < size; ) {
            byte[] bytes =
                    BadSectors.readAround(disk, file, from, (int) Math.min(size - from, WINDOW_BYTES + OVERLAP_BYTES));
            var window = new Window(file, from, bytes, finds);
            int at = 0;
            while (at < Math.min(bytes.length, WINDOW_BYTES)) {
                int length = window.batchAt(at, true);
                length = length > 0 ? length : window.batchAt(at, false);
                at += Math.max(1, length > 0 ? length : window.proofsAt(at));
            }
            from += at;
        }
    }

    /** Throws {@link MalformedException} if it has rotted since. */
    public Batch read(Place place) throws IOException {
        byte[] bytes = BadSectors.readAround(disk, place.file, place.position, place.length);
        return read(bytes, new ByteReader(bytes), place.isPacked);
    }

    private Batch read(byte[] bytes, ByteReader in, boolean isPacked) {
        if (isPacked) {
            in.skip(1);
            BatchHeader header = PackedBatch.readHeader(in);
            // Chance bytes must not cost a signature for each known app.
            MalformedException.require(
                    header.group() == (header.partition() == BatchHeader.GOVERNANCE_PARTITION ? GroupTree.ROOT : group)
                            && header.height() > 0
                            && header.recordCount() >= header.sliceCount(),
                    "no batch lies there");
            return loose.read(header, bytes, in);
        }
        Batch batch = Batch.read(in);
        batch.slices().forEach(slice -> learn(AppNumbers.App.of(slice)));
        return batch;
    }

    /** Its methods return how much can be passed over, which is 0 unless they have found something. */
    private final class Window {
        private final String file;
        private final long from;
        private final byte[] bytes;
        private final ByteBuffer numbers;
        private final Finds finds;
        private final @Nullable RecordReader records;
        private final long origin;

        Window(String file, long from, byte[] bytes, Finds finds) {
            this.file = file;
            this.from = from;
            this.bytes = bytes;
            this.finds = finds;
            numbers = ByteBuffer.wrap(bytes);
            Matcher segment = SEGMENT.matcher(file);
            records = segment.matches() ? new RecordReader(disk, apps, segment.group(1)) : null;
            origin = records == null ? 0 : Segments.position(Integer.parseInt(segment.group(2)), 0) + from;
        }

        int batchAt(int at, boolean isPacked) {
            if (isPacked ? bytes[at] != RecordType.HELD : !mayName(at + BATCH_HEIGHT_AT, at + BATCH_HASH_AT)) {
                return 0;
            }
            try {
                ByteReader in = LooseBatches.readerAt(bytes, at);
                Batch batch = read(bytes, in, isPacked);
                finds.onBatch(batch, new Place(file, from + at, in.position() - at, isPacked));
                return in.position() - at;
            } catch (MalformedException none) {
                return 0;
            }
        }

        int proofsAt(int at) throws IOException {
            try {
                if (records != null && (bytes[at] == RecordType.PROVEN || bytes[at] == RecordType.PROVEN_WITH_LEAVES)) {
                    FrameEntry.Proofs proofs = records.readProofs(bytes, origin, at);
                    proofs.indexes().stream()
                            .forEach(i -> finds.onClaim(new Claim(
                                    proofs.phase(),
                                    proofs.leaves().leaf(i),
                                    () -> proofs.byIndex().apply(i))));
                    return proofs.record().length();
                }
            } catch (MalformedException none) {
                // The same byte can begin a single proof.
            }
            try {
                if (bytes[at] >= 0
                        && bytes[at] <= Phase.ATTEST.ordinal()
                        && mayName(at + PROOF_HEIGHT_AT, at + PROOF_HASH_AT)) {
                    QuorumProof proof = QuorumProof.read(LooseBatches.readerAt(bytes, at));
                    if (!proof.votes().isEmpty()) {
                        finds.onClaim(new Claim(proof.phase(), proof.leaf(), () -> proof));
                    }
                }
            } catch (MalformedException none) {
                // No checksum shows a single proof to be one, so the search goes on at the next byte in any case.
            }
            return 0;
        }

        private boolean mayName(int heightAt, int hashAt) {
            return hashAt + Digest.BYTES <= bytes.length
                    && numbers.getLong(heightAt) > 0
                    && numbers.getLong(heightAt) < MAX_HEIGHT
                    && numbers.getLong(hashAt) != 0;
        }
    }
}
