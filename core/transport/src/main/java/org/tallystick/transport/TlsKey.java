package org.tallystick.transport;

import java.io.IOException;
import java.io.OutputStream;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Instant;
import java.util.Date;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.asn1.ASN1OctetString;
import org.bouncycastle.asn1.BERTags;
import org.bouncycastle.asn1.DEROctetString;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.AlgorithmIdentifier;
import org.bouncycastle.asn1.x9.X9ObjectIdentifiers;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.ContentSigner;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.transport.TransportException.Reason;

/**
 * This process's P-256 key, which exists only in memory, and the certificates that carry it. All identities in a
 * process share it: whoever can read one of their keys can read them all, so more TLS keys would protect nothing.
 */
final class TlsKey {
    /** Under the arc for self-assigned identifiers (ITU-T X.667). */
    private static final String CLAIM_OID = "2.25.2080511.1";

    private static final X500Name NAME = new X500Name("CN=tallystick");
    private static final KeyPair KEYS = generate();

    private TlsKey() {}

    static PublicKey publicKey() {
        return KEYS.getPublic();
    }

    static PrivateKey privateKey() {
        return KEYS.getPrivate();
    }

    /** The name, dates and signature are there because X.509 demands them. Only the key and the claim count. */
    static X509Certificate certify(Encodable claim) {
        try {
            var builder = new JcaX509v3CertificateBuilder(
                    NAME,
                    BigInteger.ONE,
                    Date.from(Instant.EPOCH),
                    Date.from(Instant.parse("9999-12-31T23:59:59Z")),
                    NAME,
                    publicKey());
            builder.addExtension(new ASN1ObjectIdentifier(CLAIM_OID), false, new DEROctetString(claim.encode()));
            return new JcaX509CertificateConverter().getCertificate(builder.build(new NoSignature()));
        } catch (IOException | GeneralSecurityException e) {
            throw new IllegalStateException("Cannot make a TLS certificate", e);
        }
    }

    static byte[] claimIn(X509Certificate certificate) throws TransportException {
        byte[] extension = certificate.getExtensionValue(CLAIM_OID);
        if (extension == null) {
            throw new TransportException(Reason.UNKNOWN_KEY, "the certificate is not a Tallystick node's or app's");
        }
        byte[] claim;
        try {
            // Checking the tag first keeps the parser from descending into nested structures.
            byte[] value = ASN1OctetString.getInstance(extension).getOctets();
            MalformedException.require(value.length > 0 && value[0] == BERTags.OCTET_STRING, "not an octet string");
            claim = ASN1OctetString.getInstance(value).getOctets();
        } catch (RuntimeException e) {
            throw new TransportException(Reason.MALFORMED, "the certificate's identity cannot be read", e);
        }
        return claim;
    }

    /** Nobody checks a self-signature, so a client is spared making one. */
    private static final class NoSignature implements ContentSigner {
        @Override
        public AlgorithmIdentifier getAlgorithmIdentifier() {
            return new AlgorithmIdentifier(X9ObjectIdentifiers.ecdsa_with_SHA256);
        }

        @Override
        public OutputStream getOutputStream() {
            return OutputStream.nullOutputStream();
        }

        @Override
        public byte[] getSignature() {
            return new byte[1];
        }
    }

    private static KeyPair generate() {
        try {
            var generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(new ECGenParameterSpec("secp256r1"));
            return generator.generateKeyPair();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("Every Java runtime has P-256", e);
        }
    }
}
