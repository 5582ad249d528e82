package org.tallystick.client.offline;

import static org.tallystick.ledger.codec.MalformedException.require;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;

/** Finds the ranges in an export without reading it all. It checks nothing, so whoever gets them must. A damaged file is malformed. */
public final class ExportParts {
    /** More than a range's count and its first header take. */
    private static final int START_BYTES = 512;

    /** Where one range lies. */
    public record Part(int partition, long firstHeight, long lastHeight, long position, int length) {}

    private ExportParts() {}

    /** In their order, and no more than {@code limit}. */
    public static List<Part> of(Path export, int limit) throws IOException {
        try (var file = new RandomAccessFile(export.toFile(), "r")) {
            var parts = new ArrayList<Part>();
            long position = ExportWriter.FIRST_LINE.length();
            position += Integer.BYTES + lengthAt(file, position);
            for (int length; parts.size() < limit && (length = lengthAt(file, position)) > 0; position += length) {
                position += Integer.BYTES;
                var start = new ByteReader(bytesAt(file, position, Math.min(length, START_BYTES)));
                int batches = start.u32();
                BatchHeader first = BatchHeader.read(start);
                parts.add(new Part(first.partition(), first.height(), first.height() + batches - 1, position, length));
            }
            return parts;
        }
    }

    /** How many exports belong beside this proof of a period. */
    public static long exportsNamedBy(Path periodProof) throws IOException {
        try {
            return PeriodProof.decode(Files.readAllBytes(periodProof)).stretches().stream()
                    .filter(stretch -> stretch.count() > 0)
                    .count();
        } catch (InvalidProofException | RuntimeException damaged) {
            // Nothing has verified that its fields fit together.
            throw new MalformedException("it is no whole proof of a period");
        }
    }

    public static CertifiedRange read(Path export, Part part) throws IOException {
        try (var file = new RandomAccessFile(export.toFile(), "r")) {
            return ByteReader.decode(bytesAt(file, part.position, part.length), CertifiedRange::read);
        }
    }

    private static int lengthAt(RandomAccessFile file, long position) throws IOException {
        int length = ByteReader.decode(bytesAt(file, position, Integer.BYTES), ByteReader::u32);
        require(length <= ProofFiles.MAX_BYTES, "a part is too long");
        return length;
    }

    private static byte[] bytesAt(RandomAccessFile file, long position, int length) throws IOException {
        require(position + length <= file.length(), "the file ends too early");
        byte[] bytes = new byte[length];
        file.seek(position);
        file.readFully(bytes);
        return bytes;
    }
}
