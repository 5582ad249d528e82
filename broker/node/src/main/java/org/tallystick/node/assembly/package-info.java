/**
 * The wiring of one node, which the real node and the simulator share. Nothing here reads a clock, starts a thread or opens a
 * socket or file: it gets those from a {@link org.tallystick.node.assembly.Platform}.
 */
package org.tallystick.node.assembly;
