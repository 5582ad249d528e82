package org.tallystick.checker.receipt;

import java.util.HexFormat;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.bouncycastle.math.ec.rfc8032.Ed25519;

/** Checks Ed25519 signatures by the protocol's strict rule, and remembers good ones, as many receipts share them. */
final class SignatureChecker {
    private static final int MAX_REMEMBERED = 100_000;

    private final Set<String> good = ConcurrentHashMap.newKeySet();

    boolean verify(byte[] key, byte[] signed, byte[] signature) {
        String all = HexFormat.of().formatHex(WireOutput.hash(0, key, signature, signed));
        if (good.contains(all)) {
            return true;
        }
        // A signature starts with the point R, which must be of prime order just like a key.
        boolean valid = Ed25519.validatePublicKeyFull(key, 0)
                && Ed25519.validatePublicKeyFull(signature, 0)
                && Ed25519.verify(signature, 0, key, 0, signed, 0, signed.length);
        if (valid) {
            if (good.size() >= MAX_REMEMBERED) {
                good.clear();
            }
            good.add(all);
        }
        return valid;
    }
}
