package org.tallystick.cli;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.config.ClientProfile;
import org.tallystick.config.ConfigException;
import org.tallystick.config.MemberSecret;
import org.tallystick.gateway.Gateway;
import org.tallystick.gateway.GatewayOptions;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.node.local.ConsolePort;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.node.local.Founding;
import org.tallystick.node.local.LaunchOptions;
import org.tallystick.node.local.LocalColdStores;
import org.tallystick.node.local.LocalExchange;
import org.tallystick.node.local.LocalNode;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "dev", description = "Start, or restart, a local exchange in the foreground. Ctrl-C stops it.")
final class DevCommand implements Callable<Integer> {
    private static final int MAX_GROUPS = 64;
    private static final int CONSOLE_PORT = 8080;
    private static final Duration WATCH_INTERVAL = Duration.ofMillis(500);

    @Option(
            names = "--dir",
            paramLabel = "DIR",
            required = true,
            description = "Holds the keys, data and logs. A new exchange is founded if there is none.")
    private Path dir = Path.of("");

    @Option(names = "--members", paramLabel = "N", description = "For a new exchange: 4 to 31. Default: 7.")
    private @Nullable Integer members;

    @Option(
            names = "--groups",
            paramLabel = "N",
            description = "For a new exchange: how many nodes each member runs. Default: 1.")
    private @Nullable Integer groups;

    @Option(
            names = "--disk",
            paramLabel = "SIZE",
            converter = Units.Disk.class,
            description = "For a new exchange: each node's disk, which the members' limits are set to fit."
                    + " Default: its part of the free space, but at least 8GiB.")
    private @Nullable Integer diskGib;

    @Option(
            names = "--kafka-port",
            paramLabel = "N",
            description = "For the Kafka gateway. Default: 9092, or any if that is taken.")
    private @Nullable Integer kafkaPort;

    // Off by default, because on one disk a second folder saves no space. Turn it on to try cold history out. See
    // journal/cold-history.md.
    @Option(
            names = "--cold",
            description = "From now on, move history that is a minute old to a folder beside each node's data.")
    private boolean goesCold;

