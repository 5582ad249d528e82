package org.tallystick.ledger.log;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.AgreementKey;
import org.tallystick.ledger.crypto.Sha256;
import org.tallystick.ledger.crypto.VerifyingKey;
import org.tallystick.ledger.roster.AppId;

/**
 * The owner of one run of sequence numbers in each partition. An app tells its own publishers apart by instance.
 *
 * <p>Every slice carries one and is looked up by it several times, so reading the same bytes again usually gives the same
 * object, whose hash is known.
 */
public final class PublisherId implements Encodable {
    /** Shared without locks: entries are immutable, and a lost one is only made again. */
    private static final @Nullable PublisherId[] RECENT = new PublisherId[1 << 16];

    private static final long MIXER = 0x9e3779b97f4a7c15L;
    private static final int BYTES_BESIDE_NAME = 3 + VerifyingKey.BYTES + AgreementKey.BYTES + 4;

    private final AppId app;
    private final int instance;
    private final byte[] encoded;
    private final long fingerprint;

    public PublisherId(AppId app, int instance) {
        this.app = app;
        this.instance = instance;
        encoded = new ByteWriter(app.sizeBytes() + 4).put(app).u32(instance).array();
        fingerprint =
                Sha256.hash(Sha256.Domain.TREE_LEAF, encoded, 0, encoded.length).a();
    }

    public AppId app() {
        return app;
    }

    public int instance() {
        return instance;
    }

    /** For hash tables. It is costly to make two publishers share one, but not impossible. */
    public long fingerprint() {
        return fingerprint;
    }

    public int sizeBytes() {
        return encoded.length;
    }

    public static PublisherId read(ByteReader in) {
        // The last eight bytes are the end of a key, and the instance.
        int length = BYTES_BESIDE_NAME + in.peekU16(1);
        int slot = (int) ((in.peekI64(length - Long.BYTES) * MIXER) >>> 48);
        // Two places for each, or a few busy publishers would keep pushing each other out.
        for (int other = 0; other < 2; other++) {
            PublisherId recent = RECENT[slot ^ other];
            if (recent != null && in.skipIfNext(recent.encoded)) {
                return recent;
            }
        }
        var read = new PublisherId(AppId.read(in), in.u32());
        RECENT[RECENT[slot] == null || RECENT[slot ^ 1] != null ? slot : slot ^ 1] = read;
        return read;
    }

    @Override
    public void write(ByteWriter out) {
        out.raw(encoded);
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

    @Override
    public String toString() {
        return app.name() + "#" + instance + " of member " + app.member();
    }
}
