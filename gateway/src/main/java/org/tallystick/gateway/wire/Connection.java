package org.tallystick.gateway.wire;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.errors.IllegalSaslStateException;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;
import org.apache.kafka.common.requests.SaslAuthenticateRequest;
import org.apache.kafka.common.requests.SaslHandshakeRequest;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.transport.config.ClientProfile;

/** One Kafka client's connection. Requests are worked on side by side, and answered in the order in which they came. */
final class Connection extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(Connection.class);
    private static final int MAX_UNANSWERED = 256;
    private static final int LOGIN_SECONDS = 30;

    private static final class Exchange {
        final RequestHeader header;
        final int bytes;
        final boolean wantsAnswer;

        @Nullable
        ApiMessage answer;

        Exchange(RequestHeader header, int bytes, boolean wantsAnswer) {
            this.header = header;
            this.bytes = bytes;
            this.wantsAnswer = wantsAnswer;
        }
    }

    private final Channel channel;
    private final Login login;
    private final Session.Source sessions;
    private final Deque<ByteBuffer> unread = new ArrayDeque<>();
    private final Deque<Exchange> unanswered = new ArrayDeque<>();
    private long unansweredBytes;
    private @Nullable Session session;
    private boolean isWorking;

    Connection(Channel channel, Login login, Session.Source sessions) {
        this.channel = channel;
        this.login = login;
        this.sessions = sessions;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        if (login.profile() == null) {
            var timeout = channel.eventLoop().schedule(this::closeUnlessLoggedIn, LOGIN_SECONDS, TimeUnit.SECONDS);
            channel.closeFuture().addListener(_ -> timeout.cancel(false));
        }
    }

    private void closeUnlessLoggedIn() {
        if (login.profile() == null) {
            channel.close();
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object frame) {
        unread.add((ByteBuffer) frame);
        work();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        work();
    }

    private void work() {
        if (isWorking) {
            return;
        }
        isWorking = true;
        try {
            while (channel.isActive() && (sendNext() || takeNext())) {}
            channel.config().setAutoRead(unread.isEmpty());
        } catch (RuntimeException e) {
            drop(e);
        } finally {
            isWorking = false;
        }
    }

    private boolean takeNext() {
        // One fetch at a time, or a client that never reads could have many large answers made.
        boolean hasRoom = channel.isWritable()
                && unanswered.size() < (login.profile() == null ? 1 : MAX_UNANSWERED)
                && unansweredBytes < Frames.MAX_BYTES;
        if (unread.isEmpty() || !hasRoom || (isFetch(unread.element()) && isFetching())) {
            return false;
        }
        ByteBuffer frame = unread.remove();
        int bytes = frame.remaining();
        RequestHeader header = RequestHeader.parse(frame);
        if (header.apiKey() == ApiKeys.API_VERSIONS && !Apis.takes(ApiKeys.API_VERSIONS, header.apiVersion())) {
            // Said in the oldest version, which is how a newer client finds one that both speak.
            var oldest = new RequestHeader(ApiKeys.API_VERSIONS, (short) 0, "", header.correlationId());
            expect(new Exchange(oldest, bytes, true)).answer =
                    Apis.versions().setErrorCode(Errors.UNSUPPORTED_VERSION.code());
            return true;
        }
        if (!Apis.takes(header.apiKey(), header.apiVersion())) {
            throw new InvalidRequestException(
                    header.apiKey() + " version " + header.apiVersion() + " is not supported");
        }
        AbstractRequest request = AbstractRequest.parseRequest(
                        header.apiKey(), header.apiVersion(), new ByteBufferAccessor(frame))
                .request;
        Exchange exchange = expect(
                new Exchange(header, bytes, !(request instanceof ProduceRequest produce && produce.acks() == 0)));
        answer(header, request)
                .whenComplete((answer, error) ->
                        channel.eventLoop().execute(() -> onAnswer(exchange, request, answer, error)));
        return true;
    }

    private static boolean isFetch(ByteBuffer frame) {
        return frame.remaining() >= Short.BYTES && frame.getShort(0) == ApiKeys.FETCH.id;
    }

    private boolean isFetching() {
        return unanswered.stream().anyMatch(exchange -> exchange.header.apiKey() == ApiKeys.FETCH);
    }

    private Exchange expect(Exchange exchange) {
        unanswered.add(exchange);
        unansweredBytes += exchange.bytes;
        return exchange;
    }

    private CompletableFuture<? extends ApiMessage> answer(RequestHeader header, AbstractRequest request) {
        ClientProfile profile = login.profile();
        return switch (request) {
            case ApiVersionsRequest _ -> CompletableFuture.completedFuture(Apis.versions());
            case SaslHandshakeRequest handshake -> CompletableFuture.completedFuture(login.begin(handshake));
            case SaslAuthenticateRequest attempt -> login.check(attempt);
            default -> {
                if (profile == null) {
                    throw new IllegalSaslStateException("it sent " + header.apiKey() + " before logging in");
                }
                if (session == null) {
                    session = sessions.open(
                            profile,
                            channel.eventLoop(),
                            "/" + ((InetSocketAddress) channel.remoteAddress()).getHostString());
                }
                yield session.answer(header, request);
            }
        };
    }

    private void onAnswer(
            Exchange exchange, AbstractRequest request, @Nullable ApiMessage answer, @Nullable Throwable error) {
        try {
            exchange.answer = error == null
                    ? answer
                    : request.getErrorResponse(0, Failures.asKafkas(error)).data();
            work();
        } catch (RuntimeException e) {
            drop(e);
        }
    }

    private boolean sendNext() {
        Exchange next = unanswered.peek();
        if (next == null || next.answer == null) {
            return false;
        }
        unanswered.remove();
        unansweredBytes -= next.bytes;
        if (next.wantsAnswer) {
            ResponseHeader header = next.header.toResponseHeader();
            ByteBuffer bytes = RequestUtils.serialize(
                    header.data(), header.headerVersion(), next.answer, next.header.apiVersion());
            channel.write(Unpooled.copyInt(bytes.remaining()));
            var written = channel.writeAndFlush(Unpooled.wrappedBuffer(bytes));
            if (login.hasFailed()) {
                written.addListener(_ -> channel.close());
            }
        }
        return true;
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        drop(cause);
    }

    private void drop(Throwable cause) {
        if (channel.isActive() && !(cause instanceof IOException)) {
            LOG.info("Closed the connection from {}: {}", channel.remoteAddress(), cause.toString());
        }
        channel.close();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (session != null) {
            session.close();
        }
    }
}
