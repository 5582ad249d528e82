package org.tallystick.ledger.crypto;

import java.security.Provider;
import org.jspecify.annotations.Nullable;

/** The native provider that makes signatures, for its other algorithms. It is never installed, so the application's own choices stand. */
public final class NativeProvider {
    private NativeProvider() {}

    /** Null where it cannot load, and while a short command does without it. */
    public static @Nullable Provider ifInUse() {
        NativeEd25519 inUse = Ed25519Choice.nativeInUse();
        return inUse == null ? null : inUse.provider;
    }
}
