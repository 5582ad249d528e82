package org.tallystick.gateway;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.utils.Utils;
import org.tallystick.gateway.wire.KafkaErrors;
import org.tallystick.ledger.roster.Address;

/**
 * Passes one connection's batches with {@code acks=0} on to the gateway that serves the app, where that needs no login. kafkajs takes no
 * closed connection for a sign that the leader has changed, so it would send them here for minutes.
 *
 * <p>P2: a handshake follows each batch, and is answered only once the batch is settled. The client's question for the leader waits for that,
 * so what it then sends there overtakes nothing. The connection's thread calls it.
 */
final class HolderRelay {
    private static final Executor BLOCKING = Thread::startVirtualThread;
    private static final int CONNECT_MILLIS = 5000;
    private static final int LOOK_INTERVAL_MILLIS = 1000;
    private static final int MAX_ANSWER_BYTES = 1 << 16;
    private static final short FIRST_NAMED_HANDSHAKE = 3;

    /** Batches of a client with a name are never passed on, so none goes round in a circle. */
    private static final byte[] HANDSHAKE = framed(new ApiVersionsRequest(
                    new ApiVersionsRequestData()
                            .setClientSoftwareName("tallystick-gateway")
                            .setClientSoftwareVersion("1"),
                    FIRST_NAMED_HANDSHAKE)
            .serializeWithHeader(new RequestHeader(ApiKeys.API_VERSIONS, FIRST_NAMED_HANDSHAKE, "", 0)));

    private final Socket socket = new Socket();
    private final Supplier<CompletableFuture<Address>> locate;

    /** Both complete with the holder's address. After a failure, all that follows fails too. */
    private CompletableFuture<Address> written;

    private CompletableFuture<Address> settled;

    /** @param locate where the app's clients should go */
    HolderRelay(Supplier<CompletableFuture<Address>> locate) {
        this.locate = locate;
        this.written = locate.get().thenApplyAsync(this::connect, BLOCKING);
        this.settled = written.thenApplyAsync(this::awaitHandshake, BLOCKING);
    }

    CompletableFuture<ProduceResponseData> pass(RequestHeader header, ProduceRequest request) {
        written = written.thenApplyAsync(holder -> send(holder, framed(request.serializeWithHeader(header))), BLOCKING);
        // It does not wait for the write, which a frozen holder would block.
        settled = settled.thenApplyAsync(this::awaitHandshake, BLOCKING);
        return settled.handle((_, error) -> {
            if (error != null) {
                throw Errors.NOT_LEADER_OR_FOLLOWER.exception(
                        "It could not be passed on to the gateway that serves the app: "
                                + KafkaErrors.causeOf(error).getMessage());
            }
            return new ProduceResponseData();
        });
    }

    /** What it has been given still goes out. */
    void close() {
        var _ = settled.whenComplete((_, _) -> Utils.closeQuietly(socket, "the connection to the holder"));
    }

    private Address connect(Address holder) {
        try {
            socket.connect(new InetSocketAddress(holder.host(), holder.port()), CONNECT_MILLIS);
            socket.setTcpNoDelay(true);
            socket.setSoTimeout(LOOK_INTERVAL_MILLIS);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return send(holder, new byte[0]);
    }

    private Address send(Address holder, byte[] frame) {
        try {
            socket.getOutputStream().write(frame);
            socket.getOutputStream().write(HANDSHAKE);
            return holder;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Address awaitHandshake(Address holder) {
        try {
            int length = read(holder, Integer.BYTES).getInt();
            if (length < 0 || length > MAX_ANSWER_BYTES) {
                throw new IOException(holder + " does not answer as a gateway without TLS does");
            }
            var _ = read(holder, length);
            return holder;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** It waits through an outage, for which the holder keeps such batches, but not for a holder that has been replaced. */
    private ByteBuffer read(Address holder, int length) throws IOException {
        var bytes = new byte[length];
        for (int filled = 0; filled < length; ) {
            try {
                int count = socket.getInputStream().read(bytes, filled, length - filled);
                if (count < 0) {
                    throw new EOFException(holder + " has closed the connection");
                }
                filled += count;
            } catch (SocketTimeoutException silence) {
                if (!locate.get().join().equals(holder)) {
                    throw silence;
                }
            }
        }
        return ByteBuffer.wrap(bytes);
    }

    private static byte[] framed(ByteBuffer request) {
        return ByteBuffer.allocate(Integer.BYTES + request.remaining())
                .putInt(request.remaining())
                .put(request)
                .array();
    }
}
