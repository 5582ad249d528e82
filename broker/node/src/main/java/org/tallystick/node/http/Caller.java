package org.tallystick.node.http;

import java.net.InetAddress;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Tells a caller on this machine from all others. */
final class Caller {
    /** Any port will do, so that a tunnel may use another. */
    private static final Pattern LOOPBACK_HOST =
            Pattern.compile("(localhost|127(\\.[0-9]{1,3}){3}|\\[::1])(:[0-9]{1,5})?", Pattern.CASE_INSENSITIVE);

    private Caller() {}

    /**
     * The address alone is not enough. A hostile site can point its own name at 127.0.0.1, and the operator's browser
     * would then let it read our answers. The browser still sends that name as the host.
     */
    static boolean isLocal(InetAddress address, @Nullable List<String> hostHeaders) {
        return address.isLoopbackAddress()
                && hostHeaders != null
                && hostHeaders.size() == 1
                && LOOPBACK_HOST.matcher(hostHeaders.getFirst()).matches();
    }
}
