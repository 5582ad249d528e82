package org.tallystick.ledger.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.tallystick.ledger.codec.ByteWriter;

/** The native and the portable library must give the same verdict, above all on crafted signatures. */
class Ed25519RuleTest {
    private static final BigInteger ORDER =
            BigInteger.TWO.pow(252).add(new BigInteger("27742317777372353535851937790883648493"));
    private static final BigInteger PRIME = BigInteger.TWO.pow(255).subtract(BigInteger.valueOf(19));
    private static final byte[] NEUTRAL = littleEndian(BigInteger.ONE);
    private static final byte[] MESSAGE = {1, 2, 3};

    private final SigningKey key = SigningKey.generate(new Random(1));

    @Test
    void signsTheFirstVectorOfRfc8032() {
        var rfcKey = new SigningKey(
                HexFormat.of().parseHex("9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60"));
        Signature signature = rfcKey.sign(new byte[0]);
        assertThat(signature.toString()).startsWith("e5564300c360ac729086e2cc806e828a");
        assertThat(rfcKey.verifyingKey().verifies(new byte[0], signature)).isTrue();
        assertThat(rfcKey.verifyingKey().verifiesPortably(new byte[0], signature))
                .isTrue();
    }

    @Test
    void rejectsAnUnreducedScalar() {
        byte[] good = key.sign(MESSAGE).encode();
        BigInteger s = number(Arrays.copyOfRange(good, 32, 64));
        assertBothReject(key.verifyingKey(), signature(Arrays.copyOf(good, 32), s.add(ORDER)));
    }

    @Test
    void rejectsTheNeutralKeyWhichWouldSignAnything() {
        byte[] basePoint = littleEndian(BigInteger.valueOf(4)
                .multiply(BigInteger.valueOf(5).modInverse(PRIME))
                .mod(PRIME));
        assertBothReject(new VerifyingKey(NEUTRAL), signature(basePoint, BigInteger.ONE));
    }

    @Test
    void rejectsTheNeutralPointAsR() throws GeneralSecurityException {
        assertBothReject(key.verifyingKey(), withZeroNonce(NEUTRAL));
    }

    @Test
    void rejectsAnRThatOnlyTheCofactoredEquationAccepts() throws GeneralSecurityException {
        assertBothReject(key.verifyingKey(), withZeroNonce(littleEndian(PRIME.subtract(BigInteger.ONE))));
    }

    @Test
    void theCacheRemembersOnlyTheVerySameKeyMessageAndSignature() {
        var cache = new SignatureCache(1);
        Signature signature = key.sign(MESSAGE);
        assertThat(cache.verifies(key.verifyingKey(), MESSAGE, signature)).isTrue();
        assertThat(cache.verifies(key.verifyingKey(), new byte[] {1, 2}, signature))
                .isFalse();
        assertThat(cache.verifies(SigningKey.generate(new Random(2)).verifyingKey(), MESSAGE, signature))
                .isFalse();
    }

    /** S = k * a, which satisfies the cofactored equation for any R of small order. */
    private Signature withZeroNonce(byte[] r) throws GeneralSecurityException {
        MessageDigest sha512 = MessageDigest.getInstance("SHA-512");
        byte[] scalar = Arrays.copyOf(sha512.digest(key.seed()), 32);
        scalar[0] &= (byte) 0xf8;
        scalar[31] = (byte) ((scalar[31] & 0x7f) | 0x40);
        BigInteger k = number(sha512.digest(
                new ByteWriter().raw(r).put(key.verifyingKey()).raw(MESSAGE).toArray()));
        return signature(r, k.multiply(number(scalar)).mod(ORDER));
    }

    private static void assertBothReject(VerifyingKey key, Signature signature) {
        assertThat(key.verifies(MESSAGE, signature)).isFalse();
        assertThat(key.verifiesPortably(MESSAGE, signature)).isFalse();
    }

    private static Signature signature(byte[] r, BigInteger s) {
        return new Signature(new ByteWriter().raw(r).raw(littleEndian(s)).toArray());
    }

    private static BigInteger number(byte[] littleEndian) {
        return new BigInteger(1, org.bouncycastle.util.Arrays.reverse(littleEndian));
    }

    private static byte[] littleEndian(BigInteger number) {
        return org.bouncycastle.util.Arrays.reverse(org.bouncycastle.util.BigIntegers.asUnsignedByteArray(32, number));
    }
}
