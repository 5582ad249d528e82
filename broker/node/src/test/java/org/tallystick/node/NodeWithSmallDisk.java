package org.tallystick.node;

import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Objects;
import org.tallystick.node.local.LaunchOptions;
import org.tallystick.storage.device.Disk;

/**
 * A node on a disk whose room a test sets, through a file. Whatever makes a file longer uses room up, and fails when
 * there is none.
 */
public final class NodeWithSmallDisk {
    private static final long PLENTY = 1L << 40;
    private static final long FULL_UNNOTICED = -1;

    private final Path control;
    private long lastSet = PLENTY;
    private long freeBytes = PLENTY;

    NodeWithSmallDisk(Path control) {
        this.control = control;
    }

    LaunchOptions launch() throws IOException {
        makeRoom();
        return LaunchOptions.standard().withMain(NodeWithSmallDisk.class, control.toString());
    }

    void leaveFree(long bytes) throws IOException {
        Path draft = Files.writeString(Path.of(control + ".draft"), Long.toString(bytes));
        Files.move(draft, control, StandardCopyOption.ATOMIC_MOVE);
    }

    void makeRoom() throws IOException {
        leaveFree(PLENTY);
    }

    /** Every write fails, though the disk claims to have room: as when another program fills it in an instant. */
    void fillUnnoticed() throws IOException {
        leaveFree(FULL_UNNOTICED);
    }

    public static void main(String[] args) {
        NodeMain.run(Path.of(args[0]), _ -> new Interceptors() {
            @Override
            public Disk disk(Disk real) {
                return new NodeWithSmallDisk(Path.of(args[1])).wrap(real);
            }
        });
    }

    private Disk wrap(Disk real) {
        return (Disk) Proxy.newProxyInstance(
                Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, (_, method, arguments) -> {
                    if (method.getName().equals("freeBytes")) {
                        return take(0) == FULL_UNNOTICED ? PLENTY : take(0);
                    }
                    if (method.getName().equals("write")) {
                        long end = (Long) arguments[1] + ((ByteBuffer) arguments[2]).remaining();
                        if (take(Math.max(0, end - real.size((String) arguments[0]))) < 0) {
                            throw new IOException("No space left on device");
                        }
                    }
                    try {
                        return method.invoke(real, arguments);
                    } catch (InvocationTargetException e) {
                        throw Objects.requireNonNull(e.getCause());
                    }
                });
    }

    /** Returns what is left. */
    private synchronized long take(long bytes) throws IOException {
        long set = Long.parseLong(Files.readString(control));
        freeBytes = (set == lastSet ? freeBytes : set) - bytes;
        lastSet = set;
        return set == FULL_UNNOTICED ? set : freeBytes;
    }
}