    private volatile boolean isStopping;
    private volatile int exitCode;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (members != null && (members < Group.MIN_SIZE || members > Group.MAX_SIZE)) {
            throw new CommandException("An exchange needs 4 to 31 members.");
        }
        if (groups != null && (groups < 1 || groups > MAX_GROUPS)) {
            throw new CommandException("An exchange on one machine can have 1 to " + MAX_GROUPS + " groups.");
        }
        Files.createDirectories(dir);
        // Without the lock, a second run would take the first one's nodes for its own, and say that it is ready.
        try (FileChannel lock = FileChannel.open(dir.resolve("dev.lock"), CREATE, WRITE)) {
            if (lock.tryLock() == null) {
                throw new CommandException(
                        "Another `tally dev` is already running in " + dir + ". Use that one, or stop it first.");
            }
            ExchangeFolder folder = openOrFound();
            if (goesCold) {
                LocalColdStores.addTo(folder, Map.of("keepSeconds", 60, "uploadSeconds", 10, "auditSeconds", 60));
            }
            var exchange = new LocalExchange(folder, LaunchOptions.standard());
            Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(exchange)));
            try (var console = ConsolePort.open(exchange.folder(), CONSOLE_PORT)) {
                start(exchange, console);
                watch(exchange);
                return 0;
            } finally {
                // Only a signal ends this command well.
                exitCode = isStopping ? 0 : 1;
            }
        }
    }

    private ExchangeFolder openOrFound() throws IOException {
        if (!ExchangeFolder.exists(dir)) {
            System.err.println("Founding an exchange in " + dir + ".");
            return found(members == null ? 7 : members, groups == null ? 1 : groups);
        }
        ExchangeFolder folder = ExchangeFolder.open(dir);
        if (members != null && members != folder.size()) {
            throw new CommandException("The exchange in " + dir + " has " + folder.size() + " members, not " + members
                    + ". Leave out --members, or choose another folder.");
        }
        if (groups != null && groups != folder.roster().groups().size()) {
            throw new CommandException("The exchange in " + dir + " has "
                    + SafeText.count(folder.roster().groups().size(), "group") + ", not " + groups
                    + ". Leave out --groups, or choose another folder.");
        }
        if (diskGib != null && diskGib != folder.roster().diskGib()) {
            throw new CommandException("The exchange in " + dir + " was founded for disks of "
                    + folder.roster().diskGib() + " GiB. Leave out --disk, and see `tally propose limit`.");
        }
        return folder;
    }

    private ExchangeFolder found(int memberCount, int groupCount) throws IOException {
        long freeGib = Files.getFileStore(dir).getUsableSpace() >> 30;
        int partGib = Math.clamp(freeGib / memberCount / groupCount, Roster.MIN_DISK_GIB, Roster.MAX_DISK_GIB);
        ExchangeFolder folder = Founding.onLoopback(dir, memberCount, groupCount, diskGib == null ? partGib : diskGib);
        System.err.println(LimitCommand.atFounding(folder.roster()));
        return folder;
    }

    private void start(LocalExchange exchange, ConsolePort console) throws IOException {
        ExchangeFolder folder = exchange.folder();
        System.err.println("Starting " + exchange.nodes().size() + " nodes.");
        try {
            exchange.startAll();
        } catch (IllegalStateException e) {
            throw new CommandException(e.getMessage());
        }
        for (LocalNode node : exchange.nodes()) {
            System.err.printf(
                    "  %-14s %s  pid %s%n",
                    node.name(),
                    folder.roster().group(node.group()).node(node.member()).clientAddress(),
                    node.process().map(process -> Long.toString(process.pid())).orElse("none"));
        }
        announceKeys(folder);
        Gateway gateway = startGateway(ClientProfile.read(folder.profileFile()));
        gateway.stopped()
                .thenAccept(reason -> System.err.println("The Kafka gateway has stopped. " + reason.getMessage()));
        System.err.printf("  %-14s %s%n", "Kafka gateway", gateway.address());
        System.err.println("The console is at http://127.0.0.1:" + console.port() + "/"
                + (console.port() == CONSOLE_PORT ? "" : ", because port " + CONSOLE_PORT + " is taken."));
        warnOfForgottenVotes(exchange);
        System.out.println("ready: " + folder.presentMembers().count()
                + " members. In another terminal: export TALLY_PROFILE=" + folder.profileFile());
    }

    /** What each member would do with `tally keys announce` and `tally keys secret`. An exchange that cannot log them is still worth starting. */
    static void announceKeys(ExchangeFolder folder) {
        Roster roster = folder.roster();
        try (TallyClient client = TallyClient.connect(folder.profileFile(), ClientOptions.DEFAULT)) {
            folder.supplySecrets();
            folder.presentMembers()
                    .mapToObj(member -> client.governance()
                            .announce(MemberSecret.announcement(
                                    roster.exchange(), roster.memberName(member), List.of(folder.authority(member)))))
                    .toList()
                    .forEach(CompletableFuture::join);
        } catch (CompletionException | ConfigException e) {
            System.err.println("Not every member's encryption key was announced: see `tally keys announce`. "
                    + Objects.requireNonNullElse(e.getCause(), e).getMessage());
        }
    }

    /** Nodes whose data folders were restored or emptied become current, even if too few are left to vote. */
    private static void warnOfForgottenVotes(LocalExchange exchange) {
        for (LocalNode node : exchange.nodes()) {
            if (exchange.status(exchange.folder().nodeNumber(node.member(), node.group()), false)
                    .filter(status -> status.abstaining() > 0)
                    .isPresent()) {
                System.err.println(
                        node.name() + " does not vote yet. `tally status` says whether publishing works without it.");
            }
        }
    }

    /** It ends with this process. */
    private Gateway startGateway(ClientProfile profile) throws IOException {
        try {
            return new Gateway(
                    GatewayOptions.onLoopback(kafkaPort == null ? GatewayOptions.DEFAULT_PORT : kafkaPort, profile));
        } catch (IOException taken) {
            if (kafkaPort != null) {
                throw taken;
            }
            return new Gateway(GatewayOptions.onLoopback(0, profile));
        }
    }

    /** A node that ends is not restarted: people kill them on purpose, to see what happens. */
    private void watch(LocalExchange exchange) throws InterruptedException {
        int[] reported = new int[exchange.nodes().size()];
        while (true) {
            Thread.sleep(WATCH_INTERVAL);
            for (int i = 0; i < reported.length; i++) {
                LocalNode node = exchange.nodes().get(i);
                List<String> exits = node.unexpectedExits();
                if (!isStopping && exits.size() > reported[i]) {
                    reported[i] = exits.size();
                    System.err.println(exits.getLast() + "\nTo bring it back: ./tally node "
                            + exchange.folder().configFile(node.member(), node.group()));
                }
            }
        }
    }

    private void stop(LocalExchange exchange) {
        isStopping = true;
        exchange.close();
        if (exitCode == 0) {
            System.err.println("Stopped. The same command starts this exchange again.");
            // The JVM would report the signal as a failure.
            Runtime.getRuntime().halt(0);
        }
    }
}
