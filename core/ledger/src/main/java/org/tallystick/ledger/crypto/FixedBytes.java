package org.tallystick.ledger.crypto;

import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;

/** An immutable byte string whose length its type fixes: a public key or a signature. */
public abstract class FixedBytes implements Encodable {
    final byte[] bytes;

    FixedBytes(byte[] bytes, int length) {
        MalformedException.require(bytes.length == length, "a key or signature has the wrong length");
        this.bytes = bytes.clone();
    }

    FixedBytes(ByteReader in, int length) {
        bytes = in.raw(length);
    }

    @Override
    public final void write(ByteWriter out) {
        out.raw(bytes);
    }

    @Override
    public final boolean equals(@Nullable Object other) {
        return other instanceof FixedBytes that && getClass() == that.getClass() && Arrays.equals(bytes, that.bytes);
    }

    @Override
    public final int hashCode() {
        return Arrays.hashCode(bytes);
    }

    @Override
    public final String toString() {
        return HexFormat.of().formatHex(bytes);
    }
}
