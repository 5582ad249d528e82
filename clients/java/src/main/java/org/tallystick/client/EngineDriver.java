package org.tallystick.client;

import java.security.SecureRandom;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReferenceFieldUpdater;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.ClientEngine;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Identity;
import org.tallystick.ledger.proof.ProofCache;
import org.tallystick.transport.Loop;
import org.tallystick.transport.Transport;

/** Runs one engine on one network thread: it supplies the time, the turns, and the connections. */
final class EngineDriver implements Runnable {
    private static final SecureRandom SEEDS = new SecureRandom();
    private static final AtomicReferenceFieldUpdater<EngineDriver, Input> NEWEST =
            AtomicReferenceFieldUpdater.newUpdater(EngineDriver.class, Input.class, "newest");

    /** So that a thread that sends without pause cannot keep the loop from its other clients. */
    private static final int MAX_INPUTS_PER_TURN = 1024;

    private static final class Input {
        final Runnable task;

        @Nullable
        Input next;

        Input(Runnable task) {
            this.task = task;
        }
    }

    /** Touch it only within an input. */
    final ClientEngine engine;

    final TlsNetwork network;

    private final Loop loop;
    private final SharedTimers sharedTimers;
    private final boolean ownsSockets;

    /** What other threads have submitted, newest first. Whoever finds it empty asks for a turn. */
    private volatile @Nullable Input newest;

    /** What has been taken from {@link #newest} and not run yet, oldest first. */
    private @Nullable Input taken;

    private long dueMicros = ClientEngine.NEVER;
    private long timerAtMicros = ClientEngine.NEVER;
    private boolean isInTurn;
    private boolean willContinue;

    /** @param sockets the thread for its connections */
    EngineDriver(
            Transport transport,
            SharedTimers sharedTimers,
            Loop sockets,
            Executor helpers,
            Identity identity,
            ClientOptions options) {
        ProofCache proofs = options.proofsOrNew();
        this.loop = sharedTimers.loop;
        this.sharedTimers = sharedTimers;
        this.ownsSockets = sockets.equals(loop);
        this.network = new TlsNetwork(
                transport,
                sockets,
                identity,
                (roster, receiver) -> new FrameReader(this, receiver, helpers, roster, proofs));
        this.engine =
                new ClientEngine(identity, options.withProofs(proofs), network, new SplittableRandom(SEEDS.nextLong()));
    }

    boolean isOwnThread() {
        return loop.isCurrentThread();
    }

    /** From any thread. Inputs run in order. From one of this client's own callbacks, an input takes effect at once. */
    void submit(Runnable input) {
        if (isOwnThread() && isInTurn && taken == null && newest == null) {
            input.run();
            return;
        }
        var added = new Input(input);
        Input before;
        do {
            before = newest;
            added.next = before;
        } while (!NEWEST.compareAndSet(this, before, added));
        if (before == null) {
            loop.execute(this);
        }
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

    /** Whether its connections are on the engine's thread. */
    boolean ownsSockets() {
        return ownsSockets;
    }

    /** Runs a task on the engine's thread, once it has finished any current turn and so has completed its futures. */
    void execute(Runnable task) {
        loop.execute(task);
    }

    /** Before an input from the network. */
    void setTime() {
        engine.setTime(SharedTimers.nowMicros(), System.currentTimeMillis());
    }

    /** Takes a turn. */
    @Override
    public void run() {
        if (isInTurn) {
            continueLater();
            return;
        }
        isInTurn = true;
        boolean isFinished = false;
        try {
            setTime();
            Input input;
            for (int i = 0; i < MAX_INPUTS_PER_TURN && (input = nextInput()) != null; i++) {
                input.task.run();
            }
            wakeAt(engine.finishTurn());
            isFinished = taken == null && newest == null;
        } finally {
            isInTurn = false;
            if (!isFinished) {
                continueLater();
            }
        }
    }

    private void continueLater() {
        if (!willContinue) {
            willContinue = true;
            loop.execute(() -> {
                willContinue = false;
                run();
            });
        }
    }

    private @Nullable Input nextInput() {
        Input oldest = taken;
        if (oldest == null && newest != null) {
            for (Input rest = NEWEST.getAndSet(this, null); rest != null; ) {
                Input older = rest.next;
                rest.next = oldest;
                oldest = rest;
                rest = older;
            }
        }
        taken = oldest == null ? null : oldest.next;
        return oldest;
    }

    /** A timer that is too early is left alone. When it rings, the engine has usually lost interest. */
    private void wakeAt(long micros) {
        dueMicros = micros;
        if (micros < timerAtMicros) {
            long atMicros = SharedTimers.rounded(micros, SharedTimers.nowMicros());
            if (atMicros < timerAtMicros) {
                timerAtMicros = atMicros;
                sharedTimers.set(this, atMicros);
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
