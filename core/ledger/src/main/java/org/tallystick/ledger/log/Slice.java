package org.tallystick.ledger.log;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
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
 * <p>It is passed on far more often than it is looked into, and by other cores than the one that read it. So it is one array with the
 * bytes that it came as, and one object with all that is asked of it. The array is its own, so keeping a slice keeps nothing else.
 * Methods that return an object mostly make it anew. See journal/flat-batches.md.
 */
public final class Slice implements Encodable {
    /** The partition, both sessions and the first sequence number. */
    public static final int PLACE_BYTES = 28;

    private final int partition;
    private final int count;
    private final int sizeBytes;
    private final boolean isOfAGuest;
    private final long session;
    private final long previousSession;
    private final long firstSequence;

    // The publisher's expiry and the words of its row key.
    private final long expiresAtMillis;
    private final long rowName;
    private final long rowSigner;
    private final long rowEnding;
    private final long rowIdHigh;
    private final long rowIdLow;

    private final long digestA;
    private final long digestB;
    private final long digestC;
    private final long digestD;
    private final long rootA;
    private final long rootB;
    private final long rootC;
    private final long rootD;

    private final PublisherId publisher;

    /** Its byte form, at least up to the records: the publisher, the place, and the authorship. */
    private final byte[] bytes;

    private final int authorshipAt;
    private final int recordsAt;

    /** Null if it was read and holds one record, which {@link #bytes} and the root then stand for. */
    private final @Nullable Records records;

    public Slice(SliceHeader header, Authorship authorship, Records records) {
        this(header.publisher(), leadOf(header, authorship), records);
        MalformedException.require(
                header.count() == records.count() && header.recordsRoot().equals(records.root()),
                "a slice's header does not match its records");
    }

    private Slice(PublisherId publisher, byte[] lead, Records records) {
        this(publisher, lead, lead.length, records);
    }

