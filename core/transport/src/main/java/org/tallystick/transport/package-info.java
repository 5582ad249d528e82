/**
 * Framed, mutually authenticated TLS connections. Start from {@link org.tallystick.transport.Transport}; the handshake
 * and its safety argument are in docs/reference/transport.md.
 */
package org.tallystick.transport;
