package org.tallystick.client.offline;

import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Random;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.crypto.VerifyingKey;

/** Ed25519 signatures on which libraries disagree. Each satisfies some library's equation, and breaks our one rule. */
final class CraftedSignatures {
    private static final BigInteger PRIME = BigInteger.TWO.pow(255).subtract(BigInteger.valueOf(19));
    private static final BigInteger ORDER =
            BigInteger.TWO.pow(252).add(new BigInteger("27742317777372353535851937790883648493"));
    private static final byte[] NEUTRAL = bytes(BigInteger.ONE);
    private static final byte[] OF_ORDER_TWO = bytes(PRIME.subtract(BigInteger.ONE));
    private static final byte[] OF_ORDER_EIGHT =
            HexFormat.of().parseHex("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05");
    private static final byte[] BASE_POINT = HexFormat.of().parseHex("58" + "66".repeat(31));

    private CraftedSignatures() {}

    /** Made with a proper key's secret, and wrong only in R or S. */
    static Map<String, Signature> under(SigningKey key, byte[] message) {
        var crafted = new LinkedHashMap<String, Signature>();
        byte[] good = key.sign(message).encode();
        byte[] r = Arrays.copyOf(good, 32);
        BigInteger s = number(Arrays.copyOfRange(good, 32, 64));
        crafted.put("s-plus-order", signature(r, s.add(ORDER)));
        crafted.put("s-with-top-bit", signature(r, s.add(ORDER.shiftLeft(3))));
        byte[] a = key.verifyingKey().encode();
        smallOrderPoints()
                .forEach((name, point) -> crafted.put("r-" + name, sign(key, a, point, BigInteger.ZERO, message)));
        crafted.put("r-of-mixed-order", sign(key, a, plusPointOfOrderTwo(BASE_POINT), BigInteger.ONE, message));
        return crafted;
    }

    /** Not from the usual nonce, and right all the same. */
    static Signature withNonceOne(SigningKey key, byte[] message) {
        return sign(key, key.verifyingKey().encode(), BASE_POINT, BigInteger.ONE, message);
    }

    /** Keys that verify nothing. */
    static Map<String, VerifyingKey> badKeys(SigningKey key) {
        var keys = new LinkedHashMap<String, VerifyingKey>();
        smallOrderPoints().forEach((name, point) -> keys.put("key-" + name, new VerifyingKey(point)));
        keys.put("key-of-mixed-order", mixedOrder(key));
        keys.put("key-off-the-curve", new VerifyingKey(bytes(BigInteger.TWO)));
        return keys;
    }

    /** Under a key of {@link #badKeys}. That of mixed order gets one that even the cofactorless equation accepts. */
    static Signature underBadKey(SigningKey key, VerifyingKey bad, byte[] message) {
        if (!bad.equals(mixedOrder(key))) {
            return signature(BASE_POINT, BigInteger.ONE);
        }
        for (var random = new Random(1); ; ) {
            SigningKey nonce = SigningKey.generate(random);
            byte[] r = nonce.verifyingKey().encode();
            if (!challenge(r, bad.encode(), message).testBit(0)) {
                return sign(key, bad.encode(), r, scalarOf(nonce), message);
            }
        }
    }

    private static VerifyingKey mixedOrder(SigningKey key) {
        return new VerifyingKey(plusPointOfOrderTwo(key.verifyingKey().encode()));
    }

    private static Map<String, byte[]> smallOrderPoints() {
        var points = new LinkedHashMap<String, byte[]>();
        points.put("neutral", NEUTRAL);
        points.put("neutral-unreduced", bytes(PRIME.add(BigInteger.ONE)));
        points.put("neutral-with-sign-bit", bytes(BigInteger.ONE.setBit(255)));
        points.put("of-order-2", OF_ORDER_TWO);
        points.put("of-order-4", bytes(BigInteger.ZERO));
        points.put("of-order-8", OF_ORDER_EIGHT);
        return points;
    }

    /** Adding (0, -1) negates both coordinates. */
    private static byte[] plusPointOfOrderTwo(byte[] point) {
        BigInteger encoded = number(point);
        BigInteger y = PRIME.subtract(encoded.clearBit(255));
        return bytes(encoded.testBit(255) ? y : y.setBit(255));
    }

    private static Signature sign(SigningKey key, byte[] a, byte[] r, BigInteger nonce, byte[] message) {
        return signature(
                r, nonce.add(challenge(r, a, message).multiply(scalarOf(key))).mod(ORDER));
    }

    private static BigInteger challenge(byte[] r, byte[] a, byte[] message) {
        return number(sha512(new ByteWriter().raw(r).raw(a).raw(message).toArray()))
                .mod(ORDER);
    }

    private static BigInteger scalarOf(SigningKey key) {
        return number(Arrays.copyOf(sha512(key.seed()), 32))
                .shiftRight(3)
                .shiftLeft(3)
                .clearBit(255)
                .setBit(254);
    }

    private static byte[] sha512(byte[] input) {
        try {
            return MessageDigest.getInstance("SHA-512").digest(input);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    private static Signature signature(byte[] r, BigInteger s) {
        return new Signature(new ByteWriter().raw(r).raw(bytes(s)).toArray());
    }

    private static BigInteger number(byte[] littleEndian) {
        return new BigInteger(1, org.bouncycastle.util.Arrays.reverse(littleEndian));
    }

    private static byte[] bytes(BigInteger number) {
        return org.bouncycastle.util.Arrays.reverse(org.bouncycastle.util.BigIntegers.asUnsignedByteArray(32, number));
    }
}
