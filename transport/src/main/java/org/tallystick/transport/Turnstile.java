package org.tallystick.transport;

import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Accepts a few sockets, and no more until every loop has had a turn. A handshake costs as much as dozens of messages. If
 * handshakes could hold up the open connections, their owners would give up on them and add to the handshakes. Sockets
 * that must wait do so in the kernel's queue, at no cost.
 */
final class Turnstile extends ChannelInboundHandlerAdapter {
    static final int SOCKETS_PER_LOOP_TURN = 8;

    private final List<Loop> loops;
    private int accepted;

    Turnstile(List<Loop> loops) {
        this.loops = loops;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object socket) {
        context.fireChannelRead(socket);
        if (++accepted % (SOCKETS_PER_LOOP_TURN * loops.size()) != 0) {
            return;
        }
        ChannelConfig config = context.channel().config();
        config.setAutoRead(false);
        var busy = new AtomicInteger(loops.size());
        for (Loop loop : loops) {
            // A timer rather than a task, which could run before the loop has looked at its sockets again.
            loop.schedule(
                    () -> {
                        if (busy.decrementAndGet() == 0) {
                            context.executor().execute(() -> config.setAutoRead(true));
                        }
                    },
                    1000);
        }
    }
}
