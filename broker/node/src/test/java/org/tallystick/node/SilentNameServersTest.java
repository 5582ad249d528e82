package org.tallystick.node;

import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.ledger.roster.Address;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.node.local.Founding;
import org.tallystick.node.local.LaunchOptions;
import org.tallystick.node.local.LocalExchange;

/** P8: two members are gone, name servers and all. The five others can reach each other, so one of them that restarts rejoins. */
@Tag("slow")
class SilentNameServersTest {
    /** What glibc waits with two name servers in resolv.conf: 5 s for each, twice. */
    private static final Duration LOOKUP_TIMEOUT = Duration.ofSeconds(20);

    private static final int HONEST = 5;

    @TempDir
    Path folder;

    @Test
    void aNodeRejoinsWhileLookupsOfTwoOtherMembersTimeOut() throws Exception {
        var exchange = new LocalExchange(foundWithHostNames(), withOwnNames());
        try {
            IntStream.range(0, HONEST).forEach(member -> exchange.node(member).start());
            IntStream.range(0, HONEST).forEach(exchange::awaitCurrent);
            // One after the other. Each node looks a name up again 10 s after it has failed.
            Files.createFile(folder.resolve(hostOf(5)));
            Thread.sleep(15_000);
            Files.createFile(folder.resolve(hostOf(6)));

            exchange.node(4).kill();
            exchange.node(4).start();
            exchange.await(4, "one of five voters", status -> status.voters() >= HONEST);
            exchange.await(0, "one of five voters", status -> status.voters() >= HONEST);
        } finally {
            exchange.killAll();
            exchange.close();
        }
    }

    private static String hostOf(int member) {
        return (member < HONEST ? "up-" : "gone-") + member + ".test";
    }

    private ExchangeFolder foundWithHostNames() throws IOException {
        ExchangeFolder files = Founding.onLoopback(folder.resolve("exchange"), 7);
        String roster = Files.readString(files.rosterFile());
        for (int member = 0; member < files.size(); member++) {
            Address peer = files.roster().group(0).node(member).peerAddress();
            roster = roster.replace('"' + peer.toString() + '"', '"' + hostOf(member) + ':' + peer.port() + '"');
        }
        Files.writeString(files.rosterFile(), roster);
        return ExchangeFolder.open(files.path());
    }

    private LaunchOptions withOwnNames() throws IOException {
        Path services = Files.createDirectories(folder.resolve("classes/META-INF/services"));
        Files.writeString(services.resolve(InetAddressResolverProvider.class.getName()), TestNames.class.getName());
        LaunchOptions usual = LaunchOptions.standard();
        return new LaunchOptions(
                usual.mainClass(),
                usual.classpath() + File.pathSeparator + folder.resolve("classes"),
                List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-Xms128m", "-Xmn64m", "-Dsilent=" + folder),
                List.of());
    }

    /** Stands in for the system's resolver. The JDK's cache stays in front of it. */
    public static final class TestNames extends InetAddressResolverProvider {
        @Override
        public InetAddressResolver get(Configuration system) {
            return new InetAddressResolver() {
                @Override
                public Stream<InetAddress> lookupByName(String host, LookupPolicy policy) throws UnknownHostException {
                    if (!host.startsWith("gone-")) {
                        return Stream.of(InetAddress.getByAddress(host, new byte[] {127, 0, 0, 1}));
                    }
                    if (Files.exists(Path.of(System.getProperty("silent"), host))) {
                        long end = System.nanoTime() + LOOKUP_TIMEOUT.toNanos();
                        while (System.nanoTime() - end < 0) {
                            LockSupport.parkNanos(end - System.nanoTime());
                        }
                    }
                    throw new UnknownHostException(host + ": Temporary failure in name resolution");
                }

                @Override
                public String lookupByAddress(byte[] address) throws UnknownHostException {
                    return system.builtinResolver().lookupByAddress(address);
                }
            };
        }

        @Override
        public String name() {
            return "test";
        }
    }
}
