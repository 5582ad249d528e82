package org.tallystick.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.StringJoiner;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.trust.EpochProof;

/**
 * The changes of the roster that an app has seen proven. Without them, a restart would take it back to keys that it knew to be retired (P3).
 * They lie beside its profile or, since profiles are often mounted read-only, in the user's folder for state. Each file is checked
 * against the profile's roster, so it need not be trusted. Thread-safe.
 */
public final class RosterMemory {
    /** For a profile that was not read from a file. */
    public static final RosterMemory NONE = new RosterMemory(List.of());

    private static final System.Logger LOG = System.getLogger(RosterMemory.class.getName());

    /** All are read, and the first that can be is written. */
    private final List<Path> files;

    /** The latest that it has read or tried to write, since any number of clients may share it. */
    private int epoch;

    private RosterMemory(List<Path> files) {
        this.files = files;
    }

    /** @param secret the profile or key with which the client connects */
    public static RosterMemory beside(Path secret) {
        return beside(secret, StatePlaces.stateHome());
    }

    /** @param stateHome where it stores them if it cannot beside the secret */
    public static RosterMemory beside(Path secret, Path stateHome) {
        return new RosterMemory(StatePlaces.of(secret, ".roster", stateHome));
    }

    /** The roster with the stored changes. A file that is damaged, or does not continue it, is reported and left out. */
    public synchronized Roster extend(Roster roster) {
        Roster latest = roster;
        for (Path file : files.stream().filter(Files::isRegularFile).toList()) {
            try {
                Roster stored = RosterFile.read(file);
                latest = EpochProof.extend(latest, EpochProof.chainOf(stored));
                epoch = Math.max(epoch, stored.epoch());
            } catch (ConfigException | InvalidProofException e) {
                LOG.log(
                        System.Logger.Level.WARNING,
                        file + " is not used, so this app starts from epoch " + latest.epoch() + " of the roster: "
                                + e.getMessage());
            }
        }
        return latest;
    }

    /** It leaves alone a later epoch that another process has stored. A failure is reported, and stops nothing. */
    public synchronized void store(Roster proven) {
        if (files.isEmpty() || proven.epoch() <= epoch || extend(proven).epoch() > proven.epoch()) {
            return;
        }
        epoch = proven.epoch();
        var failures = new StringJoiner(" ");
        for (Path file : files) {
            try {
                Files.createDirectories(file.getParent());
                RosterFile.write(file, proven);
                return;
            } catch (ConfigException | IOException e) {
                failures.add(e.getMessage());
            }
        }
        LOG.log(
                System.Logger.Level.WARNING,
                "The roster has changed, and this app will have forgotten that after a restart. Set XDG_STATE_HOME to a folder that"
                        + " it can write, or run `tally roster update` on its roster. " + failures);
    }
}
