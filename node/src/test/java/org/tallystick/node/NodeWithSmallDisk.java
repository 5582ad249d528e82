package org.tallystick.node;

import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.tallystick.storage.device.Disk;

/** A node whose writes fail as on a full disk while the file named by its second argument exists. */
public final class NodeWithSmallDisk {
    private NodeWithSmallDisk() {}

    public static void main(String[] args) {
        NodeMain.run(Path.of(args[0]), _ -> new Wiring() {
            @Override
            public Disk disk(Disk real) {
                return fullWhile(Path.of(args[1]), real);
            }
        });
    }

    private static Disk fullWhile(Path marker, Disk real) {
        return (Disk) Proxy.newProxyInstance(
                Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, (_, method, arguments) -> {
                    if (method.getName().equals("write") && Files.exists(marker)) {
                        throw new IOException("No space left on device");
                    }
                    try {
                        return method.invoke(real, arguments);
                    } catch (InvocationTargetException e) {
                        throw Objects.requireNonNull(e.getCause());
                    }
                });
    }
}
