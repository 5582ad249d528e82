package org.tallystick.gateway.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tallystick.config.ClientProfile;
import org.tallystick.gateway.habits.ClientSoftware;
import org.tallystick.knownbugs.KnownBug;
import org.tallystick.ledger.log.Limits;
import org.tallystick.simulator.world.SimulatedMembers;

/** What one connection can make the gateway hold. */
class KafkaConnectionTest implements RequestHandler.Source, RequestHandler {
    private final UserShares shares = new UserShares(65_536);
    private final List<CompletableFuture<ApiMessage>> answers = new ArrayList<>();
    private final EmbeddedChannel channel = new EmbeddedChannel() {
        @Override
        protected SocketAddress remoteAddress0() {
            return InetSocketAddress.createUnresolved("client", 1);
        }
    };

    @BeforeEach
    void connect() {
        var members = SimulatedMembers.of(4);
        SimulatedMembers.App app = members.app(0, "desk");
        var profile = new ClientProfile(members.roster(), app.keys(), app.credential(), 0);
        var connection = new KafkaConnection(
                channel, new Login(new LoginPolicy.Open(profile), Runnable::run, this), shares, this);
        channel.pipeline().addLast(new RequestDecoder(connection), connection);
    }

    @Test
    void aProduceRequestFullOfTopicsIsNotParsed() {
        assertThatTopicsAreNotParsed(n -> Integer.toHexString(n * 0x9E3779B9));
    }

    @Test
    void norIsOneFullOfTheSameTopic() {
        assertThatTopicsAreNotParsed(_ -> "");
    }

    @Test
    void norIsAnyOtherRequestThatKafkasParserPutsInATable() {
        int protocols = 3000;
        ByteBuffer body = ByteBuffer.allocate(18 + 6 * protocols);
        // No group, two timeouts, no member and no type. Each protocol has no name and no bytes.
        body.putInt(14, protocols);

        send(ApiKeys.JOIN_GROUP, 2, body);

        assertThat(answers).isEmpty();
        assertThat(channel.isOpen()).isFalse();
    }

    private void assertThatTopicsAreNotParsed(IntFunction<String> nameOf) {
        int topics = 500_000;
        // No transaction, then acks and the timeout.
        ByteBuffer body = ByteBuffer.allocate(16 * topics)
                .putShort((short) -1)
                .putShort((short) 1)
                .putInt(1000)
                .putInt(topics);
        IntStream.range(0, topics)
                .mapToObj(nameOf)
                .forEach(name -> body.putShort((short) name.length())
                        .put(Utils.utf8(name))
                        .putInt(0));

        send(ApiKeys.PRODUCE, 3, body.flip());

        assertThat(answers).isEmpty();
        assertThat(channel.isOpen()).isFalse();
    }

    /** The answer's size does not depend on the request's, and it is built on a thread that all users share. */
    @Test
    void aUserCannotHaveHundredsOfListsOfAllTopicsBuiltAtOnceWithoutPayingForThem() {
        long freeAtFirst = shares.freeBytes();

        IntStream.range(0, 200)
                .forEach(_ -> send(
                        ApiKeys.METADATA, 1, ByteBuffer.allocate(Integer.BYTES).putInt(0, -1)));

        // Each list of 6,000 partitions takes about that much.
        assertThat(freeAtFirst - shares.freeBytes()).isGreaterThanOrEqualTo((answers.size() - 1L) * Limits.MIB / 2);
    }

    /** A user may have thousands of connections. */
    @KnownBug("KC-12")
    @Test
    void norOneOnEachConnection() {
        long freeAtFirst = shares.freeBytes();

        send(ApiKeys.METADATA, 1, ByteBuffer.allocate(Integer.BYTES).putInt(0, -1));

        assertThat(freeAtFirst - shares.freeBytes()).isGreaterThanOrEqualTo(Limits.MIB / 2);
    }

    @Test
    void anAnswerIsChargedWhileItWaitsBehindAnother() {
        long freeAtFirst = shares.freeBytes();
        send(ApiKeys.METADATA, 1, ByteBuffer.allocate(Integer.BYTES));
        send(ApiKeys.METADATA, 1, ByteBuffer.allocate(Integer.BYTES));
        var large = new MetadataResponseData();
        large.topics()
                .add(new MetadataResponseTopic()
                        .setPartitions(Collections.nCopies(100_000, new MetadataResponsePartition())));

        long freeWhileBuilt = shares.freeBytes();
        answers.getLast().complete(large);
        channel.runPendingTasks();
        assertThat(shares.freeBytes()).isLessThan(freeWhileBuilt - Limits.MIB);

        answers.getFirst().complete(new MetadataResponseData());
        channel.runPendingTasks();
        assertThat(shares.freeBytes()).isEqualTo(freeAtFirst);
    }

