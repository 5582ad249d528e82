package org.tallystick.checker.receipt;

import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;

/** Builds the byte strings that are hashed and signed. */
final class WireOutput {
    private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();

    /** The start of every signed string. */
    static WireOutput signedFor(String purpose, byte[] exchange) {
        return new WireOutput().text("tallystick/1/ed25519/" + purpose).raw(exchange);
    }

    /** H(domain, parts). */
    static byte[] hash(int domain, byte[]... parts) {
        try {
            var sha256 = MessageDigest.getInstance("SHA-256");
            sha256.update((byte) domain);
            Arrays.stream(parts).forEach(sha256::update);
            return sha256.digest();
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("Every JDK has SHA-256", e);
        }
    }

    WireOutput raw(byte[] value) {
        bytes.writeBytes(value);
        return this;
    }

    WireOutput u8(int value) {
        bytes.write(value);
        return this;
    }

    WireOutput u16(int value) {
        return u8(value >>> 8).u8(value);
    }

    WireOutput u32(int value) {
        return u16(value >>> 16).u16(value);
    }

    WireOutput text(String value) {
        byte[] utf8 = value.getBytes(StandardCharsets.UTF_8);
        return u16(utf8.length).raw(utf8);
    }

    byte[] bytes() {
        return bytes.toByteArray();
    }
}
