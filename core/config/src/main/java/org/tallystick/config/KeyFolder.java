package org.tallystick.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import org.tallystick.ledger.crypto.Digest;

/**
 * A {@link KeyMemory} with one small file for each name.
 *
 * @param folders all are read, and the first that can be is written
 */
record KeyFolder(List<Path> folders) implements KeyMemory {
    private static final System.Logger LOG = System.getLogger(KeyFolder.class.getName());

    static KeyFolder beside(Path profile) {
        return new KeyFolder(StatePlaces.of(profile, ".keys", StatePlaces.stateHome()));
    }

    /** A folder that has become read-only may hold an outdated value, so the file that was written last counts. */
    @Override
    public Optional<byte[]> load(Digest name) {
        Optional<Path> latest = folders.stream()
                .map(folder -> folder.resolve(name.toString()))
                .filter(Files::isRegularFile)
                .max(Comparator.comparingLong(file -> file.toFile().lastModified()));
        try {
            return latest.isEmpty() ? Optional.empty() : Optional.of(Files.readAllBytes(latest.get()));
        } catch (IOException e) {
            LOG.log(System.Logger.Level.WARNING, "A stored key is not used, because it cannot be read: " + e);
            return Optional.empty();
        }
    }

    @Override
    public void store(Digest name, byte[] value) {
        var failures = new StringJoiner(" ");
        for (Path folder : folders) {
            try {
                AtomicFile.write(folder.resolve(name.toString()), value, AtomicFile.FOR_OWNER);
                return;
            } catch (IOException e) {
                failures.add(e.toString());
            }
        }
        LOG.log(
                System.Logger.Level.WARNING,
                "This app cannot store what it has learnt of its topics' keys, so it must ask again after a restart. Set"
                        + " XDG_STATE_HOME to a folder that it can write. " + failures);
    }
}
