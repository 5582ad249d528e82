package org.tallystick.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.storage.device.Disk;

class RestartOnAFullDiskTest {
    @TempDir
    Path folder;

    /** A pass that ran out of room leaves its draft, and opening the index takes a little room. */
    @Test
    void draftsGoBeforeTheIndexIsOpened() throws IOException {
        Files.write(folder.resolve("draft-history-000000000000"), new byte[1000]);
        var wasIndexOpened = new ArrayList<Boolean>();

        DataFolder.open(
                        folder,
                        SampleRecords.SEAT,
                        StoreOptions.TINY,
                        real -> (Disk) Proxy.newProxyInstance(
                                Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, (_, method, arguments) -> {
                                    if (method.getName().equals("delete")) {
                                        wasIndexOpened.add(Files.exists(folder.resolve(DataFolder.INDEX)));
                                    }
                                    return method.invoke(real, arguments);
                                }),
                        _ -> {})
                .close();

        assertThat(wasIndexOpened).containsExactly(false);
    }
}
