package org.tallystick.fuzz;

import java.util.Arrays;
import java.util.Optional;
import java.util.function.Function;
import org.tallystick.fuzz.subject.Subject;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;

/** The two rules for every decoder: it fails only as malformed, and what it accepts has no other byte form. */
final class Decoding {
    private Decoding() {}

    static <T extends Encodable> Optional<T> strictly(byte[] bytes, Function<ByteReader, T> read) {
        try {
            T value = ByteReader.decode(bytes, read);
            Subject.require(Arrays.equals(value.encode(), bytes), "two byte strings decode to one value");
            return Optional.of(value);
        } catch (MalformedException e) {
            return Optional.empty();
        }
    }
}
