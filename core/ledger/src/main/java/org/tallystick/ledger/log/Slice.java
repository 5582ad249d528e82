package org.tallystick.ledger.log;

import java.util.Arrays;
import org.tallystick.ledger.codec.BigEndian;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.Sha256;
import org.tallystick.ledger.crypto.Signature;

/**
 * A signed run of one publisher's records. Its header always matches its records; nothing else is checked here.
 *
 * <p>It is passed on far more often than it is looked into, so it keeps the bytes that it came as.
 */
public final class Slice implements Encodable {
    /** The partition, both sessions and the first sequence number. */
    private static final int PLACE_BYTES = 28;

    private final SliceHeader header;

    /** Its byte form up to the records: the publisher, the place, and the authorship. */
    private final byte[] lead;

    private final Records records;
    private final Digest digest;
    private final int sizeBytes;

    public Slice(SliceHeader header, Authorship authorship, Records records) {
        this(header, leadOf(header, authorship), records);
        MalformedException.require(
                header.count() == records.count() && header.recordsRoot().equals(records.root()),
                "a slice's header does not match its records");
    }

    private Slice(SliceHeader header, byte[] lead, Records records) {
        this.header = header;
        this.lead = lead;
        this.records = records;
        sizeBytes = lead.length + records.sizeBytes();
        int split = authorshipAt();
        digest = digestOf(header, out -> out.raw(lead, split, lead.length - split));
    }

    private static byte[] leadOf(SliceHeader header, Authorship authorship) {
        return new ByteWriter(header.publisher().sizeBytes()
                        + PLACE_BYTES
                        + authorship.path().sizeBytes()
                        + 2 * Signature.BYTES)
                .put(header.publisher())
                .u32(header.partition())
                .i64(header.session())
                .i64(header.previousSession())
                .i64(header.firstSequence())
                .put(authorship)
                .array();
    }

    /** @param authorship an {@link Authorship}, or its bytes */
    public static Digest digestOf(SliceHeader header, Encodable authorship) {
        return Sha256.hash(Sha256.Domain.SLICE, out -> out.put(header).put(authorship));
    }

    public SliceHeader header() {
        return header;
    }

    /** Decoded at each call. */
    public Authorship authorship() {
        return Authorship.read(new ByteReader(lead, authorshipAt(), lead.length - authorshipAt()));
    }

    /** That of its {@link #authorship}, without decoding the rest. */
    public Signature issuerSignature() {
        return Signature.read(new ByteReader(lead, lead.length - Signature.BYTES, Signature.BYTES));
    }

    /** Whether these are the bytes of its publisher's app, and then of its {@link #issuerSignature}. */
    public boolean hasCredential(byte[] credential) {
        int appBytes = credential.length - Signature.BYTES;
        // An app's bytes state their own length, so equal prefixes are equal apps.
        return appBytes < lead.length
                && Arrays.equals(lead, 0, appBytes, credential, 0, appBytes)
                && Arrays.equals(
                        lead, lead.length - Signature.BYTES, lead.length, credential, appBytes, credential.length);
    }

    /** Equal for slices under one credential. Anybody can make others collide, so it is only good for a cache. */
    public int credentialHashCode() {
        return Long.hashCode(header.publisher().signer()) ^ BigEndian.getInt(lead, lead.length - Signature.BYTES);
    }

    private int authorshipAt() {
        return header.publisher().sizeBytes() + PLACE_BYTES;
    }

    public Records records() {
        return records;
    }

    /** Covers the header, the records and both signatures. Tags and batches both commit to it. */
    public Digest digest() {
        return digest;
    }

    /** The exact length of its byte form. */
    public int sizeBytes() {
        return sizeBytes;
    }

    /** The end of its byte form, for a store that has a shorter way to write the start and may know the credential. */
    public void writeAuthorshipAndRecords(ByteWriter out, boolean withIssuerSignature) {
        int end = withIssuerSignature ? lead.length : lead.length - Signature.BYTES;
        out.raw(lead, authorshipAt(), end - authorshipAt()).put(records);
    }

    public static Slice read(ByteReader in) {
        int start = in.position();
        var publisher = PublisherId.read(in);
        int partition = in.u32();
        long session = in.u64();
        long previousSession = in.u64();
        long firstSequence = in.u64();
        Authorship.skip(in);
        byte[] lead = in.copyFrom(start);
        var records = Records.read(in);
        return new Slice(
                new SliceHeader(
                        publisher, partition, session, previousSession, firstSequence, records.count(), records.root()),
                lead,
                records);
    }

    /** Moves past a slice without hashing it, and says whether it holds the publisher's sequence number. */
    public static boolean skipAndTest(ByteReader in, PublisherId publisher, long sequence) {
        boolean isOwn = PublisherId.read(in).equals(publisher);
        in.skip(PLACE_BYTES - Long.BYTES);
        long firstSequence = in.u64();
        Authorship.skip(in);
        int count = Records.skip(in);
        return isOwn && firstSequence <= sequence && sequence - firstSequence < count;
    }

    @Override
    public void write(ByteWriter out) {
        out.raw(lead);
        records.write(out);
    }
}
