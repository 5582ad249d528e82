package org.tallystick.gateway.wire;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.config.FollowedFile;

/** The certificate and key that the gateway shows its clients. They follow their files, so a renewal needs no restart. */
final class ServerCertificate {
    private static final Logger LOG = LoggerFactory.getLogger(ServerCertificate.class);
    private static final int HANDSHAKE_ROUNDS = 4;

    private record Pem(String chain, String key) {}

    private final FollowedFile chain;
    private final FollowedFile key;
    private Pem lastRead;
    private volatile SslContext context;

    ServerCertificate(FollowedFile chain, FollowedFile key) throws IOException {
        this.chain = chain;
        this.key = key;
        chain.warning().ifPresent(LOG::warn);
        key.warning().ifPresent(LOG::warn);
        this.lastRead = read();
        this.context = contextOf(lastRead);
    }

    /** Any thread may call it. */
    SslHandler newHandler(Channel channel) {
        return context.newHandler(channel.alloc());
    }

    /** @throws IOException if the files are of no use, and then the earlier ones stay in force */
    void reload() throws IOException {
        Pem found = read();
        if (!found.equals(lastRead)) {
            lastRead = found;
            context = contextOf(found);
            LOG.warn("New connections get the renewed certificate in {}.", chain.path());
        }
    }

    private Pem read() throws IOException {
        return new Pem(textOf(chain), textOf(key));
    }

    private static String textOf(FollowedFile file) throws IOException {
        String text = Files.readString(file.path(), StandardCharsets.ISO_8859_1);
        file.requireNotReplaced();
        return text;
    }

    private static SslContext contextOf(Pem pem) throws IOException {
        try {
            SslContext context = SslContextBuilder.forServer(streamOf(pem.chain), streamOf(pem.key))
                    .build();
            if (!completesAHandshake(context)) {
                throw new IOException("The private key does not belong to the certificate");
            }
            return context;
        } catch (IllegalArgumentException e) {
            throw new IOException(
                    e.getMessage() + ". The certificate and an unencrypted PKCS #8 key must be PEM files", e);
        }
    }

    private static InputStream streamOf(String pem) {
        return new ByteArrayInputStream(pem.getBytes(StandardCharsets.ISO_8859_1));
    }

    /** A renewal replaces one file before the other. This client is in memory, and checks only that the key fits the certificate. */
    private static boolean completesAHandshake(SslContext context) throws IOException {
        SslHandler trial = SslContextBuilder.forClient()
                .trustManager(InsecureTrustManagerFactory.INSTANCE)
                .endpointIdentificationAlgorithm(null)
                .build()
                .newHandler(ByteBufAllocator.DEFAULT);
        var client = new EmbeddedChannel(trial);
        var server = new EmbeddedChannel(context.newHandler(ByteBufAllocator.DEFAULT));
        for (int round = 0; round < HANDSHAKE_ROUNDS; round++) {
            pass(client, server);
            pass(server, client);
        }
        boolean isComplete = trial.handshakeFuture().isSuccess();
        for (EmbeddedChannel end : List.of(client, server)) {
            end.pipeline().close();
            end.releaseOutbound();
        }
        return isComplete;
    }

    private static void pass(EmbeddedChannel from, EmbeddedChannel to) {
        for (Object bytes; (bytes = from.readOutbound()) != null; ) {
            to.pipeline().fireChannelRead(bytes);
        }
        to.pipeline().fireChannelReadComplete();
    }
}
