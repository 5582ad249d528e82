package org.tallystick.gateway.wire;

import java.nio.file.Path;
import org.tallystick.config.ClientProfile;

/** Who may come in, and as which app. */
public sealed interface LoginPolicy {
    /** Whoever connects is this app, so it is for loopback only. */
    record Open(ClientProfile profile) implements LoginPolicy {}

    /** TLS, and then a user's name and password. Both files are PEM. */
    record ByPassword(Path certificateChain, Path privateKey, Users users) implements LoginPolicy {}
}
