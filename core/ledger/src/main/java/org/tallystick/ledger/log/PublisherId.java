package org.tallystick.ledger.log;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.AgreementKey;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.PublicKeys;
import org.tallystick.ledger.crypto.Sha256;
import org.tallystick.ledger.crypto.VerifyingKey;
import org.tallystick.ledger.roster.AppId;

/**
 * The owner of one run of sequence numbers in each partition. An app tells its own publishers apart by instance and expiry.
 *
 * <p>An <b>expiring</b> ID has an instance drawn at random, and no batch whose time has reached its expiry may hold a slice of
 * it. The expiry is part of the ID, so it is signed with every slice, and another expiry makes another ID. A <b>named</b> ID has
 * none: the app chooses its instance, and uses it again after a restart.
 *
 * <p>A <b>renewable</b> ID is an expiring one whose instance is {@link #INSTANCES} or more. Those that differ only in their expiry share one
 * row in each partition. A later one takes it over with its first slice, and the earlier ones are refused from then on.
 *
 * <p>An <b>app-wide</b> ID is a named one whose numbers belong to the app's name: all the keys that its member has issued under that
 * name share them. So what an app keeps under it outlives a change of its keys. Each slice still names, and is signed by, one key.
 *
 * <p>Every slice carries one and is looked up by it several times, so reading the same bytes again usually gives the same
 * object, whose hash is known.
 */
public final class PublisherId implements Encodable, Comparable<PublisherId> {
    /** The expiry of a named ID. */
    public static final long NO_EXPIRY = 0;

    /** The expiry of an app-wide ID. As a time it lies before every batch, so level 1 never logged one. */
    public static final long APP_WIDE = 1;

    /** Instances are below this, but for those of renewable IDs. */
    public static final long INSTANCES = 1L << 62;

    /** Shared without locks: entries are immutable, and a lost one is only made again. */
    private static final @Nullable PublisherId[] RECENT = new PublisherId[1 << 16];

    private static final long MIXER = 0x9e3779b97f4a7c15L;

    private static final PublicKeys NO_KEYS = new PublicKeys(
            new VerifyingKey(new byte[VerifyingKey.BYTES]), new AgreementKey(new byte[AgreementKey.BYTES]));

    /** Stands for the signer in the row of an app-wide ID. */
    public static final long APP_WIDE_SIGNER = RowKey.signerOf(NO_KEYS.signing());

    private final AppId app;
    private final long instance;
    private final long expiresAtMillis;
    private final byte[] encoded;
    private final long fingerprint;
    private final RowKey rowKey;
    private final PublisherId rowOwner;
    private final long signer;

    /** A named ID. */
    public PublisherId(AppId app, long instance) {
        this(app, instance, NO_EXPIRY);
    }

    public PublisherId(AppId app, long instance, long expiresAtMillis) {
        MalformedException.require(
                instance >= 0 && expiresAtMillis >= 0 && expiresAtMillis < 1L << 62,
                "a publisher's instance or expiry is out of range");
        this.app = app;
        this.instance = instance;
        this.expiresAtMillis = expiresAtMillis;
        MalformedException.require(!(isNamed() && isRenewable()), "a named ID's instance is out of range");
        encoded = new ByteWriter(app.sizeBytes() + 2 * Long.BYTES)
                .put(app)
                .i64(instance)
                .i64(expiresAtMillis)
                .array();
        Digest hash = Sha256.hash(Sha256.Domain.TREE_LEAF, encoded, 0, encoded.length);
        fingerprint = hash.a();
        signer = RowKey.signerOf(app.keys().signing());
        if (expiresAtMillis == APP_WIDE && !app.keys().equals(NO_KEYS)) {
            rowOwner = new PublisherId(new AppId(app.member(), app.name(), NO_KEYS), instance, APP_WIDE);
        } else if (app.isRenewal()) {
            rowOwner = new PublisherId(app.first(), instance, expiresAtMillis);
        } else {
            rowOwner = this;
        }
        rowKey = rowOwner.equals(this) ? ownRowKey(hash) : rowOwner.rowKey;
    }

