package org.tallystick.gateway.wire;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.util.function.Supplier;

/** Answers a connection that ends its output without a byte, as a gateway's probe does. It steps aside for any other. */
final class ProbeAnswer extends ChannelInboundHandlerAdapter {
    private final Supplier<ProbeReport> report;

    ProbeAnswer(Supplier<ProbeReport> report) {
        this.report = report;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        context.channel().config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        context.channel().config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, false);
        context.fireChannelRead(bytes);
        context.pipeline().remove(this);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            context.writeAndFlush(Unpooled.wrappedBuffer(report.get().encode())).addListener(_ -> context.close());
        } else {
            context.fireUserEventTriggered(event);
        }
    }
}
