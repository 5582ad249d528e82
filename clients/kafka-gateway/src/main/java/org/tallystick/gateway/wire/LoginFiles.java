package org.tallystick.gateway.wire;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.config.FollowedFile;

/** Looks at the files of a gateway with users every second, and makes their changes take effect. Thread-safe. */
final class LoginFiles implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LoginFiles.class);

    private interface Reading {
        void run() throws IOException;
    }

    private final Users users;
    private final LastKnownUsers lastKnown;
    private final ServerCertificate certificate;
    private final Map<Channel, Login> logins = new ConcurrentHashMap<>();
    private Set<Integer> wrongLines = Set.of();
    private volatile boolean wasUnreadable;
    private volatile RequestHandler.@Nullable Source sessions;

    /** A slow disk must not hold up a thread that serves sockets. */
    private final ScheduledExecutorService thread =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("gateway-files", true));

    LoginFiles(LoginPolicy.ByPassword files) throws IOException {
        this.users = files.users();
        this.certificate =
                new ServerCertificate(new FollowedFile(files.certificateChain()), new FollowedFile(files.privateKey()));
        lastKnown = new LastKnownUsers(users);
        repeat(certificate::reload, "The earlier certificate stays in use");
        repeat(this::disconnectRemovedUsers, nobodyLogsIn());
    }

    void tell(RequestHandler.Source source) {
        sessions = source;
    }

    Optional<String> whyNobodyLogsIn() {
        return wasUnreadable ? Optional.of(nobodyLogsIn() + ". See the gateway's log.") : Optional.empty();
    }

    private String nobodyLogsIn() {
        return "Nobody can log in until " + users.file() + " can be read";
    }

    /** Returns the handler that puts TLS on the connection. */
    SslHandler watch(Channel channel, Login login) {
        logins.put(channel, login);
        channel.closeFuture().addListener(_ -> logins.remove(channel));
        return certificate.newHandler(channel);
    }

    private void repeat(Reading reading, String consequence) {
        var hasFailed = new AtomicBoolean();
        var _ = thread.scheduleWithFixedDelay(
                () -> {
                    try {
                        reading.run();
                        hasFailed.set(false);
                    } catch (IOException | RuntimeException e) {
                        if (!hasFailed.getAndSet(true)) {
                            LOG.warn("{}: {}", consequence, e.toString());
                        }
                    }
                },
                1,
                1,
                TimeUnit.SECONDS);
    }

    /** The logins and the apps are looked at before the file, or one by a line that was added in between would pass for removed. */
    private void disconnectRemovedUsers() throws IOException {
        var admitted = new HashMap<Channel, Users.Account>();
        logins.forEach((channel, login) -> login.account().ifPresent(account -> admitted.put(channel, account)));
        RequestHandler.Source source = sessions;
        Consumer<Set<ProfileTerms>> keepOnly = source == null ? _ -> {} : source.listApps();
        Users.Contents contents;
        try {
            contents = lastKnown.read();
            wasUnreadable = false;
        } catch (IOException e) {
            // One failure is let pass, as an editor may be replacing the file.
            if (wasUnreadable && !admitted.isEmpty() && !lastKnown.isUnchanged()) {
                LOG.warn(
                        "Closed all connections, since any user may have been removed from {}: {}",
                        users.file(),
                        e.toString());
                admitted.keySet().forEach(Channel::close);
            }
            wasUnreadable = true;
            throw e;
        }
        for (int line : contents.wrongLines()) {
            if (!wrongLines.contains(line)) {
                LOG.warn(
                        "Line {} of {} admits nobody: it is not as `tally gateway add-user` writes one, or it repeats a name.",
                        line,
                        users.file());
            }
        }
        wrongLines = Set.copyOf(contents.wrongLines());
        var terms = new HashMap<Users.Entry, ProfileTerms>();
        contents.entries().values().forEach(user -> lastKnown.termsOf(user).ifPresent(its -> terms.put(user, its)));
        keepOnly.accept(Set.copyOf(terms.values()));
        admitted.forEach((channel, account) -> {
            ProfileTerms present = terms.get(account.entry());
            if (!account.entry().equals(contents.entries().get(account.name()))) {
                LOG.warn("Closed a connection of {}, who has been removed or replaced.", account.name());
                channel.close();
            } else if (present != null && !present.equals(ProfileTerms.of(account.profile()))) {
                LOG.warn("Closed a connection of {}, whose profile has changed.", account.name());
                channel.close();
            }
        });
    }

    @Override
    public void close() {
        thread.shutdown();
    }
}
