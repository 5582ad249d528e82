package org.tallystick.gateway.wire;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.DuplexChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.errors.IllegalSaslStateException;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;
import org.apache.kafka.common.requests.SaslAuthenticateRequest;
import org.apache.kafka.common.requests.SaslHandshakeRequest;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.config.ClientProfile;
import org.tallystick.gateway.habits.ClientSoftware;
import org.tallystick.ledger.log.Limits;

/** One Kafka client's connection. Requests are worked on side by side, and answered in the order in which they came. */
final class KafkaConnection extends ChannelInboundHandlerAdapter implements Inflow {
    private static final Logger LOG = LoggerFactory.getLogger(KafkaConnection.class);
    private static final AtomicLong NUMBERS = new AtomicLong();
    private static final int MAX_UNANSWERED = 256;
    private static final int LOGIN_SECONDS = 30;
    private static final int LINGER_SECONDS = 10;
    private static final int HANDSHAKE_VERSION_OF_KAFKAJS = 2;

    /** For all requests together until it has logged in. */
    private static final int MAX_BYTES_BEFORE_LOGIN = 16 * Limits.KIB;

    private static final int BYTES_AROUND_A_REQUEST = 512;

    /** A few bytes name a topic or a partition, and become several objects. Records are charged when they are unpacked. */
    private static final int GROWTH_WHEN_PARSED = 32;

    /** Its objects, against its bytes on the wire. */
    private static final int GROWTH_OF_AN_ANSWER = 4;

    /** For an answer that is yet to be built, and whose size its request does not bound. A list of 6,000 partitions takes about half. */
    private static final int DEPOSIT_BYTES = Limits.MIB;

    private static final List<ApiKeys> UNBOUNDED_ANSWERS =
            List.of(ApiKeys.METADATA, ApiKeys.LIST_GROUPS, ApiKeys.DESCRIBE_GROUPS, ApiKeys.OFFSET_FETCH);

    private record Unread(ByteBuffer frame, long beganAtNanos) {}

    private static final class OpenRequest {
        final RequestHeader header;
        long bytes;
        final boolean wantsAnswer;

        @Nullable
        ApiMessage answer;

        OpenRequest(RequestHeader header, long bytes, boolean wantsAnswer) {
            this.header = header;
            this.bytes = bytes;
            this.wantsAnswer = wantsAnswer;
        }
    }

    private final Channel channel;
    private final Login login;
    private final RequestHandler.Source sessions;
    private final Deque<Unread> unread = new ArrayDeque<>();
    private final Deque<OpenRequest> unanswered = new ArrayDeque<>();
    private final UserShares shares;
    private long number;
    private long unansweredBytes;
    private long bytesBeforeLogin;

    /** Null until the first request after logging in. From then on, all that the connection holds is charged to it. */
    private @Nullable MemoryShare memory;

    private long chargedBytes;
    private volatile long heardAtNanos = System.nanoTime();
    private @Nullable RequestHandler requestHandler;
    private ClientSoftware software = ClientSoftware.UNNAMED;
    private boolean hasAskedForVersions;
    private boolean isWorking;
    private boolean isPaused;
    private boolean isHangingUp;
    private boolean hasHungUp;

    /** For the request that is being read, if it has had to take one. */
    private @Nullable ReadingTurn turn;

    KafkaConnection(Channel channel, Login login, UserShares shares, RequestHandler.Source sessions) {
        this.channel = channel;
        this.login = login;
        this.shares = shares;
        this.sessions = sessions;
    }

    Channel channel() {
        return channel;
    }

    /** Any thread may call it. */
    long heardAtNanos() {
        return heardAtNanos;
    }

    void onRequestBegins(int length) {
        heardAtNanos = System.nanoTime();
        if (number == 0) {
            number = NUMBERS.incrementAndGet();
        }
        if (login.profile() == null) {
            bytesBeforeLogin += length + BYTES_AROUND_A_REQUEST;
            if (bytesBeforeLogin > MAX_BYTES_BEFORE_LOGIN) {
                throw new IllegalSaslStateException("it sent too much before logging in");
            }
            return;
        }
        if (memory == null) {
            memory = shares.addUser(login.user(), this);
        }
        charge(BYTES_AROUND_A_REQUEST);
    }

