package org.tallystick.faults.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.tallystick.config.KeyFile;
import org.tallystick.faults.control.FaultSwitches;
import org.tallystick.faults.machine.UnsyncedWrites;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.node.Interceptors;
import org.tallystick.node.NodeConfig;
import org.tallystick.node.NodeMain;
import org.tallystick.node.local.ExchangeFolder;

/** Runs a node that obeys its {@link FaultSwitches}. */
public final class FaultyNodeMain {
    private FaultyNodeMain() {}

    /** Takes the node's configuration files, the exchange's folder, a bit for each member that may lie, and then each member's {@code rtt_ms}, if any. */
    public static void main(String[] args) {
        List<Path> files = Arrays.stream(args)
                .takeWhile(arg -> arg.endsWith(".json"))
                .map(Path::of)
                .toList();
        ExchangeFolder folder = ExchangeFolder.open(Path.of(args[files.size()]));
        long liars = Long.parseLong(args[files.size() + 1]);
        List<Double> rttMillis =
                Arrays.stream(args).skip(files.size() + 2L).map(Double::valueOf).toList();
        NodeMain.run(
                files, config -> interceptors(config, folder.with(config.seat().roster()), liars, rttMillis));
    }

    public static Path switchesFile(ExchangeFolder folder, int member, int group) {
        return folder.nodeFolder(member, group).resolve("faults.map");
    }

    public static Path unsyncedWritesFile(ExchangeFolder folder, int member, int group) {
        return folder.nodeFolder(member, group).resolve("unsynced.map");
    }

    private static Interceptors interceptors(
            NodeConfig config, ExchangeFolder folder, long liars, List<Double> rttMillis) {
        int member = config.seat().member();
        int group = config.seat().groupId();
        List<SigningKey> keys = IntStream.range(0, folder.size())
                .mapToObj(owner -> KeyFile.read(folder.keyFile(owner, group)).signing())
                .toList();
        try {
            return new FaultInterceptors(
                    new SwitchedHost(
                            config.seat(),
                            keys,
                            folder.authority(member),
                            new FaultSwitches(switchesFile(folder, member, group))),
                    new UnsyncedWrites(unsyncedWritesFile(folder, member, group)),
                    new Distances(member, rttMillis),
                    (liars & 1L << member) != 0);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
