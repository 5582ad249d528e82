package org.tallystick.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.cert.X509Certificate;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.transport.TransportException.Reason;

/** Takes one connection through its life: handshake, greeting, frames, close. Runs on the connection's loop. */
final class ChannelDriver extends ChannelInboundHandlerAdapter implements FrameDecoder.Sink {
    private static final Logger LOG = LoggerFactory.getLogger(ChannelDriver.class);
    private static final long LARGE_FRAME_TIMEOUT_MICROS = TimeUnit.SECONDS.toMicros(60);

    private final Connection connection;
    private final SslHandler tls;
    private final Roster roster;
    private final Greeting greeting;
    private final FrameDecoder decoder;
    private @Nullable Peer peer;
    private @Nullable Future<?> deadline;

    ChannelDriver(
            Connection connection, SslHandler tls, Roster roster, Greeting greeting, AtomicLong frameBudgetBytes) {
        this.connection = connection;
        this.tls = tls;
        this.roster = roster;
        this.greeting = greeting;
        this.decoder = new FrameDecoder(frameBudgetBytes);
    }

    /** Called on the loop, before the channel is active. */
    void start() {
        // One deadline covers connecting, the handshake and the greeting.
        tls.setHandshakeTimeoutMillis(0);
        tls.setCloseNotifyFlushTimeoutMillis(100);
        long timeoutMillis = connection.limits.handshakeTimeout().toMillis();
        failAfter(timeoutMillis * 1000, "no answer within " + timeoutMillis + " ms");
        connection.channel.pipeline().addLast(tls, this);
        // As a task, so that the handler is never called from within one of its own calls.
        connection.channel.closeFuture().addListener(closed -> connection.loop().execute(this::onClosed));
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (!(event instanceof SslHandshakeCompletionEvent handshake)) {
            return;
        }
        if (!handshake.isSuccess()) {
            exceptionCaught(context, handshake.cause());
            return;
        }
        try {
            var certificate = (X509Certificate) tls.engine().getSession().getPeerCertificates()[0];
            Peer verified = TlsKey.verify(certificate, roster);
            greeting.onIdentified(connection, verified);
            peer = verified;
        } catch (SSLPeerUnverifiedException e) {
            refuse(new TransportException(Reason.UNKNOWN_KEY, "no certificate was presented", e));
        } catch (TransportException e) {
            refuse(e);
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        var bytes = (ByteBuf) message;
        try {
            if (connection.closeCause() == null) {
                decoder.decode(bytes, this);
                // A sender may not sit on the shared budget by never finishing a frame.
                if (deadline == null && decoder.drawsOnBudget()) {
                    failAfter(LARGE_FRAME_TIMEOUT_MICROS, "a frame was left unfinished");
                }
            }
        } catch (MalformedException e) {
            refuse(new TransportException(Reason.MALFORMED, "a frame is malformed: " + e.getMessage(), e));
        } catch (TransportException e) {
            refuse(e);
        } finally {
            bytes.release();
        }
    }

    @Override
    public int maxFrameBytes() {
        return connection.handler() == null ? Greeting.MAX_FRAME_BYTES : connection.limits.maxInboundFrameBytes();
    }

    @Override
    public void accept(ByteBuffer payload) throws TransportException {
        cancelDeadline();
        ConnectionHandler handler = connection.handler();
        if (handler != null) {
            if (connection.isOpen()) {
                handler.onFrame(connection, payload);
            }
        } else if (peer != null) {
            greeting.onFirstFrame(connection, peer, payload);
        } else {
            throw new TransportException(Reason.MALFORMED, "a frame came before the handshake was over");
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        ConnectionHandler handler = connection.handler();
        if (handler != null) {
            handler.onFramesRead(connection);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable thrown) {
        Throwable cause = thrown instanceof DecoderException && thrown.getCause() != null ? thrown.getCause() : thrown;
        if (cause instanceof javax.net.ssl.SSLException) {
            connection.fail(new TransportException(
                    Reason.MALFORMED, "the other end does not speak this protocol's TLS", cause));
        } else if (cause instanceof IOException) {
            connection.fail(new TransportException(Reason.UNREACHABLE, "the connection broke: " + cause, cause));
        } else {
            LOG.error("Closing the connection with {} after an unexpected error", connection.remoteAddress(), cause);
            connection.fail(
                    new TransportException(Reason.MALFORMED, "handling the connection failed: " + cause, cause));
        }
    }

    private void refuse(TransportException cause) {
        if (connection.handler() == null) {
            greeting.onRefusing(connection, cause);
        }
        connection.fail(cause);
    }

    private void failAfter(long micros, String problem) {
        deadline = connection
                .loop()
                .schedule(() -> connection.fail(new TransportException(Reason.TIMED_OUT, problem)), micros);
    }

    private void cancelDeadline() {
        if (deadline != null) {
            deadline.cancel(false);
            deadline = null;
        }
    }

    private void onClosed() {
        cancelDeadline();
        connection.fail(new TransportException(
                Reason.UNREACHABLE,
                "the other end closed the connection" + (decoder.isWithinFrame() ? " in the middle of a frame" : "")));
        decoder.reset();
        TransportException cause = Objects.requireNonNull(connection.closeCause());
        ConnectionHandler handler = connection.handler();
        if (handler == null) {
            greeting.onFailed(connection, cause);
        } else {
            handler.onClose(connection, cause);
        }
    }
}
