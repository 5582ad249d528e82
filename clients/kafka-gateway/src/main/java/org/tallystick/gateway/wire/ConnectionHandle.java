package org.tallystick.gateway.wire;

/**
 * @param number higher than that of each connection on which a request began earlier than on this one
 * @param close any thread may run it
 */
public record ConnectionHandle(long number, Runnable close) {}
