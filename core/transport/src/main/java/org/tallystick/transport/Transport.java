package org.tallystick.transport;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;
import org.tallystick.config.MirrorAddress;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.roster.Address;
import org.tallystick.transport.TransportException.Reason;

/** A fixed set of network threads, which any number of identities and connections may share. Thread-safe. */
public final class Transport implements AutoCloseable {

    /** How often a much-woken loop looks at its sockets: see {@link PollCoalescer}. */
    private static final Duration NAP_INTERVAL = Duration.ofMillis(1);

    /** After a long outage TCP would wait minutes to try again. A new connection is quicker. */
    private static final int STALL_MILLIS = 10_000;

    private static final int IDLE_SECONDS = 120;
    private static final int IDLE_PROBES = 6;

    /** Room for all of a member's clients after a restart. A caller that finds none tries again only after one, three and seven seconds. */
    private static final int ACCEPT_BACKLOG = 4096;

    /**
     * What the kernel may hold for a caller that does not read. By itself it takes 4 MiB for each, which no budget sees (P9). What is
     * on its way does not count, so a distant reader is as fast as before.
     */
    static final long MAX_UNSENT_BYTES = 32 * Limits.KIB;
    /** NIO can only bound the whole buffer. */
    private static final int SEND_BUFFER_BYTES = 128 * Limits.KIB;

    private final boolean usesEpoll;
    private final EventLoopGroup group;
    private final List<Loop> loops = new ArrayList<>();
    private final IdentityHashMap<EventLoop, Loop> loopsByThread = new IdentityHashMap<>();
    private final AtomicInteger turn = new AtomicInteger();
    private final Tls tls;
    private final Queue<SslContext> contexts = new ConcurrentLinkedQueue<>();

    /** The sockets of a {@link #share}. Null if the threads are this transport's own, since their end closes every socket. */
    private final @Nullable ChannelGroup shareSockets;

    /** By their size. Those that listen on a transport's shares have one budget for all their ports (P9). */
    private final Map<Long, FrameBudgets> frameBudgetsOfShares;

    /** The threads are daemons, named after {@code name}. When busy they put work off by up to a millisecond, to do it in bulk. */
    public Transport(String name, int threads) {
        this(name, threads, true);
    }

    Transport(String name, int threads, boolean prefersNative) {
        this(name, threads, prefersNative, NAP_INTERVAL);
    }

    /** Its threads never put work off. For a few connections whose every delay counts. */
    public static Transport prompt(String name, int threads) {
        return new Transport(name, threads, true, Duration.ZERO);
    }

    private Transport(String name, int threads, boolean prefersNative, Duration napInterval) {
        usesEpoll = prefersNative && Epoll.isAvailable();
        IoHandlerFactory sockets = usesEpoll ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
        var napsByThread = new IdentityHashMap<Object, PollCoalescer>();
        group = new MultiThreadIoEventLoopGroup(
                threads,
                new DefaultThreadFactory(name, true),
                thread -> napsByThread.computeIfAbsent(
                        thread, key -> new PollCoalescer(sockets.newHandler(thread), napInterval.toNanos())));
        group.forEach(thread -> loops.add(
                new Loop((EventLoop) thread, Objects.requireNonNull(napsByThread.get(thread)), loops.size())));
        loops.forEach(loop -> loopsByThread.put(loop.eventLoop, loop));
        tls = new Tls(prefersNative);
        contexts.add(tls.clientContext());
        shareSockets = null;
        frameBudgetsOfShares = new ConcurrentHashMap<>();
    }

