package org.tallystick.gateway.wire;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.DefaultEventLoopGroup;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.log.Limits;
import org.tallystick.transport.FileLimit;

/** The port that Kafka clients connect to. */
public final class KafkaListener implements AutoCloseable {
    private static final int READ_BYTES = 256 * Limits.KIB;

    private final EventLoopGroup threads;
    private final EventLoopGroup sharedThreads;
    private final PasswordChecks passwordChecks = new PasswordChecks();
    private final UserShares shares = new UserShares(FileLimit.ofThisProcess());
    private final @Nullable LoginFiles loginFiles;
    private final Channel port;
    private volatile RequestHandler.@Nullable Source sessions;

    /** It accepts nobody until {@link #open}. */
    public KafkaListener(InetSocketAddress address, LoginPolicy loginPolicy, int threadCount) throws IOException {
        if (loginPolicy instanceof LoginPolicy.Open && !address.getAddress().isLoopbackAddress()) {
            throw new IOException("Anyone who reaches " + address
                    + " could publish as this app, so only loopback may go without TLS and passwords");
        }
        loginFiles = loginPolicy instanceof LoginPolicy.ByPassword locked ? new LoginFiles(locked) : null;
        threads = new MultiThreadIoEventLoopGroup(
                threadCount, new DefaultThreadFactory("gateway", true), NioIoHandler.newFactory());
        sharedThreads = new DefaultEventLoopGroup(threadCount, new DefaultThreadFactory("gateway-apps", true));
        var bound = new ServerBootstrap()
                .group(threads)
                .channel(NioServerSocketChannel.class)
                .option(ChannelOption.AUTO_READ, false)
                .childOption(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new AdaptiveRecvByteBufAllocator(Limits.KIB, 16 * Limits.KIB, READ_BYTES))
                .childOption(ChannelOption.SO_KEEPALIVE, true)
                .childHandler(new ChannelInitializer<SocketChannel>() {
                    @Override
                    protected void initChannel(SocketChannel channel) {
                        RequestHandler.Source source = Objects.requireNonNull(sessions);
                        admit(channel, new Login(loginPolicy, passwordChecks.of(channel), source), source);
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        port = bound.channel();
        if (!bound.isSuccess()) {
            close();
            throw new IOException(
                    "Cannot listen on " + address + ": " + bound.cause().getMessage(), bound.cause());
        }
        if (loginFiles != null) {
            DeferredAccept.askFor(port());
        }
    }

    private void admit(SocketChannel channel, Login login, RequestHandler.Source sessions) {
        shares.addStranger(channel);
        channel.pipeline().addLast(new ProbeAnswer(sessions::report));
        if (loginFiles != null) {
            channel.pipeline().addLast(loginFiles.watch(channel, login));
        }
        var connection = new KafkaConnection(channel, login, shares, sessions);
        channel.pipeline().addLast(new RequestDecoder(connection), connection);
    }

    public void open(RequestHandler.Source source) {
        sessions = source;
        if (loginFiles != null) {
            loginFiles.tell(source);
        }
        port.config().setAutoRead(true);
    }

    public void stopAccepting() {
        port.close();
    }

    public int port() {
        return ((InetSocketAddress) port.localAddress()).getPort();
    }

    public long freeMemoryBytes() {
        return shares.freeBytes();
    }

    /** Completes once each of its threads has taken a task. */
    public CompletableFuture<?> whenAllThreadsRespond() {
        var each = new ArrayList<CompletableFuture<?>>();
        for (EventLoopGroup group : List.of(threads, sharedThreads)) {
            group.forEach(thread -> each.add(CompletableFuture.runAsync(() -> {}, thread)));
        }
        return CompletableFuture.allOf(each.toArray(CompletableFuture<?>[]::new));
    }

    /** For state that several connections share. It serves none itself, since all of an app's batches pass through it. */
    public ScheduledExecutorService nextThread() {
        return sharedThreads.next();
    }

    public Optional<String> whyNobodyLogsIn() {
        return loginFiles == null ? Optional.empty() : loginFiles.whyNobodyLogsIn();
    }

    @Override
    public void close() {
        if (loginFiles != null) {
            loginFiles.close();
        }
        passwordChecks.close();
        threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
        sharedThreads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
}