    @Test
    void anUnknownOutcomeDoesNotDropTheUnansweredBatchesBehindItThoughARefusalDoes() {
        failABatchWithoutAcks(Errors.REQUEST_TIMED_OUT);
        assertThat(channel.isOpen()).isTrue();

        failABatchWithoutAcks(Errors.TOPIC_AUTHORIZATION_FAILED);
        assertThat(channel.isOpen()).isFalse();
    }

    /** franz-go asks again, and so gives its name, only after such an answer. */
    @Test
    void aHandshakeOfALaterVersionIsToldOnlyWhichHandshakesAreTaken() {
        send(ApiKeys.API_VERSIONS, 6, ByteBuffer.allocate(8));

        ApiVersionsResponseData answer = answerToTheHandshake(0);

        assertThat(answer.errorCode()).isEqualTo(Errors.UNSUPPORTED_VERSION.code());
        assertThat(answer.apiKeys())
                .containsExactly(
                        new ApiVersion().setApiKey(ApiKeys.API_VERSIONS.id).setMaxVersion((short) 5));
    }

    @Test
    void aHandshakeOfVersionFiveIsTaken() {
        var handshake =
                new ApiVersionsRequestData().setClientSoftwareName("kgo").setClientSoftwareVersion("1");
        ByteBuffer body = MessageUtil.toByteBufferAccessor(handshake, (short) 5).buffer();
        // The header of this version ends with its count of tagged fields.
        send(
                ApiKeys.API_VERSIONS,
                5,
                ByteBuffer.allocate(1 + body.remaining())
                        .put((byte) 0)
                        .put(body)
                        .flip());

        ApiVersionsResponseData answer = answerToTheHandshake(5);

        assertThat(answer.errorCode()).isZero();
        assertThat(answer.apiKeys()).hasSameSizeAs(Apis.all());
    }

    private ApiVersionsResponseData answerToTheHandshake(int version) {
        channel.runPendingTasks();
        ByteBuf length = channel.readOutbound();
        ByteBuffer answer = channel.<ByteBuf>readOutbound().nioBuffer();
        assertThat(answer.remaining()).isEqualTo(length.readInt());
        return new ApiVersionsResponseData(new ByteBufferAccessor(answer.position(Integer.BYTES)), (short) version);
    }

    private void failABatchWithoutAcks(Errors error) {
        // No transaction, and zeros for acks, the timeout and the topics.
        send(ApiKeys.PRODUCE, 3, ByteBuffer.allocate(12).putShort(0, (short) -1));
        var part = new ProduceResponseData.PartitionProduceResponse().setErrorCode(error.code());
        var answer = new ProduceResponseData();
        answer.responses().add(new ProduceResponseData.TopicProduceResponse().setPartitionResponses(List.of(part)));
        answers.getLast().complete(answer);
        channel.runPendingTasks();
    }

    private void send(ApiKeys api, int version, ByteBuffer body) {
        var header = Unpooled.buffer()
                .writeShort(api.id)
                .writeShort(version)
                .writeInt(0)
                .writeShort(0);
        channel.writeInbound(Unpooled.wrappedBuffer(
                Unpooled.copyInt(header.readableBytes() + body.remaining()), header, Unpooled.wrappedBuffer(body)));
    }

    @Override
    public CompletableFuture<ApiMessage> answer(
            RequestHeader header, AbstractRequest request, ClientSoftware software, long beganAtNanos) {
        answers.add(new CompletableFuture<>());
        return answers.getLast();
    }

    @Override
    public RequestHandler open(
            ClientProfile profile,
            MemoryShare memory,
            ScheduledExecutorService thread,
            String clientHost,
            ConnectionHandle connection,
            Inflow inflow) {
        return this;
    }

    @Override
    public ApiMessage recheck(ApiMessage answer) {
        return answer;
    }

    @Override
    public CompletableFuture<Void> admit(ClientProfile profile) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void close() {}

    @Override
    public ProbeReport report() {
        throw new UnsupportedOperationException();
    }
}
