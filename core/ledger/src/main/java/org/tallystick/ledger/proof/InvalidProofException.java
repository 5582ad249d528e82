package org.tallystick.ledger.proof;

import org.tallystick.ledger.codec.MalformedException;

/** Something well-formed that does not prove what it claims. Whoever sent it is lying or damaged, or else behind. */
public final class InvalidProofException extends Exception {
    private static final long serialVersionUID = 1;

    private enum Kind {
        FALSE,
        OUTDATED,
        MAY_BE_SOUND
    }

    private final Kind kind;

    public InvalidProofException(String problem) {
        this(problem, Kind.FALSE);
    }

    private InvalidProofException(String problem, Kind kind) {
        super(problem);
        this.kind = kind;
    }

    public static InvalidProofException outdated(String problem) {
        return new InvalidProofException(problem, Kind.OUTDATED);
    }

    /** For a file that does not decode. Releases before level 1 wrote other layouts under the same first lines, so it may be sound. */
    public static InvalidProofException unreadable(String where, MalformedException cause) {
        return new InvalidProofException(
                "the file is of a version that this release cannot read, or is damaged" + where + ": "
                        + cause.getMessage(),
                Kind.MAY_BE_SOUND);
    }

    /** For a file that leaves out changes which the verifier's roster lacks too. */
    public static InvalidProofException needsRoster(int epoch, int knownEpoch) {
        return new InvalidProofException(
                "it takes a roster of epoch " + epoch + " or later to check, and this one is of epoch " + knownEpoch
                        + ". Update the roster with `tally roster update`, or get a later copy with the same fingerprint",
                Kind.MAY_BE_SOUND);
    }

    /** True if it may take only another release or a later roster to verify the file. */
    public boolean mayBeSound() {
        return kind == Kind.MAY_BE_SOUND;
    }

    /** True if it was good under an earlier roster or before a recovery, so that its sender may only be behind. */
    public boolean isOutdated() {
        return kind == Kind.OUTDATED;
    }

    public static void check(boolean condition, String problem) throws InvalidProofException {
        if (!condition) {
            throw new InvalidProofException(problem);
        }
    }

    public interface Verification {
        void run() throws InvalidProofException;
    }

    /** Throws if the proof is false. Returns false if only retired keys vouch for it. */
    public static boolean isConclusive(Verification verification) throws InvalidProofException {
        try {
            verification.run();
            return true;
        } catch (InvalidProofException e) {
            if (!e.isOutdated()) {
                throw e;
            }
            return false;
        }
    }
}
