package org.tallystick.storage.device;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A moment without file descriptors must not keep a node from reading its history afterwards. */
class OutOfDescriptorsTest {
    @Test
    void theFirstReadAheadMayFallInSuchAMoment(@TempDir Path folder) throws IOException, InterruptedException {
        Process child = new ProcessBuilder(
                        "bash",
                        "-c",
                        "ulimit -n 512 && exec \"$@\"",
                        "-",
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--enable-native-access=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Child.class.getName(),
                        folder.toString())
                .redirectErrorStream(true)
                .start();

        String output = new String(child.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

        assertThat(child.waitFor()).as(output).isZero();
    }

    /** It needs a process of its own, in which nothing has been read ahead yet. */
    static final class Child {
        private Child() {}

        public static void main(String[] args) throws IOException, ClassNotFoundException {
            Path folder = Path.of(args[0]);
            try (FileDisk disk = FileDisk.open(folder)) {
                disk.create("history");
                var parts = List.of(new Disk.Part("history", 0, 1));
                // A node has its classes in open jars, so loading one takes no descriptor.
                Class.forName(ReadAhead.class.getName() + "$C", false, ReadAhead.class.getClassLoader());

                disk.create("other");
                disk.read("other", 0, ByteBuffer.allocate(1));
                List<FileChannel> hoard = openAllThatMayBe(folder.resolve("history"));
                try {
                    disk.willRead(parts);
                } catch (IllegalStateException passing) {
                    // It is the call after this one that counts.
                }
                try {
                    disk.read("history", 0, ByteBuffer.allocate(1));
                } catch (NoDescriptorException passing) {
                    // Any other failure would be taken for damage.
                }
                for (FileChannel channel : hoard) {
                    channel.close();
                }

                disk.willRead(parts);
            }
        }

        private static List<FileChannel> openAllThatMayBe(Path file) throws IOException {
            var hoard = new ArrayList<FileChannel>();
            try {
                while (true) {
                    hoard.add(FileChannel.open(file));
                }
            } catch (FileSystemException noMore) {
                return hoard;
            }
        }
    }
}
