package org.tallystick.storage.device;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MappedFilesTest {
    @Test
    void filesBeyondTheLimitAreReadWithoutAMap(@TempDir Path folder) throws IOException {
        var unmapped = new ArrayList<String>();
        var read = ByteBuffer.allocate(4);
        try (var disk = FileDisk.open(folder);
                var reader = new MappedFiles(folder, 5, (file, position, into) -> {
                    unmapped.add(file);
                    disk.read(file, position, into);
                })) {
            for (int i = 0; i < 3; i++) {
                Files.write(folder.resolve("f" + i), new byte[] {9, (byte) (i + 1)});
            }
            for (String file : List.of("f0", "f1", "f2", "f0")) {
                reader.read(file, 1, read);
            }
        }

        assertThat(read.array()).containsExactly(1, 2, 3, 1);
        assertThat(unmapped).containsExactly("f2");
    }
}
