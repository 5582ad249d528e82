package org.tallystick.gateway.wire;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import org.jspecify.annotations.Nullable;
import org.tallystick.config.FollowedFile;

/**
 * Tells a failure to read the users file from a change of it. A gateway that is out of descriptors can still see that the file is
 * the one that it has read, and then nobody has been removed. One thread uses it.
 */
final class LastKnownUsers {
    private record Version(@Nullable Object key, FileTime modified, long bytes) {}

    private final Users users;
    private @Nullable Version lastRead;

    LastKnownUsers(Users users) {
        this.users = users;
    }

    Users.Contents read() throws IOException {
        // Before the read, so that a change meanwhile counts as a later one.
        Version version = version();
        try {
            Users.Contents contents = users.read();
            lastRead = version;
            return contents;
        } catch (FollowedFile.ReplacedException e) {
            lastRead = null;
            throw e;
        }
    }

    /** True if the file is known to hold what was last read. It takes no descriptor. */
    boolean isUnchanged() {
        try {
            return version().equals(lastRead);
        } catch (IOException gone) {
            return false;
        }
    }

    private Version version() throws IOException {
        var file = Files.readAttributes(users.file(), BasicFileAttributes.class);
        return new Version(file.fileKey(), file.lastModifiedTime(), file.size());
    }
}
