package org.tallystick.checker.receipt;

/** A receipt proves nothing. The message says which rule it breaks. */
public final class InvalidReceiptException extends Exception {
    private static final long serialVersionUID = 1;

    InvalidReceiptException(String why) {
        super(why);
    }

    static void require(boolean condition, String why) throws InvalidReceiptException {
        if (!condition) {
            throw new InvalidReceiptException(why);
        }
    }
}
