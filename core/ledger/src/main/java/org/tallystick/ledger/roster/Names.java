package org.tallystick.ledger.roster;

import org.tallystick.ledger.codec.MalformedException;

/** The rule for names of exchanges, members, apps and topics. It is Kafka's, so that a name is safe to print. */
public final class Names {
    public static final int MAX_LENGTH = 249;

    private Names() {}

    public static boolean isValid(String name) {
        if (name.isEmpty() || name.length() > MAX_LENGTH || name.equals(".") || name.equals("..")) {
            return false;
        }
        for (int i = 0; i < name.length(); i++) {
            char c = name.charAt(i);
            if (!((c < 128 && Character.isLetterOrDigit(c)) || c == '.' || c == '_' || c == '-')) {
                return false;
            }
        }
        return true;
    }

    public static void require(String name) {
        MalformedException.require(isValid(name), "a name must be 1 to 249 letters, digits, '.', '_' or '-'");
    }
}
