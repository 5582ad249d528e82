package org.tallystick.storage.state;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.storage.device.BadSectors;
import org.tallystick.storage.device.Disk;
import org.tallystick.storage.device.ImmutableFile;
import org.tallystick.storage.journal.Checksums;

/**
 * A state file's body is pieces of whole items, and its footer has the length and checksum of each. A full group's state can be
 * larger than an array, so it is never in one.
 */
final class StatePieces {
    /** A piece ends with the item that makes it this long. */
    static final int PIECE_BYTES = 1 << 18;

    private record Piece(int length, long checksum) implements Encodable {
        static Piece of(byte[] bytes, int length) {
            return new Piece(length, Integer.toUnsignedLong(Checksums.of(bytes, 0, length)));
        }

        @Override
        public void write(ByteWriter out) {
            out.u32(length).i64(checksum);
        }
    }

    private StatePieces() {}

    /** Items in their byte form, until they are written. It keeps its arrays for the next time. */
    static final class Buffer {
        private final List<ByteWriter> pieces = new ArrayList<>(List.of(new ByteWriter()));
        private int last;

        void clear() {
            pieces.forEach(ByteWriter::clear);
            last = 0;
        }

        void add(Encodable item) {
            if (pieces.get(last).size() >= PIECE_BYTES && ++last == pieces.size()) {
                pieces.add(new ByteWriter(PIECE_BYTES + PIECE_BYTES / 4));
            }
            pieces.get(last).put(item);
        }

        long sizeBytes() {
            return pieces.stream().mapToLong(ByteWriter::size).sum();
        }
    }

    static final class Writer {
        private final ImmutableFile file;
        private final List<Piece> written = new ArrayList<>();
        private final ByteWriter pending = new ByteWriter();

        Writer(ImmutableFile file) {
            this.file = file;
        }

        void add(Encodable item) throws IOException {
            if (pending.put(item).size() >= PIECE_BYTES) {
                flush();
            }
        }

        void addList(List<? extends Encodable> items) throws IOException {
            add(out -> out.u32(items.size()));
            for (Encodable item : items) {
                add(item);
            }
        }

        void addAll(Buffer items) throws IOException {
            flush();
            for (ByteWriter piece : items.pieces) {
                write(piece);
            }
        }

        void finish() throws IOException {
            flush();
            file.appendToFooter(out -> out.list(written));
            file.finish();
        }

        private void flush() throws IOException {
            write(pending);
            pending.clear();
        }

        private void write(ByteWriter piece) throws IOException {
            if (piece.size() > 0) {
                written.add(Piece.of(piece.array(), piece.size()));
                file.append(piece);
            }
        }
    }

    /** Damage throws {@link MalformedException}. */
    static final class Reader {
        private final Disk disk;
        private final String file;
        private final List<Piece> pieces;
        private int nextPiece;
        private long position;
        private ByteReader in = new ByteReader(new byte[0]);

        Reader(Disk disk, String file) throws IOException {
            this.disk = disk;
            this.file = file;
            pieces = ByteReader.decode(
                    ImmutableFile.readFooter(disk, file),
                    footer -> footer.list(Integer.MAX_VALUE, _ -> new Piece(footer.u32(), footer.u64())));
        }

        <T> T next(Function<ByteReader, T> read) throws IOException {
            if (in.remaining() == 0) {
                readPiece();
            }
            return read.apply(in);
        }

        <T> List<T> nextList(Function<ByteReader, T> read) throws IOException {
            var items = new ArrayList<T>();
            for (int left = next(ByteReader::u32); left > 0; left--) {
                items.add(next(read));
            }
            return items;
        }

        boolean isAtEnd() {
            return in.remaining() == 0 && nextPiece == pieces.size();
        }

        /** Checks the pieces that are left, without decoding them. */
        void skipRest() throws IOException {
            while (nextPiece < pieces.size()) {
                readPiece();
            }
        }

        private void readPiece() throws IOException {
            MalformedException.require(nextPiece < pieces.size(), "the file ends too soon");
            Piece piece = pieces.get(nextPiece++);
            MalformedException.require(position + piece.length <= disk.size(file), "the file is too short");
            byte[] bytes = new byte[piece.length];
            BadSectors.read(disk::read, file, position, ByteBuffer.wrap(bytes));
            MalformedException.require(Piece.of(bytes, bytes.length).equals(piece), "the checksum is wrong");
            position += bytes.length;
            in = new ByteReader(bytes);
        }
    }
}
