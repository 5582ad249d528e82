/** Sockets, frames, logging in, and Kafka's errors. */
package org.tallystick.gateway.wire;
