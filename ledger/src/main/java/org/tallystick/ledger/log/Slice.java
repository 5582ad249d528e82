package org.tallystick.ledger.log;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.Sha256;
import org.tallystick.ledger.crypto.Signature;

/** A signed run of one publisher's records. Its header always matches its records; nothing else is checked here. */
public final class Slice implements Encodable {
    private final SliceHeader header;
    private final Authorship authorship;
    private final Records records;
    private final Digest digest;

    public Slice(SliceHeader header, Authorship authorship, Records records) {
        MalformedException.require(
                header.count() == records.count() && header.recordsRoot().equals(records.root()),
                "a slice's header does not match its records");
        this.header = header;
        this.authorship = authorship;
        this.records = records;
        this.digest = digestOf(header, authorship);
    }

    public static Digest digestOf(SliceHeader header, Authorship authorship) {
        return Sha256.hash(Sha256.Domain.SLICE, out -> out.put(header).put(authorship));
    }

    public SliceHeader header() {
        return header;
    }

    public Authorship authorship() {
        return authorship;
    }

    public Records records() {
        return records;
    }

    /** Covers the header, the records and the signature. Tags and batches both commit to it. */
    public Digest digest() {
        return digest;
    }

    /** The exact length of its byte form. */
    public int sizeBytes() {
        return header.publisher().sizeBytes()
                + 20
                + authorship.path().sizeBytes()
                + Signature.BYTES
                + records.sizeBytes();
    }

    public static Slice read(ByteReader in) {
        var publisher = PublisherId.read(in);
        int partition = in.u32();
        long session = in.u64();
        long firstSequence = in.u64();
        var authorship = Authorship.read(in);
        var records = Records.read(in);
        return new Slice(
                new SliceHeader(publisher, partition, session, firstSequence, records.count(), records.root()),
                authorship,
                records);
    }

    @Override
    public void write(ByteWriter out) {
        out.put(header.publisher())
                .u32(header.partition())
                .i64(header.session())
                .i64(header.firstSequence());
        out.put(authorship).put(records);
    }
}
