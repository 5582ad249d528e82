package org.tallystick.storage.device;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An open file that can tell whether its name still shows it. Writes and syncs go on succeeding after another program has put a copy
 * in its place. Thread-safe.
 *
 * @param key the file's device and inode, which no other file can get while this one is open
 */
record NamedChannel(Path name, @Nullable Object key, FileChannel channel) {
    /** The JDK tells only the key of a name, so that must be the same before and after. An overlay may change it at the first write. */
    static NamedChannel open(Path name, OpenOption... options) throws IOException {
        for (int attempt = 0; attempt < 2; attempt++) {
            var opened = new NamedChannel(name, keyOf(name), FileChannel.open(name, options));
            if (opened.hasItsName()) {
                return opened;
            }
            opened.channel.close();
        }
        throw new LostNameException(name, null);
    }

    boolean hasItsName() {
        try {
            requireItsName();
            return true;
        } catch (LostNameException lost) {
            return false;
        }
    }

    /** It takes one system call, and no descriptor. */
    void requireItsName() throws LostNameException {
        Object shown;
        try {
            shown = keyOf(name);
        } catch (IOException e) {
            throw new LostNameException(name, e);
        }
        if (!Objects.equals(key, shown)) {
            throw new LostNameException(name, null);
        }
    }

    private static @Nullable Object keyOf(Path name) throws IOException {
        return Files.readAttributes(name, BasicFileAttributes.class).fileKey();
    }
}
