package org.tallystick.cli;

import java.io.BufferedReader;
import java.io.Console;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.regex.Pattern;

/** Reads the password of a gateway's user. It refuses one with anything in it that whoever typed it could not see, and would not type again. */
final class NewPassword {
    private static final Pattern SPACE_AT_AN_END = Pattern.compile("^[\\p{Z}\\t]|[\\p{Z}\\t]$");

    /** The last stands for bytes that are not UTF-8. */
    private static final Pattern UNSEEN = Pattern.compile("[\\p{Cc}\\uFEFF\\u200B\\uFFFD]");

    private NewPassword() {}

    static String askFor(String user) throws IOException {
        Optional<Console> terminal = Terminal.find();
        if (terminal.isPresent()) {
            char[] typed = terminal.get().readPassword("Password for %s: ", user);
            return check(typed == null ? "" : new String(typed));
        }
        String line = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8)).readLine();
        return check(line == null ? "" : line);
    }

    static String check(String password) {
        if (password.isEmpty()) {
            throw new CommandException("No password was given, so nothing was changed.");
        } else if (SPACE_AT_AN_END.matcher(password).find()) {
            throw new CommandException(
                    "The password begins or ends with a space or a tab, so nothing was changed. Give it without.");
        } else if (UNSEEN.matcher(password).find()) {
            throw new CommandException("The password has a control character or a byte order mark, or is not UTF-8,"
                    + " so nothing was changed. Give it as plain UTF-8.");
        }
        return password;
    }
}
