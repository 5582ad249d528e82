package org.tallystick.transport;

import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Where a caller is: an IPv4 address, or an IPv6 network of 64 bits, as one host commonly has a whole one. It is all that
 * is known before a handshake. It decides only whose turn it is, never who gets in.
 */
public record SourceAddress(long bits) {
    private static final int IPV4_BYTES = 4;

    /** @param remote null if the socket has already closed */
    public static SourceAddress of(@Nullable InetSocketAddress remote) {
        if (remote == null) {
            return new SourceAddress(0);
        }
        ByteBuffer address = ByteBuffer.wrap(remote.getAddress().getAddress());
        return new SourceAddress(address.remaining() == IPV4_BYTES ? address.getInt() : address.getLong());
    }
}
