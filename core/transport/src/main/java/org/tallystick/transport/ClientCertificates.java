package org.tallystick.transport;

import java.net.Socket;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedKeyManager;
import org.jspecify.annotations.Nullable;

/** Gives each outgoing handshake the certificate of the identity that is connecting. */
final class ClientCertificates extends X509ExtendedKeyManager {
    private final AtomicLong nextAlias = new AtomicLong();
    private final Map<SSLEngine, String> aliases = new ConcurrentHashMap<>();
    private final Map<String, X509Certificate> certificates = new ConcurrentHashMap<>();

    void offer(SSLEngine engine, X509Certificate certificate) {
        String alias = Long.toString(nextAlias.incrementAndGet());
        certificates.put(alias, certificate);
        aliases.put(engine, alias);
    }

    void withdraw(SSLEngine engine) {
        String alias = aliases.remove(engine);
        if (alias != null) {
            certificates.remove(alias);
        }
    }

    @Override
    public @Nullable String chooseEngineClientAlias(String[] keyTypes, Principal[] issuers, SSLEngine engine) {
        return aliases.get(engine);
    }

    @Override
    public X509Certificate @Nullable [] getCertificateChain(String alias) {
        X509Certificate certificate = certificates.get(alias);
        return certificate == null ? null : new X509Certificate[] {certificate};
    }

    @Override
    public PrivateKey getPrivateKey(String alias) {
        return TlsKey.privateKey();
    }

    @Override
    public String[] getClientAliases(String keyType, Principal[] issuers) {
        return new String[0];
    }

    @Override
    public String[] getServerAliases(String keyType, Principal[] issuers) {
        return new String[0];
    }

    @Override
    public @Nullable String chooseClientAlias(String[] keyTypes, Principal[] issuers, Socket socket) {
        return null;
    }

    @Override
    public @Nullable String chooseServerAlias(String keyType, Principal[] issuers, Socket socket) {
        return null;
    }
}
