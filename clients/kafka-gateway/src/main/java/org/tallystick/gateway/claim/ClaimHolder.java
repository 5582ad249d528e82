package org.tallystick.gateway.claim;

import java.security.SecureRandom;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.positions.StoredValue.Version;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.roster.Address;

/**
 * The value of a {@link ServingClaim}'s register.
 *
 * @param process drawn at random when the holder started
 * @param socket the holder's host and port. Whoever listens there now knows that the holder is dead, and need not ask
 * @param key the short hash of the holder's signing key, which the publisher IDs in its handover belong to
 * @param address where clients reach it. Null unless it is in a cluster, and so can be replaced at any moment
 */
record ClaimHolder(
        long process,
        String socket,
        long key,
        byte[] handover,
        boolean isQuestion,
        @Nullable Address address) {
    /** Stands in for a value that has expired, or that a stolen key has spoilt. */
    static final ClaimHolder UNKNOWN = new ClaimHolder(0, "an unknown address", 0, new byte[0], false, null);

    private static final SecureRandom RANDOM = new SecureRandom();

    static ClaimHolder of(Version version) {
        return of(version.value());
    }

    static ClaimHolder of(byte @Nullable [] value) {
        try {
            return value == null ? UNKNOWN : decode(value);
        } catch (MalformedException e) {
            return UNKNOWN;
        }
    }

    static ClaimHolder decode(byte[] value) {
        return ByteReader.decode(value, in -> {
            in.skip(Long.BYTES);
            long process = in.i64();
            String socket = in.string(Limits.KIB);
            byte[] handover = in.bytes(Limits.MIB);
            boolean isQuestion = in.bool();
            // A value of format level 1 ends here.
            long key = in.remaining() > 0 ? in.i64() : 0;
            Address address = in.remaining() > 0 ? Address.parse(in.string(Limits.KIB)) : null;
            return new ClaimHolder(process, socket, key, handover, isQuestion, address);
        });
    }

    ClaimHolder asQuestion() {
        return new ClaimHolder(process, socket, key, handover, true, address);
    }

    /** The random mark keeps another process's write of the same value from passing for this one. */
    byte[] encode() {
        var out = new ByteWriter()
                .i64(RANDOM.nextLong())
                .i64(process)
                .string(socket)
                .bytes(handover)
                .bool(isQuestion)
                .i64(key);
        return (address == null ? out : out.string(address.toString())).toArray();
    }
}