    private RowKey ownRowKey(Digest hash) {
        long name = RowKey.nameOf(app.member(), app.name());
        if (isRenewable()) {
            Digest butForExpiry = Sha256.hash(Sha256.Domain.TREE_LEAF, encoded, 0, encoded.length - Long.BYTES);
            return RowKey.ofRenewable(name, signer, butForExpiry, expiresAtMillis);
        }
        return new RowKey(name, signer, isNamed() ? ~instance : expiresAtMillis, hash.a(), hash.b());
    }

    public AppId app() {
        return app;
    }

    public long instance() {
        return instance;
    }

    /** {@link #NO_EXPIRY} or {@link #APP_WIDE} for a named ID. */
    public long expiresAtMillis() {
        return expiresAtMillis;
    }

    public boolean isNamed() {
        return expiresAtMillis <= APP_WIDE;
    }

    public boolean isAppWide() {
        return expiresAtMillis == APP_WIDE;
    }

    /** Equal for just those IDs that share their sequence numbers. It is the ID itself, an app-wide one without its keys, or that of a renewed guest's first credential. */
    public PublisherId rowOwner() {
        return rowOwner;
    }

    public boolean sharesRowWith(PublisherId other) {
        return rowOwner.equals(other.rowOwner);
    }

    public boolean isRenewable() {
        return instance >= INSTANCES;
    }

    public boolean isExpiredAt(long timeMillis) {
        return !isNamed() && timeMillis >= expiresAtMillis;
    }

    /**
     * Whether a batch with this time may hold a slice of it, as neither it nor its app has expired. It may expire however far ahead: a slice that was
     * signed by a wrong clock cannot be cancelled, and all of its publisher's later ones would wait behind it (P8).
     */
    public boolean isValidAt(long timeMillis) {
        return isValidAt(expiresAtMillis, timeMillis) && !app.hasExpiredBy(timeMillis);
    }

    static boolean isValidAt(long expiresAtMillis, long timeMillis) {
        return expiresAtMillis <= APP_WIDE || timeMillis < expiresAtMillis;
    }

    public RowKey rowKey() {
        return rowKey;
    }

    /** As in a {@link RowKey}, but of the key that signs, also where the row is that of all the app's keys. */
    public long signer() {
        return signer;
    }

    public boolean hasAppOf(PublisherId other) {
        return equals(other) || Arrays.equals(encoded, 0, appBytes(), other.encoded, 0, other.appBytes());
    }

    /** Writes the first part of its byte form. */
    public void writeApp(ByteWriter out) {
        out.raw(encoded, 0, appBytes());
    }

    private int appBytes() {
        return encoded.length - 2 * Long.BYTES;
    }

    public int sizeBytes() {
        return encoded.length;
    }

    public static PublisherId read(ByteReader in) {
        // The end of a key and the instance come just before the expiry, which is last.
        int length = AppId.peekSizeBytes(in) + 2 * Long.BYTES;
        long mixed = in.peekI64(length - 3 * Long.BYTES) + in.peekI64(length - 2 * Long.BYTES);
        int slot = (int) ((mixed * MIXER) >>> 48);
        // Two places for each, or a few busy publishers would keep pushing each other out.
        for (int other = 0; other < 2; other++) {
            PublisherId recent = RECENT[slot ^ other];
            if (recent != null && in.skipIfNext(recent.encoded)) {
                return recent;
            }
        }
        var read = new PublisherId(AppId.read(in), in.i64(), in.u64());
        RECENT[RECENT[slot] == null || RECENT[slot ^ 1] != null ? slot : slot ^ 1] = read;
        return read;
    }

    @Override
    public void write(ByteWriter out) {
        out.raw(encoded);
    }

    @Override
    public byte[] encode() {
        return encoded.clone();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return this == other
                || (other instanceof PublisherId that
                        && fingerprint == that.fingerprint
                        && Arrays.equals(encoded, that.encoded));
    }

    @Override
    public int hashCode() {
        return (int) fingerprint;
    }

    /** An app can search for IDs with one hash code. See {@link Digest#compareTo}. */
    @Override
    public int compareTo(PublisherId other) {
        return Arrays.compare(encoded, other.encoded);
    }

    @Override
    public String toString() {
        return app.name() + "#" + instance + " of member " + app.member();
    }
}
