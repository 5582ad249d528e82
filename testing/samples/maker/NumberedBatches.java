import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.utils.Utils;

/**
 * Twelve idempotent producers take turns to send "run 0" to "run 23" through the gateway at an address. That is more than get a
 * publisher ID each, so the claim holds runs. It prints their producer IDs.
 */
public final class NumberedBatches {
    private static final int PRODUCERS = 12;

    public static void main(String[] args) throws IOException {
        try (var socket = new Socket(Utils.getHost(args[0]), Utils.getPort(args[0]))) {
            ask(socket, new ApiVersionsRequestData().setClientSoftwareName("apache-kafka-java").setClientSoftwareVersion("4.4.0"), 3);
            long[] ids = new long[PRODUCERS];
            for (int i = 0; i < PRODUCERS; i++) {
                var request = new InitProducerIdRequestData().setTransactionalId(null).setTransactionTimeoutMs(1);
                ids[i] = ((InitProducerIdResponseData) ask(socket, request, 1)).producerId();
                System.out.println(ids[i]);
            }
            for (int i = 0; i < 2 * PRODUCERS; i++) {
                var records = MemoryRecords.withIdempotentRecords(
                        Compression.NONE, ids[i % PRODUCERS], (short) 0, i / PRODUCERS, new SimpleRecord(1, Utils.utf8("run " + i)));
                var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(60_000);
                request.topicData().add(new ProduceRequestData.TopicProduceData()
                        .setName("customs.runs")
                        .setPartitionData(List.of(new ProduceRequestData.PartitionProduceData().setRecords(records))));
                ask(socket, request, 9);
            }
        }
    }

    private static ApiMessage ask(Socket socket, ApiMessage request, int version) throws IOException {
        var header = new RequestHeader(ApiKeys.forId(request.apiKey()), (short) version, "sample", 1);
        byte[] frame = Utils.toArray(RequestUtils.serialize(header.data(), header.headerVersion(), request, (short) version));
        var out = new DataOutputStream(socket.getOutputStream());
        out.writeInt(frame.length);
        out.write(frame);
        var in = new DataInputStream(socket.getInputStream());
        AbstractResponse answer = AbstractResponse.parseResponse(ByteBuffer.wrap(in.readNBytes(in.readInt())), header);
        if (!List.of(Errors.NONE).containsAll(answer.errorCounts().keySet())) {
            throw new IOException("The gateway answered " + answer);
        }
        return answer.data();
    }
}
