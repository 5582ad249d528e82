package org.tallystick.config;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;

/** Where a client keeps what it has learnt: beside its profile or, since profiles are often mounted read-only, in the user's folder for state. */
final class StatePlaces {
    private StatePlaces() {}

    static Path stateHome() {
        String named = System.getenv().getOrDefault("XDG_STATE_HOME", "");
        return named.isEmpty() ? Path.of(System.getProperty("user.home"), ".local", "state") : Path.of(named);
    }

    /** In the order in which to try them. */
    static List<Path> of(Path profile, String suffix, Path stateHome) {
        Path near = profile.toAbsolutePath().normalize().resolveSibling(profile.getFileName() + suffix);
        String name = UUID.nameUUIDFromBytes(near.toString().getBytes(StandardCharsets.UTF_8)) + suffix;
        // A user without a home has "?" for one.
        return stateHome.isAbsolute()
                ? List.of(near, stateHome.resolve("tallystick").resolve(name))
                : List.of(near);
    }
}
