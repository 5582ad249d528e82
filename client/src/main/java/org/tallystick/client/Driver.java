package org.tallystick.client;

import java.security.SecureRandom;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.ClientEngine;
import org.tallystick.client.engine.Identity;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.ledger.proof.ProofCache;
import org.tallystick.transport.Loop;
import org.tallystick.transport.Transport;

/** Runs one engine on one network thread: it supplies the time, the turns, and the connections. */
final class Driver {
    private static final SecureRandom SEEDS = new SecureRandom();
    private static final long EPOCH_NANOS = System.nanoTime();

    /** So that a thread that sends without pause cannot keep the loop from its other clients. */
    private static final int MAX_INPUTS_PER_TURN = 1024;

    /** Touch it only within an input. */
    final ClientEngine engine;

    private final Loop loop;
    private final Queue<Runnable> inputs = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isTurnQueued = new AtomicBoolean();
    private @Nullable Future<?> timer;
    private long timerAtMicros = ClientEngine.NEVER;
    private boolean isInTurn;

    Driver(Transport transport, Executor helpers, Identity identity, ClientOptions options) {
        ProofCache proofs = options.proofsOrNew();

        this.loop = transport.nextLoop();
        var network = new TlsNetwork(
                transport,
                loop,
                identity,
                receiver -> new FrameReader(this, receiver, helpers, identity.roster(), proofs));
        this.engine =
                new ClientEngine(identity, options.withProofs(proofs), network, new SplittableRandom(SEEDS.nextLong()));
    }

    boolean isOwnThread() {
        return loop.isCurrentThread();
    }

    /** From any thread. Inputs run in order. From one of this client's own callbacks, an input takes effect at once. */
    void submit(Runnable input) {
        if (isOwnThread() && isInTurn && inputs.isEmpty()) {
            input.run();
            return;
        }
        inputs.add(input);
        queueTurn();
    }

    <T> CompletableFuture<T> call(Supplier<CompletableFuture<T>> input) {
        var result = new CompletableFuture<T>();
        submit(() -> input.get().whenComplete((value, error) -> {
            if (error == null) {
                result.complete(value);
            } else {
                result.completeExceptionally(error);
            }
        }));
        return result;
    }

    /** Runs a task once the engine has finished its current turn, and so has completed its futures. */
    void afterTurn(Runnable task) {
        loop.execute(task);
    }

    private void queueTurn() {
        if (isTurnQueued.compareAndSet(false, true)) {
            loop.execute(() -> {
                isTurnQueued.set(false);
                turn();
            });
        }
    }

    /** Before an input from the network. */
    void setTime() {
        engine.setTime(nowMicros(), System.currentTimeMillis());
    }

    void turn() {
        if (isInTurn) {
            queueTurn();
            return;
        }
        isInTurn = true;
        boolean isFinished = false;
        try {
            setTime();
            Runnable input;
            for (int i = 0; i < MAX_INPUTS_PER_TURN && (input = inputs.poll()) != null; i++) {
                input.run();
            }
            wakeAt(engine.finishTurn());
            isFinished = inputs.isEmpty();
        } finally {
            isInTurn = false;
            if (!isFinished) {
                queueTurn();
            }
        }
    }

    /** A timer that is too early is left alone: it costs one empty turn, which is less than moving it each time. */
    private void wakeAt(long micros) {
        if (micros >= timerAtMicros) {
            return;
        }
        if (timer != null) {
            timer.cancel(false);
        }
        timerAtMicros = micros;
        timer = loop.schedule(
                () -> {
                    timer = null;
                    timerAtMicros = ClientEngine.NEVER;
                    turn();
                },
                micros - nowMicros());
    }

    private static long nowMicros() {
        return (System.nanoTime() - EPOCH_NANOS) / 1000;
    }
}
