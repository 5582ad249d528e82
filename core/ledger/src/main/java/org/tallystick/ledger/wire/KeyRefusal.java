package org.tallystick.ledger.wire;

/** Why a node hands out no key, or writes no grant. */
public enum KeyRefusal {
    /** It has not been given the secret of its member that this takes. */
    LACKS_SECRET,
    /** Its copy of the governance log does not have that grant, or that topic without one. */
    UNKNOWN,
    /** The app is revoked, is not listed, or has no pass that counts. */
    FORBIDDEN,
    /** It does not trust the encryption key of the owner, or of a reader. */
    UNTRUSTED,
    /** Too many requests of the app's member are waiting. */
    BUSY
}
