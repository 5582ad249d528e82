package org.tallystick.acceptance.kafka;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.InitProducerIdResponse;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.ProduceResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.utils.Utils;

/** Speaks Kafka's protocol by hand, to send what no client would, or exactly when. */
final class RawKafkaClient implements AutoCloseable {
    private static final short PRODUCE_VERSION = 9;
    private static final short COMMIT_VERSION = 8;
    private static final short FETCH_VERSION = 11;
    private static final short METADATA_VERSION = 6;

    private final Socket socket;
    private String clientId = "by-hand";

    RawKafkaClient(int port) throws IOException {
        this(new Socket("127.0.0.1", port));
    }

    RawKafkaClient(Socket socket) throws IOException {
        this.socket = socket;
        socket.setSoTimeout((int) GatewayRig.PATIENCE.toMillis());
    }

    void setClientId(String id) {
        clientId = id;
    }

    static byte[] encode(ApiMessage request, short version) {
        return encode(request, version, "by-hand");
    }

    private static byte[] encode(ApiMessage request, short version, String clientId) {
        var header = new RequestHeader(ApiKeys.forId(request.apiKey()), version, clientId, 1);
        ByteBuffer bytes = RequestUtils.serialize(header.data(), header.headerVersion(), request, version);
        return Utils.toArray(bytes);
    }

    static ProduceRequestData batchOf(String topic, MemoryRecords records) {
        var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs((int) GatewayRig.PATIENCE.toMillis());
        request.topicData()
                .add(new TopicProduceData()
                        .setName(topic)
                        .setPartitionData(List.of(new PartitionProduceData().setRecords(records))));
        return request;
    }

    static MemoryRecords records(Compression codec, long producer, int epoch, int sequence, String... values) {
        return MemoryRecords.withIdempotentRecords(
                codec,
                producer,
                (short) epoch,
                sequence,
                Arrays.stream(values)
                        .map(value -> new SimpleRecord(1, value.getBytes(StandardCharsets.UTF_8)))
                        .toArray(SimpleRecord[]::new));
    }

    void send(byte[] frame) throws IOException {
        socket.getOutputStream()
                .write(ByteBuffer.allocate(Integer.BYTES + frame.length)
                        .putInt(frame.length)
                        .put(frame)
                        .array());
    }

    /** Without this it has no name, like kafkajs. */
    void introduceAs(String software) throws IOException {
        send(encode(
                new ApiVersionsRequestData().setClientSoftwareName(software).setClientSoftwareVersion("1"), (short) 3));
        short code = receive().getShort(Integer.BYTES);
        if (code != 0) {
            throw new IOException("The handshake failed with " + Errors.forCode(code));
        }
    }

    /** Only a recovery makes a gateway tell such an ID from one that is made up. */
    static long newProducerId(int port) throws IOException {
        try (var client = new RawKafkaClient(port)) {
            client.send(encode(
                    new InitProducerIdRequestData().setTransactionalId(null).setTransactionTimeoutMs(1), (short) 1));
            var header = new RequestHeader(ApiKeys.INIT_PRODUCER_ID, (short) 1, "", 1);
            return ((InitProducerIdResponse) AbstractResponse.parseResponse(client.receive(), header))
                    .data()
                    .producerId();
        }
    }

    void beginHandshake() throws IOException {
        beginHandshake((short) 1);
    }

    void beginHandshake(short version) throws IOException {
        send(encode(new SaslHandshakeRequestData().setMechanism("PLAIN"), version));
        receive();
    }

    /** Does not wait for the verdict. */
    void sendPassword(String user, String password) throws IOException {
        send(encode(
                new SaslAuthenticateRequestData()
                        .setAuthBytes(("\0" + user + "\0" + password).getBytes(StandardCharsets.UTF_8)),
                (short) 1));
    }

    ByteBuffer receive() throws IOException {
        var in = new DataInputStream(socket.getInputStream());
        return ByteBuffer.wrap(in.readNBytes(in.readInt()));
    }

    /** Returns when the connection has closed. */
    void discardAnswers() {
        try {
            socket.getInputStream().transferTo(OutputStream.nullOutputStream());
        } catch (IOException e) {
            // The sender notices that too.
        }
    }

    /** Closes its side. The gateway has read all that was sent by the time that it closes the other. */
    void awaitHangingUpOn() throws IOException {
        socket.shutdownOutput();
        discardAnswers();
    }

    /** Sends all but the last byte of a request of this length. */
    void sendUnfinished(int length) throws IOException {
        socket.getOutputStream()
                .write(ByteBuffer.allocate(Integer.BYTES + length - 1)
                        .putInt(length)
                        .array());
    }

    /** The offset, or the error's name. */
    String produce(String topic, MemoryRecords records) throws IOException {
        sendBatch(topic, records);
        return receiveOutcome();
    }

    void sendBatch(String topic, MemoryRecords records) throws IOException {
        send(encode(batchOf(topic, records), PRODUCE_VERSION, clientId));
    }

