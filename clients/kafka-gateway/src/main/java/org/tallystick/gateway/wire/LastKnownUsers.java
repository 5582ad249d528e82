package org.tallystick.gateway.wire;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tallystick.config.ClientProfile;
import org.tallystick.config.ConfigException;
import org.tallystick.config.FollowedFile;

/**
 * Follows the users file and its profiles. It tells a failure to read the file from a change of it: a gateway that is out of descriptors can
 * still see that the file is the one that it has read, and then nobody has been removed. One thread uses it.
 */
final class LastKnownUsers {
    private record Version(@Nullable Object key, FileTime modified, long bytes) {}

    private record KnownProfile(Version version, ProfileTerms terms) {}

    private final Map<Users.Entry, KnownProfile> profiles = new HashMap<>();
    private final Users users;
    private @Nullable Version lastRead;

    LastKnownUsers(Users users) {
        this.users = users;
    }

    Users.Contents read() throws IOException {
        // Before the read, so that a change meanwhile counts as a later one.
        Version version = versionOf(users.file());
        try {
            Users.Contents contents = users.read();
            lastRead = version;
            profiles.keySet().removeIf(user -> !user.equals(contents.entries().get(user.name())));
            return contents;
        } catch (FollowedFile.ReplacedException e) {
            lastRead = null;
            throw e;
        }
    }

    /** True if the file is known to hold what was last read. It takes no descriptor. */
    boolean isUnchanged() {
        try {
            return versionOf(users.file()).equals(lastRead);
        } catch (IOException gone) {
            return false;
        }
    }

    /** As they were last read, so a profile that is only half written changes nothing. Empty if it has never been read. */
    Optional<ProfileTerms> termsOf(Users.Entry user) {
        Path file = users.profileOf(user);
        try {
            Version version = versionOf(file);
            KnownProfile known = profiles.get(user);
            if (known == null || !known.version.equals(version)) {
                profiles.put(user, new KnownProfile(version, ProfileTerms.of(ClientProfile.read(file))));
            }
        } catch (IOException | UncheckedIOException | ConfigException _) {
            // That user's next login reports it.
        }
        return Optional.ofNullable(profiles.get(user)).map(KnownProfile::terms);
    }

    private static Version versionOf(Path path) throws IOException {
        var file = Files.readAttributes(path, BasicFileAttributes.class);
        return new Version(file.fileKey(), file.lastModifiedTime(), file.size());
    }
}
