package org.tallystick.gatewaysim;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.jspecify.annotations.Nullable;
import org.tallystick.gateway.habits.ClientSoftware;
import org.tallystick.gateway.wire.ConnectionHandle;
import org.tallystick.gateway.wire.Inflow;
import org.tallystick.gateway.wire.KafkaErrors;
import org.tallystick.gateway.wire.RequestHandler;
import org.tallystick.gateway.wire.ServedElsewhereException;
import org.tallystick.simulator.world.World;

/** A Kafka client's connection. It stands in for {@code KafkaConnection} too: answers go out in order, and are checked again as they do. */
final class KafkaLink implements Inflow {
    private static final class Call {
        final CompletableFuture<ApiMessage> received = new CompletableFuture<>();

        @Nullable
        ApiMessage answer;
    }

    private final World world;
    private final SimulatedGateway gateway;
    private final ClientSoftware software;
    private final SimulatedThread thread;
    private final List<Call> awaited = new ArrayList<>();
    private final Queue<Runnable> unread = new ArrayDeque<>();
    private final Queue<Call> unanswered = new ArrayDeque<>();
    private @Nullable RequestHandler handler;
    private long lastArrivalMicros;
    private long lastAnswerMicros;
    private boolean isClosed;
    private boolean isPaused;
    private boolean isHangingUp;

    KafkaLink(SimulatedGateway gateway) {
        this(gateway, ClientSoftware.JAVA);
    }

    KafkaLink(SimulatedGateway gateway, ClientSoftware software) {
        this.software = software;
        this.world = gateway.world;
        this.gateway = gateway;
        this.thread = world.dice().oneOf(gateway.threads);
        gateway.links.add(this);
    }

    boolean isClosed() {
        return isClosed;
    }

    int inFlight() {
        return awaited.size();
    }

    /** Fails if the connection closes first, as it does at the timeout. The gateway may still get the request then. */
    CompletableFuture<ApiMessage> ask(ApiMessage request, int version, long timeoutMicros) {
        var call = new Call();
        awaited.add(call);
        world.trace("client", () -> "asks " + gateway + ": " + request);
        toGateway(() -> unread.add(() -> take(call, request, (short) version)));
        gateway.requestsInTransitMicros += lastArrivalMicros - world.nowMicros();
        world.after(gateway.isAlive ? timeoutMicros : World.MILLISECOND, () -> {
            if (!call.received.isDone()) {
                close();
            }
        });
        return call.received;
    }

    private void toGateway(Runnable arrival) {
        long delayMicros =
                world.dice().anyScale(50, world.dice().chance(0.002) ? 6 * World.SECOND : 5 * World.MILLISECOND);
        lastArrivalMicros = Math.max(lastArrivalMicros, world.nowMicros() + delayMicros);
        world.after(lastArrivalMicros - world.nowMicros(), () -> onThread(arrival));
    }

    private void onThread(Runnable change) {
        thread.execute(() -> {
            change.run();
            while (!unread.isEmpty() && !isPaused && !isHangingUp) {
                unread.remove().run();
            }
            while (!unanswered.isEmpty() && unanswered.element().answer != null) {
                Call call = unanswered.remove();
                ApiMessage answer = Objects.requireNonNull(handler).recheck(Objects.requireNonNull(call.answer));
                world.trace(gateway, answer::toString);
                toClient(() -> {
                    awaited.remove(call);
                    call.received.complete(answer);
                });
            }
            if (isHangingUp && unanswered.isEmpty()) {
                toClient(this::close);
            }
        });
    }

    private void toClient(Runnable arrival) {
        lastAnswerMicros =
                Math.max(lastAnswerMicros, world.nowMicros() + world.dice().anyScale(50, 5 * World.MILLISECOND));
        world.after(lastAnswerMicros - world.nowMicros(), arrival);
    }

    private void take(Call call, ApiMessage data, short version) {
        if (handler == null) {
            handler = gateway.apps.open(
                    gateway.profile(),
                    gateway.memory,
                    thread,
                    "client",
                    new ConnectionHandle(world.nowMicros(), this::close),
                    this);
        }
        ApiKeys api = ApiKeys.forId(data.apiKey());
        AbstractRequest request =
                AbstractRequest.parseRequest(api, version, MessageUtil.toByteBufferAccessor(data, version)).request;
        try {
            var _ = handler.answer(new RequestHeader(api, version, "client", 0), request, software, System.nanoTime())
                    .whenComplete((answer, error) -> onThread(() -> call.answer = error == null
                            ? answer
                            : request.getErrorResponse(0, KafkaErrors.asKafkas(error))
                                    .data()));
            unanswered.add(call);
        } catch (ServedElsewhereException e) {
            isHangingUp = true;
            unanswered.clear();
        }
    }

    @Override
    public void pauseUntil(CompletableFuture<?> resumed) {
        isPaused = true;
        var _ = resumed.whenComplete((_, _) -> onThread(() -> isPaused = false));
    }

    @Override
    public void hangUp() {
        onThread(() -> isHangingUp = true);
    }

    void close() {
        if (!isClosed) {
            isClosed = true;
            gateway.links.remove(this);
            awaited.forEach(call -> call.received.completeExceptionally(new IOException("The connection has closed")));
            toGateway(() -> {
                unread.clear();
                if (handler != null) {
                    handler.close();
                }
            });
        }
    }
}
