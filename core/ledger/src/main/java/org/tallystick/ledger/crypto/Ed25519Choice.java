package org.tallystick.ledger.crypto;

import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Chooses between the native and the portable Ed25519, which give the same answers. */
final class Ed25519Choice {
    /**
     * Loading the native one costs more than a short command's few signatures, so the launchers let a command make and check this
     * many without it. It is 0 by default, since a node or an app should not stop to load it under traffic. See journal/a-fast-start.md.
     */
    private static final AtomicInteger PORTABLE_USES_LEFT =
            new AtomicInteger(Integer.getInteger("tallystick.portableSignatures", 0));

    private Ed25519Choice() {}

    /** Null if the next signature is the portable one's work. */
    static @Nullable NativeEd25519 nativeForNextUse() {
        return PORTABLE_USES_LEFT.get() > 0 && PORTABLE_USES_LEFT.getAndDecrement() > 0 ? null : NativeEd25519.INSTANCE;
    }
}
