package org.tallystick.cli.cache;

import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallystick.cli.Tally;
import org.tallystick.node.Interceptors;
import org.tallystick.node.Node;
import org.tallystick.node.NodeConfig;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.node.local.Founding;
import org.tallystick.node.local.LaunchOptions;
import org.tallystick.node.local.LocalExchange;

/** Does what most starts do, on a throwaway exchange on loopback, so that the JVM sees which classes they need. */
public final class Rehearsal {
    private static final int MEMBERS = 4;

    private Rehearsal() {}

    /** Takes an empty folder. */
    public static void main(String[] args) {
        Thread.setDefaultUncaughtExceptionHandler(Rehearsal::fail);
        ExchangeFolder folder = Founding.onLoopback(Path.of(args[0], "exchange"), MEMBERS);
        List<Node> nodes = IntStream.range(0, MEMBERS)
                .mapToObj(member ->
                        Node.start(NodeConfig.read(folder.configFile(member)), Interceptors.DIRECT, Rehearsal::fail))
                .toList();
        var exchange = new LocalExchange(folder, LaunchOptions.standard());
        IntStream.range(0, MEMBERS).forEach(exchange::awaitCurrent);
        Thread.ofPlatform().start(() -> tally(folder, "gateway --port 0"));
        tally(folder, "topic create rehearsal --partitions 4");
        publish(folder);
        tally(folder, "status");

        // A change of leaders, and then a restart that replays a journal and catches up.
        nodes.getLast().close();
        IntStream.range(0, 4).forEach(partition -> publish(folder, "--partition", "" + partition));
        Thread.ofPlatform()
                .start(() -> run("node", folder.configFile(MEMBERS - 1).toString()));
        exchange.awaitCurrent(MEMBERS - 1);

        tally(folder, "subscribe rehearsal --from-beginning --max 5");
        tally(folder, "topic list");
        System.exit(0);
    }

    private static void publish(ExchangeFolder folder, String... options) {
        System.setIn(new ByteArrayInputStream("a line\n".getBytes(StandardCharsets.UTF_8)));
        tally(folder, "publish rehearsal --any-lines " + String.join(" ", options));
    }

    private static void tally(ExchangeFolder folder, String command) {
        run(Stream.concat(
                        Stream.of(command.split(" ")),
                        Stream.of("--profile", folder.profileFile().toString()))
                .toArray(String[]::new));
    }

    private static void run(String... arguments) {
        if (Tally.run(arguments) != 0) {
            throw new IllegalStateException("The rehearsal of `tally " + arguments[0] + "` has failed.");
        }
    }

    private static void fail(Thread thread, Throwable failure) {
        new IllegalStateException("The rehearsal has failed on " + thread, failure).printStackTrace();
        Runtime.getRuntime().halt(1);
    }
}
