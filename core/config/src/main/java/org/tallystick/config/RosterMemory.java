package org.tallystick.config;

import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.trust.EpochProof;

/**
 * The changes of the roster that an app has seen proven, in a file beside its profile. Without them, a restart would take it back to keys
 * that it knew to be retired (P3). The file is checked against the profile's roster, so it need not be trusted. Thread-safe.
 */
public final class RosterMemory {
    /** For a profile that was not read from a file. */
    public static final RosterMemory NONE = new RosterMemory(null);

    private static final System.Logger LOG = System.getLogger(RosterMemory.class.getName());

    private final @Nullable Path file;

    /** The latest that it has read or tried to write, since any number of clients may share it. */
    private int epoch;

    private RosterMemory(@Nullable Path file) {
        this.file = file;
    }

    static RosterMemory beside(Path profile) {
        return new RosterMemory(profile.toAbsolutePath().resolveSibling(profile.getFileName() + ".roster"));
    }

    /** The roster with the stored changes. A file that is damaged, or does not continue it, is reported and left out. */
    public synchronized Roster extend(Roster roster) {
        if (file == null || Files.notExists(file)) {
            return roster;
        }
        try {
            Roster latest = EpochProof.extend(roster, EpochProof.chainOf(RosterFile.read(file)));
            epoch = Math.max(epoch, latest.epoch());
            return latest;
        } catch (ConfigException | InvalidProofException e) {
            LOG.log(
                    System.Logger.Level.WARNING,
                    file + " is not used, so this app starts from epoch " + roster.epoch() + " of the roster: "
                            + e.getMessage());
            return roster;
        }
    }

    /** It leaves alone a later epoch that another process has stored. A failure is reported, and stops nothing. */
    public synchronized void store(Roster proven) {
        if (file == null || proven.epoch() <= epoch || extend(proven).epoch() > proven.epoch()) {
            return;
        }
        epoch = proven.epoch();
        try {
            RosterFile.write(file, proven);
        } catch (ConfigException e) {
            LOG.log(
                    System.Logger.Level.WARNING,
                    "The roster has changed, and this app will have forgotten that after a restart. Run `tally roster update` on its roster. "
                            + e.getMessage());
        }
    }
}
