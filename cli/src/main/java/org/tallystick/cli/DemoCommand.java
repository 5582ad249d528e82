package org.tallystick.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.tallystick.config.Folders;
import org.tallystick.node.local.Founding;
import org.tallystick.node.local.LaunchOptions;
import org.tallystick.node.local.LocalExchange;
import picocli.CommandLine.Command;

@Command(name = "demo", description = "Take a guided tour on seven real node processes. It cleans up after itself.")
final class DemoCommand implements Callable<Integer> {
    private static final int MEMBERS = 7;
    private static final String LIAR = "org.tallystick.faults.node.TwoFacedNodeMain";

    /** The tour is over before the optimizing compiler would pay off, and seven of them would crowd a laptop. */
    private static final List<String> SHORT_LIVED = List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC");

    @Override
    public Integer call() throws IOException {
        Path folder = Files.createTempDirectory("tallystick-demo-");
        var exchange = new LocalExchange(
                Founding.onLoopback(folder, MEMBERS), LaunchOptions.standard().withJvmOptions(SHORT_LIVED));
        // As a hook, so that it also runs after a failure or Ctrl-C.
        Runtime.getRuntime().addShutdownHook(new Thread(() -> cleanUp(exchange, folder)));
        // Only ./tally in a checkout sets it. A release has no code that lies.
        String liarClasspath = System.getProperty("tallystick.liar");
        LaunchOptions liar = liarClasspath == null
                ? null
                : new LaunchOptions(
                        LIAR, liarClasspath, SHORT_LIVED, List.of(folder.toString(), "" + DemoScript.FIRST_BANK));
        try (var demoScript = new DemoScript(exchange, liar)) {
            demoScript.run();
        } catch (IllegalStateException e) {
            throw new CommandException(e.getMessage());
        }
        return 0;
    }

    private static void cleanUp(LocalExchange exchange, Path folder) {
        exchange.killAll();
        try {
            Folders.delete(folder);
        } catch (IOException e) {
            System.err.println("Please delete " + folder + " yourself: " + CommandException.describe(e));
        }
    }
}
