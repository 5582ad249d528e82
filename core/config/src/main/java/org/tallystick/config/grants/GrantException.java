package org.tallystick.config.grants;

/** No grant can be written. The message says why, as the rest of a sentence. */
public final class GrantException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** False if it is for a reader's key. */
    final boolean isForTheOwnersSecret;

    GrantException(String why, boolean isForTheOwnersSecret) {
        super(why);
        this.isForTheOwnersSecret = isForTheOwnersSecret;
    }
}
