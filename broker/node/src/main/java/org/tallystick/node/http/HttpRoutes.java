package org.tallystick.node.http;

import java.net.URI;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;

/** What answers each path. Fill it before the port starts. Handlers run side by side, and may wait briefly. */
public final class HttpRoutes implements HttpPort.Answers {
    private final TreeMap<String, Function<URI, Response>> handlers = new TreeMap<>();
    private final Set<String> localPaths = new HashSet<>();

    /** A path that ends in a slash also answers all below it that has no handler of its own. */
    public HttpRoutes get(String path, Function<URI, Response> handler) {
        if (handlers.putIfAbsent(path, handler) != null) {
            throw new IllegalArgumentException("Two handlers answer " + path);
        }
        return this;
    }

    /** The same, for callers on this machine only. */
    public HttpRoutes getLocally(String path, Function<URI, Response> handler) {
        localPaths.add(path);
        return get(path, handler);
    }

    @Override
    public Response answer(URI uri, boolean isCallerLocal) {
        String path = String.valueOf(uri.getRawPath());
        // Backwards, so that the longest match comes first.
        for (Map.Entry<String, Function<URI, Response>> route :
                handlers.descendingMap().entrySet()) {
            String known = route.getKey();
            if (path.equals(known) || (known.endsWith("/") && path.startsWith(known))) {
                return isCallerLocal || !localPaths.contains(known)
                        ? route.getValue().apply(uri)
                        : Response.text(
                                403,
                                "This is shown only on the node's own machine, at 127.0.0.1 or localhost."
                                        + " From elsewhere, use a tunnel such as ssh -L.");
            }
        }
        return Response.text(404, "There is nothing here. Try " + String.join(", ", handlers.keySet()) + ".");
    }
}