    void sendBatch(String topic, int partition, MemoryRecords records) throws IOException {
        sendBatches(topic, Map.of(partition, records));
    }

    void sendBatches(String topic, Map<Integer, MemoryRecords> byPartition) throws IOException {
        var parts = new ArrayList<PartitionProduceData>();
        byPartition.forEach((index, records) ->
                parts.add(new PartitionProduceData().setIndex(index).setRecords(records)));
        ProduceRequestData request = batchOf(topic, MemoryRecords.EMPTY);
        request.topicData().iterator().next().setPartitionData(parts);
        send(encode(request, PRODUCE_VERSION, clientId));
    }

    void sendCommit(String group, String topic, long offset) throws IOException {
        sendCommit(group, "", -1, topic, offset);
    }

    void sendCommit(String group, String consumer, int generation, String topic, long offset) throws IOException {
        var part = new OffsetCommitRequestPartition().setCommittedOffset(offset);
        var request = new OffsetCommitRequestData()
                .setGroupId(group)
                .setMemberId(consumer)
                .setGenerationIdOrMemberEpoch(generation)
                .setTopics(List.of(new OffsetCommitRequestTopic().setName(topic).setPartitions(List.of(part))));
        send(encode(request, COMMIT_VERSION));
    }

    /** Of one partition, which is fetched from offset 0. Another one is fetched along with it, but only its first record. */
    FetchResponseData.PartitionData fetch(String topic, int partition, int other) throws IOException {
        var request = new FetchRequestData()
                .setMaxWaitMs(100)
                .setTopics(List.of(new FetchTopic()
                        .setTopic(topic)
                        .setPartitions(List.of(
                                new FetchPartition().setPartition(partition).setPartitionMaxBytes(1 << 20),
                                new FetchPartition().setPartition(other).setPartitionMaxBytes(1)))));
        return fetchFirstOf(request);
    }

    FetchResponseData.PartitionData fetchFirstOf(FetchRequestData request) throws IOException {
        send(encode(request, FETCH_VERSION));
        var answer = (FetchResponse)
                AbstractResponse.parseResponse(receive(), new RequestHeader(ApiKeys.FETCH, FETCH_VERSION, "", 1));
        return answer.data().responses().getFirst().partitions().getFirst();
    }

    long fetchHighWatermark(String topic, int partition, int other) throws IOException {
        return fetch(topic, partition, other).highWatermark();
    }

    /** The ID under which the gateway lists itself. */
    int askForBrokerId() throws IOException {
        return askForBroker().nodeId();
    }

    MetadataResponseData.MetadataResponseBroker askForBroker() throws IOException {
        send(encode(new MetadataRequestData(), METADATA_VERSION));
        var answer = (MetadataResponse)
                AbstractResponse.parseResponse(receive(), new RequestHeader(ApiKeys.METADATA, METADATA_VERSION, "", 1));
        return answer.data().brokers().iterator().next();
    }

    Errors receiveCommitOutcome() throws IOException {
        var answer = AbstractResponse.parseResponse(
                receive(), new RequestHeader(ApiKeys.OFFSET_COMMIT, COMMIT_VERSION, "", 1));
        return answer.errorCounts().keySet().iterator().next();
    }

    String receiveOutcome() throws IOException {
        return receiveOutcomes().getFirst();
    }

    List<String> receiveOutcomes() throws IOException {
        var answer = (ProduceResponse)
                AbstractResponse.parseResponse(receive(), new RequestHeader(ApiKeys.PRODUCE, PRODUCE_VERSION, "", 1));
        return answer.data().responses().iterator().next().partitionResponses().stream()
                .map(part -> part.errorCode() == 0
                        ? Long.toString(part.baseOffset())
                        : Errors.forCode(part.errorCode()).name())
                .toList();
    }

    /** The outcome of a batch that is logged at this offset after the first recovery. */
    static String afterARecovery(long offset) {
        return Long.toString((1L << 48) + offset);
    }

    /** Whether the gateway has neither answered nor hung up. */
    boolean isQuiet() {
        try {
            socket.setSoTimeout(1);
            var _ = socket.getInputStream().read();
            return false;
        } catch (IOException e) {
            return e instanceof SocketTimeoutException;
        }
    }

    /** Waits briefly for an answer or for the gateway to hang up, so that it gets to work on what was sent. */
    void linger() throws IOException {
        socket.setSoTimeout(5);
        try {
            var _ = socket.getInputStream().read();
        } catch (IOException e) {
            // Any outcome will do.
        }
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }

    /** Sends the batch again for as long as it is told to. */
    String produceUntilSettled(String topic, int partition, MemoryRecords records) throws IOException {
        long deadline = System.nanoTime() + GatewayRig.PATIENCE.toNanos();
        String outcome;
        do {
            sendBatch(topic, partition, records);
            outcome = receiveOutcome();
        } while (List.of("REQUEST_TIMED_OUT", "NOT_ENOUGH_REPLICAS").contains(outcome)
                && System.nanoTime() - deadline < 0);
        return outcome;
    }
}