    private Slice(PublisherId publisher, byte[] bytes, int recordsAt, Records records) {
        this.publisher = publisher;
        this.bytes = bytes;
        this.recordsAt = recordsAt;
        int placeAt = publisher.sizeBytes();
        authorshipAt = placeAt + PLACE_BYTES;
        partition = BigEndian.getInt(bytes, placeAt);
        session = BigEndian.getLong(bytes, placeAt + 4);
        previousSession = BigEndian.getLong(bytes, placeAt + 12);
        firstSequence = BigEndian.getLong(bytes, placeAt + 20);
        count = records.count();
        sizeBytes = recordsAt + records.sizeBytes();
        this.records = count == 1 && bytes.length == sizeBytes ? null : records;

        expiresAtMillis = publisher.expiresAtMillis();
        isOfAGuest = publisher.app().isGuest();
        RowKey row = publisher.rowKey();
        rowName = row.name();
        rowSigner = row.signer();
        rowEnding = row.ending();
        rowIdHigh = row.idHigh();
        rowIdLow = row.idLow();

        Digest root = records.root();
        rootA = root.a();
        rootB = root.b();
        rootC = root.c();
        rootD = root.d();

        // The same bytes as in digestOf, since a header is the publisher, the place, the count and the root.
        Sha256 sha = Sha256.local();
        ByteWriter hashed = sha.start(Sha256.Domain.SLICE);
        root.write(hashed.raw(bytes, 0, authorshipAt).u16(count));
        hashed.raw(bytes, authorshipAt, recordsAt - authorshipAt);
        Digest digest = sha.finish();
        digestA = digest.a();
        digestB = digest.b();
        digestC = digest.c();
        digestD = digest.d();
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

    public static Digest digestOf(SliceHeader header, Authorship authorship) {
        Sha256 sha = Sha256.local();
        ByteWriter hashed = sha.start(Sha256.Domain.SLICE);
        header.write(hashed);
        authorship.write(hashed);
        return sha.finish();
    }

    public SliceHeader header() {
        return new SliceHeader(publisher, partition, session, previousSession, firstSequence, count, recordsRoot());
    }

    public PublisherId publisher() {
        return publisher;
    }

    public int partition() {
        return partition;
    }

    public long session() {
        return session;
    }

    public long previousSession() {
        return previousSession;
    }

    public long firstSequence() {
        return firstSequence;
    }

    public long nextSequence() {
        return firstSequence + count;
    }

    public int count() {
        return count;
    }

    /** The seat of its publisher's app. */
    public int member() {
        return RowKey.memberIn(rowName);
    }

    public RowKey rowKey() {
        return new RowKey(rowName, rowSigner, rowEnding, rowIdHigh, rowIdLow);
    }

    /** The {@link RowKey#idHigh} of its publisher. An app can search for IDs that agree in it. */
    public long rowHash() {
        return rowIdHigh;
    }

    /** See {@link PublisherId#instance}. */
    public long instance() {
        return BigEndian.getLong(bytes, authorshipAt - PLACE_BYTES - 2 * Long.BYTES);
    }

    /** See {@link PublisherId#expiresAtMillis}. */
    public long expiresAtMillis() {
        return expiresAtMillis;
    }

    /** See {@link PublisherId#isValidAt}. */
    public boolean isValidAt(long timeMillis) {
        return isOfAGuest ? publisher.isValidAt(timeMillis) : PublisherId.isValidAt(expiresAtMillis, timeMillis);
    }

    public boolean isOfAGuest() {
        return isOfAGuest;
    }

    public Authorship authorship() {
        return Authorship.read(new ByteReader(bytes, authorshipAt, recordsAt - authorshipAt));
    }

    /** That of its {@link #authorship}, without decoding the rest. */
    public Signature issuerSignature() {
        return Signature.read(new ByteReader(bytes, recordsAt - Signature.BYTES, Signature.BYTES));
    }

    /** Whether these are the bytes of its publisher's app, and then of its {@link #issuerSignature}. */
    public boolean hasCredential(byte[] credential) {
        int appBytes = credential.length - Signature.BYTES;
        // An app's bytes state their own length, so equal prefixes are equal apps.
        return appBytes < recordsAt
                && Arrays.equals(bytes, 0, appBytes, credential, 0, appBytes)
                && Arrays.equals(
                        bytes, recordsAt - Signature.BYTES, recordsAt, credential, appBytes, credential.length);
    }

    /** Equal for slices under one credential. Anybody can make others collide, so it is only good for a cache. */
    public int credentialHashCode() {
        return BigEndian.getInt(bytes, recordsAt - Signature.BYTES);
    }

    public Records records() {
        return records != null ? records : Records.ofOne(bytes, recordsAt + Integer.BYTES, recordsRoot());
    }

    private Digest recordsRoot() {
        return new Digest(rootA, rootB, rootC, rootD);
    }

    /** Covers the header, the records and both signatures. Tags and batches both commit to it. */
    public Digest digest() {
        return new Digest(digestA, digestB, digestC, digestD);
    }

    public boolean isSameAs(Slice other) {
        return digestA == other.digestA
                && digestB == other.digestB
                && digestC == other.digestC
                && digestD == other.digestD;
    }

    /** The exact length of its byte form. */
    public int sizeBytes() {
        return sizeBytes;
    }

    /** The end of its byte form, for a store that has a shorter way to write the start and may know the credential. */
    public void writeAuthorshipAndRecords(ByteWriter out, boolean withIssuerSignature) {
        int end = withIssuerSignature ? recordsAt : recordsAt - Signature.BYTES;
        out.raw(bytes, authorshipAt, end - authorshipAt);
        writeFrom(recordsAt, out);
    }

    public static Slice read(ByteReader in) {
        int start = in.position();
        var publisher = PublisherId.read(in);
        // The place is only checked here. The constructor takes it from the bytes.
        in.u32();
        in.u64();
        in.u64();
        in.u64();
        Authorship.skip(in);
        int recordsAt = in.position() - start;
        in.skipBytes(Limits.MAX_SLICE_BODY_BYTES);
        return at(publisher, in.copyFrom(start), recordsAt);
    }

    /** @param bytes its whole byte form, which must never change, and is checked as far as the records */
    static Slice at(PublisherId publisher, byte[] bytes, int recordsAt) {
        return new Slice(publisher, bytes, recordsAt, Records.at(bytes, recordsAt + Integer.BYTES));
    }

    /** Moves past a slice without hashing it, and says whether it holds the publisher's sequence number. */
    public static boolean skipAndTest(ByteReader in, PublisherId publisher, long sequence) {
        boolean isOwn = PublisherId.read(in).sharesRowWith(publisher);
        in.skip(PLACE_BYTES - Long.BYTES);
        long firstSequence = in.u64();
        Authorship.skip(in);
        int count = Records.skip(in);
        return isOwn && firstSequence <= sequence && sequence - firstSequence < count;
    }

    @Override
    public void write(ByteWriter out) {
        writeFrom(0, out);
    }

    private void writeFrom(int from, ByteWriter out) {
        out.raw(bytes, from, bytes.length - from);
        if (bytes.length < sizeBytes) {
            records().write(out);
        }
    }
}