    void onProduceUnfinished(int missingBytes) {
        if (turn == null && memory != null) {
            turn = new ReadingTurn(memory.batches(), missingBytes, channel.eventLoop(), this::work);
            work();
        }
    }

    private void endTurn() {
        if (turn != null) {
            turn.end();
            turn = null;
        }
    }

    @Override
    public void pauseUntil(CompletableFuture<?> resumed) {
        if (!resumed.isDone()) {
            isPaused = true;
            resumed.whenCompleteAsync(
                    (_, _) -> {
                        isPaused = false;
                        work();
                    },
                    channel.eventLoop());
        }
    }

    @Override
    public void hangUp() {
        channel.eventLoop().execute(() -> {
            isHangingUp = true;
            work();
        });
    }

    /** Whether what the client sends is to be thrown away. */
    boolean isEnding() {
        return isHangingUp || !channel.isActive();
    }

    /**
     * To close a socket with unread requests would reset it. The client could then lose the last acknowledgements, and send those
     * batches again. So it is left to close the socket itself.
     */
    private void endOutput() {
        hasHungUp = true;
        channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(_ -> ((DuplexChannel) channel).shutdownOutput());
        var timeout = channel.eventLoop().schedule((Runnable) channel::close, LINGER_SECONDS, TimeUnit.SECONDS);
        channel.closeFuture().addListener(_ -> timeout.cancel(false));
    }

    /** Closing is the last resort: a user that is short of memory is first slowed down. */
    void charge(long bytes) {
        if (memory != null) {
            if (!memory.take(bytes)) {
                if (channel.isActive()) {
                    LOG.warn("Closed a connection. {}", memory.describeLack());
                }
                throw new InvalidRequestException("its user is short of memory");
            }
            chargedBytes += bytes;
            if (turn != null) {
                turn.onCharged(bytes);
            }
        }
    }

