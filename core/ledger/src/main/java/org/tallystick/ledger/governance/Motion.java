package org.tallystick.ledger.governance;

import java.util.List;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.Sha256;

/**
 * Changes that take effect together or not at all. The command line calls it a proposal; in the code that word means a
 * leader's bundle.
 *
 * @param nonce tells it from an earlier one with the same words, since a motion is considered only once
 * @param expiresAtMillis by the times of the governance log's batches
 */
public record Motion(int proposer, long nonce, long expiresAtMillis, String reason, List<Change> changes)
        implements Encodable {
    public static final int MAX_CHANGES = 32;
    public static final int MAX_REASON_LENGTH = 500;

    public Motion {
        changes = List.copyOf(changes);
        MalformedException.require(
                !changes.isEmpty() && changes.size() <= MAX_CHANGES, "a proposal needs 1 to 32 changes");
        MalformedException.require(
                changes.stream().map(Change::subject).distinct().count() == changes.size(),
                "a proposal may change each thing only once");
        MalformedException.require(
                changes.size() == 1 || changes.stream().noneMatch(ChangeSeat.class::isInstance),
                "a change of the roster needs a proposal to itself");
        // A rival wrote it, and it is shown next to the difference that it could otherwise paint over.
        MalformedException.require(
                reason.length() <= MAX_REASON_LENGTH && reason.chars().allMatch(Motion::isPrintable),
                "a reason must be one line of at most 500 printable characters");
    }

    private static boolean isPrintable(int character) {
        // By ranges, because every replayer must agree, and Unicode's tables differ between Java versions.
        return (character >= 0x20 && character < 0x7f)
                || (character >= 0xa0 && character < 0x2000 && character != 0x61c)
                || (character >= 0x2070 && character < 0xd800);
    }

    /** What votes name. */
    public Digest digest() {
        return Sha256.hash(Sha256.Domain.MOTION, this);
    }

    public static Motion read(ByteReader in) {
        return new Motion(
                in.u8(), in.i64(), in.u64(), in.string(3 * MAX_REASON_LENGTH), in.list(MAX_CHANGES, Change::read));
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(proposer).i64(nonce).i64(expiresAtMillis).string(reason).list(changes);
    }
}
