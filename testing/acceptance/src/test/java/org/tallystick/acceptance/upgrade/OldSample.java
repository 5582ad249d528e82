package org.tallystick.acceptance.upgrade;

import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowingConsumer;
import org.jspecify.annotations.Nullable;
import org.tallystick.acceptance.cli.TallyProcess;
import org.tallystick.ledger.log.FormatLevel;
import org.tallystick.node.FirstStart;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.node.local.FreePorts;
import org.tallystick.node.local.LaunchOptions;
import org.tallystick.node.local.LocalExchange;
import org.tallystick.node.local.LocalNode;

/** An exchange that an earlier release left, unpacked and moved to free ports. testing/samples/README.md says what each holds. */
public final class OldSample implements AutoCloseable {
    static final List<Integer> RELEASED_LEVELS = List.of(1, 2, 3, 4);

    private static final Pattern MOVABLE_ADDRESS = Pattern.compile("127\\.0\\.0\\.1:[0-9]+");

    /** The node that the sample "key-change" has changed must listen on this host, because its addresses are signed. */
    private static final InetSocketAddress SIGNED_ADDRESS = new InetSocketAddress("127.116.97.1", 17100);

    /** None of its nodes has been started. */
    public final LocalExchange exchange;

    public final Path folder;

    /** The format level of the release that wrote it. */
    public final int level;

    private final @Nullable DatagramSocket turn;

    /** Unpacks the sample of that name below {@code parent}. */
    public OldSample(int level, String name, Path parent) throws IOException, InterruptedException {
        this.level = level;
        folder = unpack(level, name, parent);
        moveToFreePorts();
        turn = name.equals("key-change") ? awaitTurnAtSignedAddress() : null;
        exchange = new LocalExchange(
                ExchangeFolder.open(folder),
                LaunchOptions.standard()
                        .withJvmOptions(List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-Xms128m", "-Xmn64m")));
    }

    /** Runs the check on each released level's sample of that name. */
    static void forEachLevel(String name, Path parent, ThrowingConsumer<OldSample> check)
            throws IOException, InterruptedException {
        fromLevel(FormatLevel.FIRST, name, parent, check);
    }

    /** For a sample that earlier levels lack. */
    static void fromLevel(int first, String name, Path parent, ThrowingConsumer<OldSample> check)
            throws IOException, InterruptedException {
        for (int level : RELEASED_LEVELS.subList(RELEASED_LEVELS.indexOf(first), RELEASED_LEVELS.size())) {
            System.out.println("Opening the sample " + name + " of level " + level + ".");
            try (var sample = new OldSample(level, name, parent)) {
                check.accept(sample);
            }
        }
    }

    static Path unpack(int level, String name, Path parent) throws IOException {
        Path archive = TallyProcess.ROOT.resolve("testing/samples/level-" + level + "/samples.tar.xz");
        Path target = Files.createDirectories(parent.resolve("level-" + level));
        TallyProcess.start(target, Map.of(), List.of("tar", "-xJf", archive.toString(), name))
                .finish()
                .succeeded();
        return target.resolve(name);
    }

    /** The level at which its exchange goes on until the members vote. */
    int runningLevel() {
        return Math.max(level, FormatLevel.LOWEST_RUN);
    }

    void awaitLevel(int wanted) {
        for (int node = 0; node < exchange.nodes().size(); node++) {
            exchange.await(
                    node, "at level " + wanted, status -> status.counters().getOrDefault("format.level", 0L) == wanted);
        }
    }

    /** The members of the running exchange vote each later level in, as the guide says. */
    public void voteForTheLatestLevel() {
        awaitLevel(runningLevel());
        for (int next = runningLevel() + 1; next <= FormatLevel.LATEST; next++) {
            List<String> members = exchange.roster().memberNames();
            tally("propose level " + next + signedBy(members.getFirst())).succeeded();
            String number = tally("proposal list").succeeded().lines().getLast().split(" ", 2)[0];
            members.stream()
                    .skip(1)
                    .forEach(member -> tally("proposal approve " + number + signedBy(member))
                            .succeeded());
            awaitLevel(next);
        }
    }

    private static String signedBy(String member) {
        return " --authority " + member + "/authority.key --roster roster.json";
    }

    /** What the operators do who have copied healthy folders of level 1. */
    void vouchForFolders() {
        if (level == 1) {
            for (LocalNode node : exchange.nodes()) {
                var _ = FirstStart.permit(exchange.folder().keyFile(node.member(), node.group()));
            }
        }
    }

    private void moveToFreePorts() throws IOException {
        var moved = new HashMap<String, String>();
        try (Stream<Path> files = Files.walk(folder)) {
            for (Path file :
                    files.filter(path -> path.toString().endsWith(".json")).toList()) {
                Files.writeString(
                        file,
                        MOVABLE_ADDRESS
                                .matcher(Files.readString(file))
                                .replaceAll(old -> moved.computeIfAbsent(
                                        old.group(), _ -> FreePorts.next().toString())));
            }
        }
    }

    /** As in {@link FreePorts}, the UDP port stands for the TCP port, so tests that run side by side take turns. */
    private static DatagramSocket awaitTurnAtSignedAddress() throws IOException, InterruptedException {
        for (int seconds = 0; seconds < 600; seconds++) {
            try {
                return new DatagramSocket(SIGNED_ADDRESS);
            } catch (BindException taken) {
                Thread.sleep(1000);
            }
        }
        return new DatagramSocket(SIGNED_ADDRESS);
    }

    /** Runs the present {@code tally} in the sample's folder, as the app that published its messages. */
    public TallyProcess start(String arguments) {
        return TallyProcess.tally(folder, Map.of("TALLY_PROFILE", "client.profile"), arguments);
    }

    public TallyProcess.Result tally(String arguments) {
        return start(arguments).finish();
    }

    @Override
    public void close() {
        exchange.killAll();
        exchange.close();
        if (turn != null) {
            turn.close();
        }
    }
}
