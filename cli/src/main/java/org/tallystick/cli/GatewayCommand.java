package org.tallystick.cli;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.tallystick.config.ClientProfile;
import org.tallystick.gateway.Gateway;
import org.tallystick.gateway.GatewayOptions;
import org.tallystick.gateway.app.TopicPolicy;
import org.tallystick.gateway.wire.LoginPolicy;
import org.tallystick.gateway.wire.Users;
import org.tallystick.ledger.roster.Address;
import org.tallystick.node.http.HttpPort;
import org.tallystick.node.http.HttpRoutes;
import org.tallystick.node.http.Response;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "gateway", description = "Let Kafka clients use the exchange. Runs in the foreground.")
final class GatewayCommand implements Callable<Integer> {
    @Option(
            names = "--profile",
            paramLabel = "FILE",
            defaultValue = "${env:TALLY_PROFILE}",
            description =
                    "The app that every Kafka client acts as, on loopback. Default: TALLY_PROFILE from the environment.")
    private @Nullable Path profile;

    @Option(
            names = "--host",
            paramLabel = "ADDRESS",
            description = "Where to listen. Default: 127.0.0.1. Any other needs --users.")
    private String host = "127.0.0.1";

    @Option(names = "--port", paramLabel = "N", description = "Default: 9092.")
    private int port = GatewayOptions.DEFAULT_PORT;

    @Option(
            names = "--advertise",
            paramLabel = "HOST[:PORT]",
            description = "How clients reach it, such as through a mapped port. Default: --host and --port.")
    private @Nullable String advertised;

    // Off by default. It lets Kafka clients on other machines in, each as its own app. It is off because it needs a
    // certificate and passwords, which a gateway on loopback can do without. Turn it on for any other --host, or if not
    // every user of this machine may act as the app. The gain was not measured. No journal entry covers this switch,
    // though journal/one-gateway-for-an-app.md has the limits among users.
    @Option(
            names = "--users",
            paramLabel = "FILE",
            description = "Ask for TLS and a password, and take each user's app from this file.")
    private @Nullable Path users;

    @Option(
            names = "--certificate",
            paramLabel = "FILE",
            description = "With --users: the TLS certificate chain, as PEM.")
    private @Nullable Path certificate;

    @Option(names = "--key", paramLabel = "FILE", description = "With --users: its private key, as PEM.")
    private @Nullable Path key;

    // With it, a gateway that dies costs its clients about a second in place of twelve. It is off by default, because
    // only the operator knows the addresses. Turn it on in production. See journal/a-cluster-of-gateways.md.
    @Option(
            names = "--cluster",
            paramLabel = "HOST:PORT",
            split = ",",
            description =
                    "All the gateways that serve these apps together, this one included, as clients reach them. Default: it runs alone.")
    private List<String> cluster = new ArrayList<>();

    @Option(
            names = "--producer-idle",
            paramLabel = "SECONDS",
            description =
                    "Recognise an idempotent producer's retries for this long, up to 1500. Keep it above any delivery.timeout.ms. Default: 900.")
    private Duration producerIdle = GatewayOptions.DEFAULT_PRODUCER_IDLE;

    @Mixin
    private GatewayTopicOptions topics = new GatewayTopicOptions();

    // Off by default. It lets Prometheus and a supervisor watch the gateway. It is off because a machine often runs
    // several gateways, which would contend for a default port. Turn it on in production. The gain was not measured,
    // and
    // no journal entry covers this switch.
    @Option(
            names = "--http",
            paramLabel = "HOST:PORT",
            description = "Serve /metrics, /health and /ready there, with no login. Default: nowhere.")
    private @Nullable String http;

    @Override
    public Integer call() throws IOException {
        if (port < 0 || port > 0xffff) {
            throw new CommandException("--port is from 0 to 65535.");
        }
        if (producerIdle.compareTo(GatewayOptions.MIN_PRODUCER_IDLE) < 0
                || producerIdle.compareTo(GatewayOptions.MAX_PRODUCER_IDLE) > 0) {
            throw new CommandException("--producer-idle is from 1 to 1500.");
        }
        var listen = new InetSocketAddress(InetAddress.getByName(host), port);
        if (users == null && !listen.getAddress().isLoopbackAddress()) {
            throw new CommandException("Anyone who reaches " + host
                    + " could publish as this app. Away from loopback, give --users, --certificate and --key.");
        }
        if (advertised == null && listen.getAddress().isAnyLocalAddress()) {
            throw new CommandException(
                    "Clients cannot connect to " + host + ". Give the name that they use with --advertise.");
        }
        Address monitored = http == null ? null : Address.parse(http);
        var gateway = Gateway.unlessServedElsewhere(optionsFor(listen));
        Runtime.getRuntime().addShutdownHook(new Thread(gateway::close));
        if (monitored != null) {
            new HttpPort(monitored, routesOf(gateway)).start();
        }
        System.out.println("ready: bootstrap.servers=" + gateway.address());
        throw gateway.stopped().join();
    }

    private GatewayOptions optionsFor(InetSocketAddress listen) throws IOException {
        LoginPolicy logins = loginPolicy();
        TopicPolicy policy = topics.policy(users != null);
        List<Address> all = cluster.stream().map(Address::parse).toList();
        try {
            return new GatewayOptions(
                    listen, advertised == null ? host : advertised, logins, producerIdle, policy, all);
        } catch (IllegalArgumentException e) {
            throw new CommandException(e.getMessage() + ". See --cluster and --advertise.");
        }
    }

    private static HttpRoutes routesOf(Gateway gateway) {
        return new HttpRoutes()
                .get("/metrics", _ -> Response.of(200, "text/plain; version=0.0.4; charset=utf-8", gateway.metrics()))
                .get("/health", _ -> verdictOf(gateway.whyUnhealthy()))
                .get("/ready", _ -> verdictOf(gateway.whyNotReady()));
    }

    private static Response verdictOf(Optional<String> problem) {
        return Response.text(problem.isEmpty() ? 200 : 503, problem.orElse("ok"));
    }

    private LoginPolicy loginPolicy() throws IOException {
        if (users == null && certificate == null && key == null) {
            return new LoginPolicy.Open(ProfileOptions.read(profile));
        }
        if (users == null || certificate == null || key == null) {
            throw new CommandException(
                    "--users, --certificate and --key go together: passwords never travel without TLS.");
        }
        if (new Users(users).read().entries().isEmpty()) {
            throw new CommandException(
                    users + " has no line in UTF-8 that admits a user. Add one with `tally gateway add-user`.");
        }
        return new LoginPolicy.ByPassword(certificate, key, new Users(users));
    }

    @Command(
            name = "add-user",
            description = "Add a user, or replace one. The password is read from the terminal or stdin.")
    void addUser(
            @Parameters(paramLabel = "NAME") String name,
            @Option(names = "--users", paramLabel = "FILE", required = true) Path file,
            @Option(names = "--profile", paramLabel = "FILE", required = true, description = "The app that it acts as.")
                    Path app)
            throws IOException {
        ClientProfile.read(app);
        new Users(file).set(name, NewPassword.askFor(name), app);
        System.out.println(name + " can log in now.");
    }

    @Command(
            name = "remove-user",
            description = "Remove a user. A running gateway closes its connections within a second or two.")
    void removeUser(
            @Parameters(paramLabel = "NAME") String name,
            @Option(names = "--users", paramLabel = "FILE", required = true) Path file)
            throws IOException {
        if (!new Users(file).remove(name)) {
            throw new CommandException(file + " has no user " + name + ".");
        }
        System.out.println(name + " can no longer log in. A running gateway is about to close its connections.");
    }
}