    private void release(long bytes) {
        if (memory != null) {
            // What came before logging in was not charged, and closing gives back all at once.
            long given = Math.min(bytes, chargedBytes);
            memory.give(given);
            chargedBytes -= given;
        }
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
        endTurn();
        unread.add(new Unread((ByteBuffer) frame, heardAtNanos));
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
            if (isHangingUp && !hasHungUp && unanswered.isEmpty()) {
                endOutput();
            }
            boolean wantsMore = unread.isEmpty() && !isPaused && (turn == null || turn.hasBegun());
            channel.config().setAutoRead(wantsMore || isHangingUp);
        } catch (RuntimeException e) {
            drop(e);
        } finally {
            isWorking = false;
        }
    }

    private boolean takeNext() {

        boolean hasRoom = channel.isWritable()
                && unanswered.size() < (login.profile() == null ? 1 : MAX_UNANSWERED)
                && unansweredBytes < RequestDecoder.MAX_BYTES
                && (unanswered.isEmpty() || memory == null || memory.hasSpare());
        if (unread.isEmpty() || isPaused || isHangingUp || !hasRoom || mustWait(unread.element().frame)) {
            return false;
        }
        long deposit = depositFor(unread.element().frame);
        if (deposit > 0 && !chargeIfSpare(deposit)) {
            return false;
        }
        Unread next = unread.remove();
        ByteBuffer frame = next.frame;
        long growth = isOf(ApiKeys.PRODUCE, frame) ? 0 : (long) GROWTH_WHEN_PARSED * frame.remaining();
        charge(growth);
        long bytes = frame.remaining() + BYTES_AROUND_A_REQUEST + growth + deposit;
        if (login.awaitsBarePassword()) {
            pauseUntil(login.check(Utils.toArray(frame))
                    .whenCompleteAsync((_, error) -> onBareLogin(error), channel.eventLoop()));
            return true;
        }
        RequestHeader header = RequestHeader.parse(frame);
        if (header.apiKey() == ApiKeys.API_VERSIONS && !Apis.takes(ApiKeys.API_VERSIONS, header.apiVersion())) {
            // Said in the oldest version, which is how a newer client finds one that both speak.
            var oldest = new RequestHeader(ApiKeys.API_VERSIONS, (short) 0, "", header.correlationId());
            expect(new OpenRequest(oldest, bytes, true)).answer = Apis.unsupportedHandshake();
            return true;
        }
        if (!Apis.takes(header.apiKey(), header.apiVersion())) {
            throw new InvalidRequestException(
                    header.apiKey() + " version " + header.apiVersion() + " is not supported");
        }
        AbstractRequest request = AbstractRequest.parseRequest(
                        header.apiKey(), header.apiVersion(), BoundedReader.of(header.apiKey(), frame))
                .request;
        OpenRequest openRequest = expect(
                new OpenRequest(header, bytes, !(request instanceof ProduceRequest produce && produce.acks() == 0)));
        answer(header, request, next.beganAtNanos)
                .whenComplete((answer, error) ->
                        channel.eventLoop().execute(() -> onAnswer(openRequest, request, answer, error)));
        return true;
    }

    /** P8: a request that comes alone pays none, so a user without spare memory is still answered, one request at a time. */
    private long depositFor(ByteBuffer frame) {
        return !unanswered.isEmpty() && UNBOUNDED_ANSWERS.stream().anyMatch(api -> isOf(api, frame))
                ? DEPOSIT_BYTES
                : 0;
    }

    private boolean chargeIfSpare(long bytes) {
        boolean isTaken = memory != null && memory.takeSpare(bytes);
        chargedBytes += isTaken ? bytes : 0;
        return isTaken;
    }

    /** After a closed connection kafka-python would go on as with a broker of version 0.8. kafkajs tries another only after a reset. */
    private ApiMessage turnAway(ApiVersionsRequest handshake) {
        if (handshake.version() == HANDSHAKE_VERSION_OF_KAFKAJS) {
            reset();
        }
        return Apis.versions().setErrorCode(Errors.LEADER_NOT_AVAILABLE.code());
    }

    /** It goes past TLS, whose farewell would make that an ordinary end. */
    private void reset() {
        channel.config().setOption(ChannelOption.SO_LINGER, 0);
        channel.pipeline().firstContext().close();
    }

    private String clientHost() {
        return "/" + ((InetSocketAddress) channel.remoteAddress()).getHostString();
    }

    /** Such a login has no way to say what is wrong. */
    private void onBareLogin(@Nullable Throwable error) {
        if (error != null) {
            closeAndSay(KafkaErrors.causeOf(error).getMessage());
        } else if (login.hasFailed()) {
            channel.close();
        } else {
            channel.writeAndFlush(Unpooled.copyInt(0));
        }
    }

    private static boolean isOf(ApiKeys api, ByteBuffer frame) {
        return frame.remaining() >= Short.BYTES && frame.getShort(0) == api.id;
    }

    /**
     * One fetch is taken at a time, or a client that never reads could have many large answers made. An assignment is not made before its
     * answer can be sent, because the consumer's session could end meanwhile, and its partitions go to another.
     */
    private boolean mustWait(ByteBuffer frame) {
        return isOf(ApiKeys.FETCH, frame) ? isFetching() : isOf(ApiKeys.SYNC_GROUP, frame) && !unanswered.isEmpty();
    }

    private boolean isFetching() {
        return unanswered.stream().anyMatch(openRequest -> openRequest.header.apiKey() == ApiKeys.FETCH);
    }

    private OpenRequest expect(OpenRequest openRequest) {
        unanswered.add(openRequest);
        unansweredBytes += openRequest.bytes;
        return openRequest;
    }

    private CompletableFuture<? extends ApiMessage> answer(
            RequestHeader header, AbstractRequest request, long beganAtNanos) {
        ClientProfile profile = login.profile();
        return switch (request) {
            case ApiVersionsRequest versions -> {
                hasAskedForVersions = true;
                software = ClientSoftware.named(
                        versions.data().clientSoftwareName(), versions.data().clientSoftwareVersion());
                yield CompletableFuture.completedFuture(
                        profile != null && sessions.isStranded(profile) ? turnAway(versions) : Apis.versions());
            }
            case SaslHandshakeRequest handshake -> {
                // kafkajs asks for the versions only where it goes on to ask for the leader.
                if (!hasAskedForVersions
                        && sessions.mustBeResetOnce(clientHost(), Objects.requireNonNullElse(header.clientId(), ""))) {
                    reset();
                }
                yield CompletableFuture.completedFuture(login.begin(handshake));
            }
            case SaslAuthenticateRequest attempt -> login.check(attempt.data().authBytes());
            default -> {
                if (profile == null || memory == null) {
                    throw new IllegalSaslStateException("it sent " + header.apiKey() + " before logging in");
                }
                if (header.apiVersion() == 0 && sessions.isStranded(profile)) {
                    // With these kafka-python guesses a broker's version, if its handshakes have timed out.
                    throw new InvalidRequestException("this gateway has yet to reach a member");
                }
                if (requestHandler == null) {
                    requestHandler = sessions.open(
                            profile,
                            memory,
                            channel.eventLoop(),
                            clientHost(),
                            new ConnectionHandle(number, channel::close),
                            this);
                }
                yield requestHandler.answer(header, request, software, beganAtNanos);
            }
        };
    }

    private void onAnswer(
            OpenRequest openRequest, AbstractRequest request, @Nullable ApiMessage answer, @Nullable Throwable error) {
        try {
            if (error != null && request instanceof SaslAuthenticateRequest) {
                // Clients take any error here for a wrong password, and stop. After a closed connection they try the
                // next gateway.
                closeAndSay(KafkaErrors.causeOf(error).getMessage());
                return;
            }
            openRequest.answer = error == null
                    ? answer
                    : request.getErrorResponse(0, KafkaErrors.asKafkas(error)).data();
            if (!openRequest.wantsAnswer && openRequest.answer instanceof ProduceResponseData produced) {
                closeIfFailed(produced);
            }
            work();
            chargeIfWaiting(openRequest);
        } catch (RuntimeException e) {
            drop(e);
        }
    }

    /** Short requests can have long answers, which pile up behind one that waits. A fetch's records have been charged as they were read. */
    private void chargeIfWaiting(OpenRequest request) {
        if (request.answer != null && request.header.apiKey() != ApiKeys.FETCH && unanswered.contains(request)) {
            long bytes = (long) GROWTH_OF_AN_ANSWER
                    * request.answer.size(new ObjectSerializationCache(), request.header.apiVersion());
            charge(bytes);
            request.bytes += bytes;
            unansweredBytes += bytes;
        }
    }

    /** With {@code acks=0}, a closed connection is the only sign of a failure that the client can get. */
    private void closeIfFailed(ProduceResponseData answer) {
        answer.responses().stream()
                .flatMap(topic -> topic.partitionResponses().stream())
                .filter(part -> part.errorCode() != Errors.NONE.code())
                .forEach(part -> {
                    if (part.errorCode() == Errors.REQUEST_TIMED_OUT.code()) {
                        // To close would drop all that has waited in the socket through an outage.
                        LOG.warn("A batch with acks=0 failed, or its outcome is unknown. {}", part.errorMessage());
                    } else {
                        closeAndSay("A batch with acks=0 failed. " + part.errorMessage());
                    }
                });
    }

    /** For a reason that the client is not told, and its operator needs. */
    private void closeAndSay(@Nullable String reason) {
        if (channel.isActive()) {
            LOG.warn("Closed the connection from {}. {}", channel.remoteAddress(), reason);
        }
        channel.close();
    }

    private boolean sendNext() {
        OpenRequest next = unanswered.peek();
        if (next == null || next.answer == null) {
            return false;
        }
        unanswered.remove();
        unansweredBytes -= next.bytes;
        release(next.bytes);
        if (next.wantsAnswer) {
            ResponseHeader header = next.header.toResponseHeader();
            ApiMessage answer = requestHandler == null ? next.answer : requestHandler.recheck(next.answer);
            ByteBuffer bytes =
                    RequestUtils.serialize(header.data(), header.headerVersion(), answer, next.header.apiVersion());
            int length = bytes.remaining();
            charge(length);
            channel.write(Unpooled.copyInt(length));
            var written = channel.writeAndFlush(Unpooled.wrappedBuffer(bytes));
            written.addListener(_ -> release(length));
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
        if (requestHandler != null) {
            requestHandler.close();
        }
        endTurn();
        unread.clear();
        unanswered.clear();
        release(chargedBytes);
    }
}
