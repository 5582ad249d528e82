package org.tallystick.checker.receipt;

import static org.tallystick.checker.receipt.InvalidReceiptException.require;

import java.util.Arrays;

/** Reads the notation of docs/reference/formats.md. */
final class WireInput {
    private final byte[] bytes;
    private int position;

    WireInput(byte[] bytes) {
        this.bytes = bytes;
    }

    int position() {
        return position;
    }

    int remaining() {
        return bytes.length - position;
    }

    /** What was read since a position. Hashes are taken over the bytes as they came, never over a re-encoding. */
    byte[] since(int start) {
        return Arrays.copyOfRange(bytes, start, position);
    }

    byte[] raw(int length) throws InvalidReceiptException {
        require(length >= 0 && length <= remaining(), "it ends too early");
        position += length;
        return since(position - length);
    }

    int u8() throws InvalidReceiptException {
        return (int) number(1, 8);
    }

    boolean bool() throws InvalidReceiptException {
        return number(1, 1) == 1;
    }

    int u16() throws InvalidReceiptException {
        return (int) number(2, 16);
    }

    int u32() throws InvalidReceiptException {
        return (int) number(4, 31);
    }

    long u63() throws InvalidReceiptException {
        return number(8, 63);
    }

    long u64() throws InvalidReceiptException {
        return number(8, 62);
    }

    byte[] hash() throws InvalidReceiptException {
        return raw(32);
    }

    byte[] signature() throws InvalidReceiptException {
        return raw(64);
    }

    /** Reads a node's keys and addresses. */
    byte[] signingKeyOfNode() throws InvalidReceiptException {
        byte[] key = hash();
        hash(); // its agreement key
        raw(u16() + 2); // its host and port for peers
        raw(u16() + 2); // and for clients
        return key;
    }

    private long number(int length, int bits) throws InvalidReceiptException {
        long value = 0;
        for (byte next : raw(length)) {
            value = value << 8 | (next & 0xFF);
        }
        require(value >>> bits == 0, "a number is out of range");
        return value;
    }
}
