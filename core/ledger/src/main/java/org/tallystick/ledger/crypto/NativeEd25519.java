package org.tallystick.ledger.crypto;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Provider;
import java.security.PublicKey;
import java.security.SignatureException;
import java.security.spec.PKCS8EncodedKeySpec;
import java.security.spec.X509EncodedKeySpec;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteWriter;

/** Ed25519 from the Amazon Corretto provider, which is several times faster but has no binary for some platforms. */
final class NativeEd25519 {
    private static final byte[] PUBLIC_KEY_DER_PREFIX = HexFormat.of().parseHex("302a300506032b6570032100");
    private static final byte[] PRIVATE_KEY_DER_PREFIX = HexFormat.of().parseHex("302e020100300506032b657004220420");

    /** Null where the provider cannot load. */
    static final @Nullable NativeEd25519 INSTANCE = load();

    private final Provider provider;

    /** Finding one anew is slow. Each use begins by giving it a key, which clears all else. */
    @SuppressWarnings("ThreadLocalUsage") // There is only one instance.
    private final ThreadLocal<java.security.Signature> engines = ThreadLocal.withInitial(this::newEngine);

    private NativeEd25519(Provider provider) {
        this.provider = provider;
    }

    private static @Nullable NativeEd25519 load() {
        try {
            // Without its own key factory the provider would convert the key again for every signature.
            System.setProperty("com.amazon.corretto.crypto.provider.registerEdKeyFactory", "true");
            // Not the shared instance, which lacks that factory if the application has used it before.
            var provider = new AmazonCorrettoCryptoProvider();
            if (provider.getLoadingError() != null) {
                return null;
            }
            KeyFactory.getInstance("Ed25519", provider);
            return new NativeEd25519(provider);
        } catch (GeneralSecurityException | LinkageError e) {
            return null;
        }
    }

    PublicKey publicKey(byte[] raw) throws GeneralSecurityException {
        byte[] der = new ByteWriter().raw(PUBLIC_KEY_DER_PREFIX).raw(raw).toArray();
        return KeyFactory.getInstance("Ed25519", provider).generatePublic(new X509EncodedKeySpec(der));
    }

    PrivateKey privateKey(byte[] seed) throws GeneralSecurityException {
        byte[] der = new ByteWriter().raw(PRIVATE_KEY_DER_PREFIX).raw(seed).toArray();
        return KeyFactory.getInstance("Ed25519", provider).generatePrivate(new PKCS8EncodedKeySpec(der));
    }

    private java.security.Signature newEngine() {
        try {
            return java.security.Signature.getInstance("Ed25519", provider);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("The provider has Ed25519's keys, but not its signatures", e);
        }
    }

    byte[] sign(PrivateKey key, byte[] message) throws GeneralSecurityException {
        var engine = engines.get();
        engine.initSign(key);
        engine.update(message);
        return engine.sign();
    }

    boolean verify(PublicKey key, byte[] message, byte[] signature) throws GeneralSecurityException {
        var engine = engines.get();
        engine.initVerify(key);
        engine.update(message);
        try {
            return engine.verify(signature);
        } catch (SignatureException e) {
            return false;
        }
    }
}
