package org.tallystick.transport;

import io.netty.channel.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.tallystick.ledger.codec.Encodable;

/** One network thread. State touched only by its tasks and its connections' handlers needs no lock. */
public final class Loop implements Executor {
    final EventLoop eventLoop;
    final SendQueue sendQueue;
    final HandshakeScheduler handshakes;
    private final PollCoalescer coalescer;
    private final int index;
    private volatile boolean isGivenUp;

    Loop(EventLoop eventLoop, PollCoalescer coalescer, int index) {
        this.eventLoop = eventLoop;
        this.coalescer = coalescer;
        this.index = index;
        sendQueue = new SendQueue(this);
        handshakes = new HandshakeScheduler(this);
    }

    /** The same thread, for one {@link Transport#share}. */
    Loop(Loop shared, int index) {
        eventLoop = shared.eventLoop;
        coalescer = shared.coalescer;
        this.index = index;
        sendQueue = shared.sendQueue;
        handshakes = shared.handshakes;
    }

    /** Drops this share's tasks from now on, and returns once none of them is running. */
    void giveUp() {
        isGivenUp = true;
        eventLoop.submit(() -> {}).awaitUninterruptibly();
    }

    private Runnable unlessGivenUp(Runnable task, Runnable otherwise) {
        return () -> (isGivenUp ? otherwise : task).run();
    }

    /** Only on the loop. More work is on its way, so the loop should not sleep first. */
    void stayAwake() {
        coalescer.stayAwake();
    }

    /** Its place in {@link Transport#loops}. */
    public int index() {
        return index;
    }

    /** Only on the loop. Cheaper than {@link WireFrame#of}, but the frame must be sent at once, on connections of this loop. */
    public WireFrame encodeForNow(Encodable message) {
        return sendQueue.encode(message);
    }

    public boolean isCurrentThread() {
        return eventLoop.inEventLoop();
    }

    /** Runs the task later, never within this call; on a busy loop, at its next poll. Once the transport is closed, tasks are dropped. */
    @Override
    public void execute(Runnable task) {
        executeOrElse(() -> {}, task);
    }

    /** @param ifGivenUp runs in place of the task, if this loop's share has been closed by then */
    void executeOrElse(Runnable ifGivenUp, Runnable task) {
        try {
            eventLoop.execute(unlessGivenUp(task, ifGivenUp));
        } catch (RejectedExecutionException closed) {
            // Its connections are gone too, so nothing is left for the task to do.
        }
    }

    /** Like {@link #execute}, but a busy loop does not put it off. For a task that comes seldom, and that many wait for. */
    public void executePromptly(Runnable task) {
        execute(task);
        coalescer.endSleep();
    }

    public Future<?> schedule(Runnable task, long delayMicros) {
        try {
            return eventLoop.schedule(unlessGivenUp(task, () -> {}), delayMicros, TimeUnit.MICROSECONDS);
        } catch (RejectedExecutionException closed) {
            return CompletableFuture.failedFuture(closed);
        }
    }
}
