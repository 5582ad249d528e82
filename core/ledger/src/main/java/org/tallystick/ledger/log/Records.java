package org.tallystick.ledger.log;

import static org.tallystick.ledger.codec.MalformedException.require;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.BigEndian;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.MerkleTree;
import org.tallystick.ledger.crypto.Sha256;

/** The records of one slice, kept as they travel, with their hashes. To a broker a record is only bytes. */
public final class Records implements Encodable {
    /** About what a hash takes on the heap. */
    private static final int KEPT_HASH_BYTES = 48;

    private final byte[] body;
    private final int count;
    private final int sizeBytes;
    /** Null for one record, and where they would outweigh the records. Every allowance counts bytes as sent, so empty records must not swell. */
    private final @Nullable List<Digest> hashes;

    private final Digest root;

    private Records(byte[] body) {
        require(body.length > 0 && body.length <= Limits.MAX_SLICE_BODY_BYTES, "a slice is empty or too large");
        this.body = body;
        sizeBytes = 4 + body.length;
        if (body.length >= 4 && BigEndian.getInt(body, 0) == body.length - 4) {
            count = 1;
            hashes = null;
            root = Sha256.hash(Sha256.Domain.TREE_LEAF, body, 4, body.length - 4);
        } else {
            List<Digest> all = hashEach(body);
            count = all.size();
            hashes = count * KEPT_HASH_BYTES <= body.length ? all : null;
            root = MerkleTree.rootOf(all);
        }
    }

    private static List<Digest> hashEach(byte[] body) {
        var hashes = new ArrayList<Digest>(1);
        var in = new ByteReader(body);
        while (in.remaining() > 0) {
            require(hashes.size() < Limits.MAX_SLICE_RECORDS, "a slice has too many records");
            int length = in.u32();
            in.skip(length);
            hashes.add(Sha256.hash(Sha256.Domain.TREE_LEAF, body, in.position() - length, length));
        }
        return hashes;
    }

    public static Records of(List<byte[]> records) {
        int bytes = 0;
        for (byte[] record : records) {
            bytes += 4 + record.length;
        }
        var out = new ByteWriter(bytes);
        for (byte[] record : records) {
            out.bytes(record);
        }
        return new Records(out.array());
    }

    public static Digest hashOf(byte[] record) {
        return Sha256.hash(Sha256.Domain.TREE_LEAF, record, 0, record.length);
    }

    public int count() {
        return count;
    }

    public List<Digest> hashes() {
        return count == 1 ? List.of(root) : Collections.unmodifiableList(hashes != null ? hashes : hashEach(body));
    }

    public Digest root() {
        return root;
    }

    /** A copy of each record. */
    public List<byte[]> toList() {
        return new ByteReader(body).repeat(count(), in -> in.bytes(Limits.MAX_RECORD_BYTES));
    }

    /** Each record without a copy. Do not write to them: a {@link ByteReader} would have to copy a read-only buffer. */
    public List<ByteBuffer> views() {
        if (count() == 1) {
            // The usual case needs no length, which spares a reader on another core a cache miss.
            return List.of(view(4, body.length - 4));
        }
        var views = new ArrayList<ByteBuffer>(count());
        for (var in = new ByteReader(body); in.remaining() > 0; ) {
            int length = in.u32();
            views.add(view(in.position(), length));
            in.skip(length);
        }
        return views;
    }

    private ByteBuffer view(int from, int length) {
        return ByteBuffer.wrap(body, from, length);
    }

    public int sizeBytes() {
        return sizeBytes;
    }

    public static Records read(ByteReader in) {
        return new Records(in.bytes(Limits.MAX_SLICE_BODY_BYTES));
    }

    /** Returns how many there were. */
    static int skip(ByteReader in) {
        int count = 0;
        for (long end = (long) in.u32() + in.position(); in.position() < end; count++) {
            in.skip(in.u32());
        }
        return count;
    }

    @Override
    public void write(ByteWriter out) {
        out.bytes(body);
    }
}
