package org.tallystick.storage.history;

import java.io.IOException;
import org.tallystick.consensus.durable.DamagedHistoryException;

/** A stored block is whole, and a recovery has kept the wanted batch, but has given up the block's certificate. Nothing is damaged. */
public final class GivenUpCertificateException extends IOException {
    private static final long serialVersionUID = 1;

    GivenUpCertificateException() {
        super("a recovery has given up its certificate");
    }

    public static boolean isCauseOf(DamagedHistoryException failure) {
        return failure.getCause() instanceof GivenUpCertificateException;
    }
}
