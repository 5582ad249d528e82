package org.tallystick.transport;

import io.netty.buffer.PooledByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.OpenSslCertificateCompressionConfig;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.ReferenceCountedOpenSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;

/** TLS 1.3 with certificates on both sides: BoringSSL where it has a binary, the JDK's own elsewhere. */
final class Tls {
    private static final int MAX_CERTIFICATE_BYTES = 4096;

    private final SslProvider provider;
    private final ClientCertificates clientCertificates = new ClientCertificates();
    private final SslContext clientContext;

    Tls(boolean prefersNative) {
        provider = prefersNative && OpenSsl.isAvailable() ? SslProvider.OPENSSL_REFCNT : SslProvider.JDK;
        clientContext = build(
                SslContextBuilder.forClient().keyManager(clientCertificates).endpointIdentificationAlgorithm(null));
    }

    SslContext serverContext(X509Certificate certificate) {
        SslContext context = build(SslContextBuilder.forServer(TlsKey.privateKey(), certificate)
                // Netty passes the key through a store in memory. PKCS #12 would stretch its empty password, twice.
                .keyStoreType("JKS")
                .clientAuth(ClientAuth.REQUIRE));
        if (context instanceof ReferenceCountedOpenSslContext openSsl) {
            openSsl.sessionContext().setSessionCacheEnabled(false);
        }
        return context;
    }

    /**
     * One context serves every identity, because a context is far larger than a connection. Give the engine to {@link
     * #forget} once its handshake is over.
     */
    SSLEngine clientEngine(X509Certificate certificate) {
        SSLEngine engine = clientContext.newEngine(PooledByteBufAllocator.DEFAULT);
        clientCertificates.offer(engine, certificate);
        return engine;
    }

    void forget(SSLEngine engine) {
        clientCertificates.withdraw(engine);
    }

    String describe() {
        return provider == SslProvider.JDK ? "the JDK's TLS" : "BoringSSL";
    }

    SslContext clientContext() {
        return clientContext;
    }

    private SslContext build(SslContextBuilder builder) {
        try {
            return builder.sslProvider(provider)
                    .protocols("TLSv1.3")
                    .trustManager(new TrustDeferredToGreeting())
                    .option(OpenSslContextOption.USE_TASKS, false)
                    // Our certificates are small, and an unauthenticated caller should not get to feed a decompressor.
                    .option(
                            OpenSslContextOption.CERTIFICATE_COMPRESSION_ALGORITHMS,
                            OpenSslCertificateCompressionConfig.newBuilder().build())
                    .option(OpenSslContextOption.GROUPS, new String[] {"x25519", "P-256"})
                    .option(OpenSslContextOption.MAX_CERTIFICATE_LIST_BYTES, MAX_CERTIFICATE_BYTES)
                    .build();
        } catch (SSLException e) {
            throw new IllegalStateException("Cannot set up TLS", e);
        }
    }
}
