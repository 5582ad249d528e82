package org.tallystick.config;

import java.io.Console;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** Where the passphrase of an encrypted key file comes from. It is never an argument, which other users could see. */
public final class Passphrase {
    /** Names a file that holds it, such as one of systemd's credentials. */
    public static final String FILE_VARIABLE = "TALLY_PASSPHRASE_FILE";

    private Passphrase() {}

    /** From the file that the environment names, or else from the terminal. */
    public static char[] toOpen(Path keyFile) {
        return obtain(keyFile, FILE_VARIABLE, false);
    }

    /** What that file holds now. Empty if there is none, or it cannot be read. It never asks. */
    public static char[] inTheNamedFile() {
        String named = System.getenv(FILE_VARIABLE);
        try {
            return named == null || named.isEmpty() ? new char[0] : readFrom(Path.of(named));
        } catch (ConfigException leftToWhoeverNeedsIt) {
            return new char[0];
        }
    }

    /** Like that of an existing file, but a typed one is asked for twice. */
    public static char[] toProtect(Path keyFile) {
        return obtain(keyFile, FILE_VARIABLE, true);
    }

    /** For a file that may need its old one at the same time. */
    public static char[] toReplace(Path keyFile) {
        return obtain(keyFile, "TALLY_NEW_PASSPHRASE_FILE", true);
    }

    private static synchronized char[] obtain(Path keyFile, String variable, boolean isNew) {
        String named = System.getenv(variable);
        char[] passphrase =
                named == null || named.isEmpty() ? typed(keyFile, variable, isNew) : readFrom(Path.of(named));
        if (passphrase.length == 0) {
            throw new ConfigException("The passphrase for " + keyFile + " is empty, so nothing was done.");
        }
        return passphrase;
    }

    private static char[] readFrom(Path file) {
        try {
            return Files.readString(file).replaceFirst("\r?\n\\z", "").toCharArray();
        } catch (IOException e) {
            throw new ConfigException("The passphrase file " + file + " cannot be read: " + e, e);
        }
    }

    @SuppressWarnings("SystemConsoleNull")
    private static char[] typed(Path keyFile, String variable, boolean isNew) {
        Console console = System.console();
        char[] first = console == null
                ? null
                : console.readPassword("%s for %s: ", isNew ? "New passphrase" : "Passphrase", keyFile);
        if (console == null || first == null) {
            throw new ConfigException(
                    "The key file " + keyFile + " needs a passphrase, and there is no terminal to ask on."
                            + " Put it in a file, and set " + variable + " to that file's path.");
        }
        if (isNew && !Arrays.equals(first, console.readPassword("Again: "))) {
            throw new ConfigException("The two passphrases differ, so nothing was done.");
        }
        return first;
    }
}
