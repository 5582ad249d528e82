package org.tallystick.transport;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Accepts a few sockets, and no more until every loop has had a turn. So callers cannot hold up the open connections even by
 * the work of setting their sockets up. Those that must wait do so in the kernel's queue, at no cost. The handshakes
 * themselves are paced by {@link HandshakeScheduler}.
 */
final class AcceptLimiter extends ChannelInboundHandlerAdapter {
    static final int SOCKETS_PER_LOOP_TURN = 8;

    /** However long the turns take, each loop lets in one socket in this time, so that the queue still moves. */
    private static final long NANOS_PER_SOCKET = TimeUnit.MILLISECONDS.toNanos(20);

    private static final int MAX_SOCKETS_PER_LOOP_TURN = 128;

    private final List<Loop> loops;
    private long allowance;

    AcceptLimiter(List<Loop> loops) {
        this.loops = loops;
        allowance = (long) SOCKETS_PER_LOOP_TURN * loops.size();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object socket) {
        context.fireChannelRead(socket);
        if (--allowance != 0) {
            return;
        }
        context.channel().config().setAutoRead(false);
        long closedAtNanos = System.nanoTime();
        var busy = new AtomicInteger(loops.size());
        for (Loop loop : loops) {
            // A timer rather than a task, which could run before the loop has looked at its sockets again.
            loop.schedule(
                    () -> {
                        if (busy.decrementAndGet() == 0) {
                            context.executor().execute(() -> reopen(context, System.nanoTime() - closedAtNanos));
                        }
                    },
                    1000);
        }
    }

    private void reopen(ChannelHandlerContext context, long turnNanos) {
        long perLoop =
                Math.min(MAX_SOCKETS_PER_LOOP_TURN, Math.max(SOCKETS_PER_LOOP_TURN, turnNanos / NANOS_PER_SOCKET));
        allowance = perLoop * loops.size();
        context.channel().config().setAutoRead(true);
    }
}
