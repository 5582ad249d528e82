package org.tallystick.acceptance.promises;

import java.io.File;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.tallystick.ledger.log.Limits;
import org.tallystick.node.Interceptors;
import org.tallystick.node.NodeMain;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.node.local.LaunchOptions;
import org.tallystick.storage.StoreOptions;
import org.tallystick.storage.device.Disk;

/**
 * Gives each node of an exchange a small disk. That is a file system of its own where this process may mount one. Elsewhere the node
 * is told that what its folder leaves of the size is all that is free.
 */
public final class SmallDisks implements AutoCloseable {
    static final StoreOptions STORE = new StoreOptions(4 * Limits.KIB, Limits.MIB, 64 * Limits.KIB, 4 * Limits.MIB);

    private static final long BYTES = 96L * Limits.MIB;

    private final List<Path> mounted = new ArrayList<>();

    SmallDisks(ExchangeFolder exchange) throws IOException {
        for (int member = 0; member < exchange.size(); member++) {
            Path data = Files.createDirectories(exchange.dataFolder(member));
            if (!succeeds("mount", "-t", "tmpfs", "-o", "size=" + BYTES, "tmpfs", data.toString())) {
                System.out.println(
                        "No file system can be mounted here, so the nodes' disks are only said to be small.");
                break;
            }
            mounted.add(data);
        }
    }

    static LaunchOptions launch() {
        return LaunchOptions.standard().withMain(SmallDisks.class);
    }

    static long freeBytes(Path data) {
        long free = data.toFile().getUsableSpace();
        return data.toFile().getTotalSpace() <= BYTES ? free : BYTES - sizeOf(data.toFile());
    }

    private static long sizeOf(File file) {
        File[] inside = file.listFiles();
        return inside == null
                ? file.length()
                : Stream.of(inside).mapToLong(SmallDisks::sizeOf).sum();
    }

    @Override
    public void close() {
        mounted.forEach(data -> succeeds("umount", "--lazy", data.toString()));
    }

    private static boolean succeeds(String... command) {
        try {
            return new ProcessBuilder(command)
                            .redirectErrorStream(true)
                            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                            .start()
                            .onExit()
                            .join()
                            .exitValue()
                    == 0;
        } catch (IOException e) {
            return false;
        }
    }

    public static void main(String[] args) {
        NodeMain.run(Path.of(args[0]), config -> new Interceptors() {
            @Override
            public StoreOptions storeSizes() {
                return STORE;
            }

            @Override
            public Disk disk(Disk real) {
                return (Disk) Proxy.newProxyInstance(
                        Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, (_, method, arguments) -> {
                            try {
                                return method.getName().equals("freeBytes")
                                        ? freeBytes(config.dataFolder())
                                        : method.invoke(real, arguments);
                            } catch (InvocationTargetException e) {
                                throw Objects.requireNonNull(e.getCause());
                            }
                        });
            }
        });
    }
}
