package org.tallystick.client;

import java.security.SecureRandom;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.tallystick.client.engine.ClientEngine;
import org.tallystick.client.engine.route.Network;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Identity;
import org.tallystick.ledger.proof.ProofCache;

/** Runs one engine on one network thread: it supplies the time, the turns, and the connections. */
final class EngineDriver implements Runnable {
    private static final SecureRandom SEEDS = new SecureRandom();

    /** So that a thread that sends without pause cannot keep the loop from its other clients. */
    private static final int MAX_INPUTS_PER_TURN = 1024;

    /** Touch it only within an input. */
    final ClientEngine engine;

    final Network network;

    private final EngineThread thread;
    private final boolean ownsSockets;

    private final Queue<Runnable> inputs = new ConcurrentLinkedQueue<>();

    /** Whether a turn has been asked for that has not begun. That turn sees every input submitted until then. */
    private final AtomicBoolean isTurnRequested = new AtomicBoolean();

    private long dueMicros = ClientEngine.NEVER;
    private long timerAtMicros = ClientEngine.NEVER;
    private boolean isInTurn;

    /** @param ownsSockets whether its connections are on the same thread */
    EngineDriver(
            EngineThread thread,
            boolean ownsSockets,
            BiFunction<EngineDriver, ProofCache, Network> networkOf,
            Identity identity,
            ClientOptions options) {
        ProofCache proofs = options.proofsOrNew();
        this.thread = thread;
        this.ownsSockets = ownsSockets;
        this.network = networkOf.apply(this, proofs);
        this.engine = new ClientEngine(
                identity,
                options.withProofs(proofs).withListener(new GuardedListener(options.listener())),
                network,
                new SplittableRandom(SEEDS.nextLong()));
    }

    boolean isOwnThread() {
        return thread.isCurrentThread();
    }

    /** From any thread. Inputs run in order. From one of this client's own callbacks, an input takes effect at once. */
    void submit(Runnable input) {
        if (isOwnThread() && isInTurn && inputs.isEmpty()) {
            input.run();
            return;
        }
        inputs.add(input);
        requestTurn();
    }

    /** If the input throws, the future fails with that. */
    <T> CompletableFuture<T> call(Supplier<CompletableFuture<T>> input) {
        var result = new CompletableFuture<T>();
        submit(() -> CompletableFuture.completedFuture(input)
                .thenCompose(Supplier::get)
                .whenComplete((value, error) -> {
                    if (error == null) {
                        result.complete(value);
                    } else {
                        result.completeExceptionally(error instanceof CompletionException ? error.getCause() : error);
                    }
                }));
        return result;
    }

    /** Whether its connections are on the engine's thread. */
    boolean ownsSockets() {
        return ownsSockets;
    }

    /** Runs a task on the engine's thread, once it has finished any current turn and so has completed its futures. */
    void execute(Runnable task) {
        thread.execute(task);
    }

    /** Before an input from the network. */
    void setTime() {
        engine.setTime(SharedTimers.nowMicros(), System.currentTimeMillis());
    }

    /** Takes a turn. */
    @Override
    public void run() {
        if (isInTurn) {
            requestTurn();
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
                requestTurn();
            }
        }
    }

    private void requestTurn() {
        if (!isTurnRequested.getAndSet(true)) {
            thread.execute(() -> {
                isTurnRequested.set(false);
                run();
            });
        }
    }

    /** A timer that is too early is left alone. When it rings, the engine has usually lost interest. */
    private void wakeAt(long micros) {
        dueMicros = micros;
        if (micros < timerAtMicros) {
            long atMicros = SharedTimers.rounded(micros, SharedTimers.nowMicros());
            if (atMicros < timerAtMicros) {
                timerAtMicros = atMicros;
                thread.set(this, atMicros);
            }
        }
    }

    void onTimer(long atMicros) {
        if (atMicros != timerAtMicros) {
            return;
        }
        timerAtMicros = ClientEngine.NEVER;
        if (dueMicros <= atMicros) {
            run();
        } else {
            wakeAt(dueMicros);
        }
    }
}