    private Transport(Transport owner, EventLoopGroup threads, List<Loop> shared) {
        usesEpoll = owner.usesEpoll;
        group = threads;
        tls = owner.tls;
        frameBudgetsOfShares = owner.frameBudgetsOfShares;
        shared.forEach(loop -> loops.add(new Loop(loop, loops.size())));
        loops.forEach(loop -> loopsByThread.put(loop.eventLoop, loop));
        shareSockets = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE, true);
    }

    /** A transport on the same threads. Closing it ends only its own connections and tasks. Close it before this one, from another thread. */
    public Transport share() {
        return new Transport(this, group, loops);
    }

    /** A {@link #share} of one thread. Shares with different numbers get different threads, while there are enough. */
    public Transport shareOne(int number) {
        Loop loop = loops.get(number % loops.size());
        return new Transport(this, loop.eventLoop, List.of(loop));
    }

    private void closeWithShare(Channel socket) {
        if (shareSockets != null) {
            shareSockets.add(socket);
        }
    }

    /** Loads the libraries that a first connection needs, which takes a while. Calling it early is optional. */
    public static void preload() {
        new Transport("preload", 1).close();
        TlsKey.certify(out -> {});
    }

    public List<Loop> loops() {
        return Collections.unmodifiableList(loops);
    }

    /** Whether BoringSSL and epoll are in use, for the log. */
    public String describe() {
        return (usesEpoll ? "epoll" : "NIO") + " and " + tls.describe();
    }

    /** Each loop in turn. */
    public Loop nextLoop() {
        return loops.get(Math.floorMod(turn.getAndIncrement(), loops.size()));
    }

    /** Connects an app to a node's client address in the roster. The outcome goes to the handler. */
    public Connection connect(
            Loop loop, LocalIdentity self, RemoteIdentity.Node node, LinkLimits limits, ConnectionHandler handler) {
        Address address = self.roster().group(node.group()).node(node.member()).clientAddress();
        return connect(loop, self, node, address, 0, limits, handler);
    }

    /** Connects to {@code address}, where only {@code node} will be accepted. The outcome goes to the handler. */
    public Connection connect(
            Loop loop,
            LocalIdentity self,
            RemoteIdentity.Node node,
            Address address,
            int lane,
            LinkLimits limits,
            ConnectionHandler handler) {
        var greeting = new Greeting.Caller(self.rosters(), new ExpectedPeer.OfNode(node), lane, handler);
        return connect(loop, self.certificate(), address, limits, greeting);
    }

    /** The same for a future member's node. */
    public Connection connect(
            Loop loop,
            LocalIdentity self,
            RemoteIdentity.FutureNode node,
            Address address,
            LinkLimits limits,
            ConnectionHandler handler) {
        var greeting = new Greeting.Caller(self.rosters(), new ExpectedPeer.OfFutureNode(node), 0, handler);
        return connect(loop, self.certificate(), address, limits, greeting);
    }

    /** The same for a mirror, which proves itself as an app. */
    public Connection connect(
            Loop loop, LocalIdentity self, MirrorAddress mirror, LinkLimits limits, ConnectionHandler handler) {
        var greeting = new Greeting.Caller(self.rosters(), new ExpectedPeer.OfMirror(mirror), 0, handler);
        return connect(loop, self.certificate(), mirror.address(), limits, greeting);
    }

    Connection connect(
            Loop loop, X509Certificate certificate, Address address, LinkLimits limits, Greeting.Caller greeting) {
        SocketChannel channel;
        try {
            channel = usesEpoll ? new EpollSocketChannel() : new NioSocketChannel();
        } catch (ChannelException outOfFiles) {
            var failed = new Connection(new io.netty.channel.local.LocalChannel(), loop, limits);
            loop.execute(() -> greeting.onFailed(failed, unreachable(address, outOfFiles)));
            return failed;
        }
        configure(channel);
        if (usesEpoll) {
            channel.config().setOption(EpollChannelOption.TCP_USER_TIMEOUT, STALL_MILLIS);
        }
        var connection = new Connection(channel, loop, limits);
        loop.executeOrElse(channel.unsafe()::closeForcibly, () -> {
            loop.eventLoop.register(channel);
            closeWithShare(channel);
            var unlimited = new FrameBudgets(Long.MAX_VALUE);
            SSLEngine engine = tls.clientEngine(certificate);
            new ChannelDriver(
                            connection,
                            engine,
                            new ConnectionSetup(greeting.rosters(), greeting, unlimited, () -> tls.forget(engine)))
                    .start();
            Resolver.SYSTEM.resolve(address, loop, resolved -> {
                channel.closeFuture().addListener(closed -> {
                    if (!connection.hasOpened()) {
                        Resolver.SYSTEM.onFailed(address, resolved);
                    }
                });
                channel.connect(resolved).addListener(attempt -> {
                    if (!attempt.isSuccess()) {
                        connection.fail(unreachable(address, attempt.cause()));
                    }
                });
            });
        });
        return connection;
    }

    /** Accepts at most {@code maxConnections}, spread over the loops. Throws if the address cannot be bound. */
    public Listener listen(
            InetSocketAddress address, LocalIdentity self, LinkLimits limits, int maxConnections, Acceptor acceptor)
            throws IOException {
        SslContext context = tls.serverContext(self.certificate());
        contexts.add(context);
        var listener = new Listener(maxConnections);
        var greeting = new Greeting.Callee(acceptor, listener);
        FrameBudgets frameBudgets = shareSockets == null
                ? new FrameBudgets(acceptor.frameBudgetBytes())
                : frameBudgetsOfShares.computeIfAbsent(acceptor.frameBudgetBytes(), FrameBudgets::new);
        var backlogBudgets = new BacklogBudgets(acceptor::backlogBudgetBytes);
        ChannelFuture binding = new ServerBootstrap()
                .group(group)
                .channel(usesEpoll ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
                .handler(new AcceptLimiter(loops))
                .childHandler(new ChannelInitializer<SocketChannel>() {
                    @Override
                    protected void initChannel(SocketChannel channel) {
                        configure(channel);
                        if (usesEpoll) {
                            probeWhenIdle(channel);
                            channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, MAX_UNSENT_BYTES);
                        } else {
                            channel.config().setSendBufferSize(SEND_BUFFER_BYTES);
                        }
                        var connection = new Connection(
                                channel, Objects.requireNonNull(loopsByThread.get(channel.eventLoop())), limits);
                        connection.backlogBudgets = backlogBudgets;
                        listener.arrive(connection);
                        channel.closeFuture().addListener(closed -> listener.leave(connection));
                        new ChannelDriver(
                                        connection,
                                        context.newEngine(channel.alloc()),
                                        new ConnectionSetup(self.rosters(), greeting, frameBudgets, () -> {}))
                                .start();
                        closeWithShare(channel);
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new IOException(String.valueOf(binding.cause().getMessage()), binding.cause());
        }
        listener.bound(binding.channel());
        closeWithShare(binding.channel());
        return listener;
    }

    /** Closes every connection and, unless it is called from one of them, waits for the threads to end. */
    @Override
    public void close() {
        if (shareSockets != null) {
            loops.forEach(Loop::giveUp);
            shareSockets.close().awaitUninterruptibly(5, TimeUnit.SECONDS);
            releaseContexts();
            return;
        }
        var ended = group.shutdownGracefully(0, 2, TimeUnit.SECONDS);
        if (loops.stream().noneMatch(Loop::isCurrentThread) && ended.awaitUninterruptibly(5, TimeUnit.SECONDS)) {
            releaseContexts();
        }
    }

    private void releaseContexts() {
        for (SslContext context; (context = contexts.poll()) != null; ) {
            ReferenceCountUtil.release(context);
        }
    }

    private static void configure(SocketChannel channel) {
        channel.config()
                .setTcpNoDelay(true)
                .setKeepAlive(true)
                .setConnectTimeoutMillis(0)
                .setAllocator(PooledByteBufAllocator.DEFAULT);
    }

    /** By itself the kernel takes two hours to notice that an idle caller has vanished, and its share stays taken meanwhile. */
    private static void probeWhenIdle(SocketChannel channel) {
        channel.config().setOption(EpollChannelOption.TCP_KEEPIDLE, IDLE_SECONDS);
        channel.config().setOption(EpollChannelOption.TCP_KEEPINTVL, IDLE_SECONDS / IDLE_PROBES);
        channel.config().setOption(EpollChannelOption.TCP_KEEPCNT, IDLE_PROBES);
    }

    private static TransportException unreachable(Address address, Throwable cause) {
        return new TransportException(
                Reason.UNREACHABLE,
                "cannot connect to " + address + ": "
                        + Objects.requireNonNullElse(cause.getMessage(), cause.toString()),
                cause);
    }
}
