/**
 * The node's side of docs/reference/client-protocol.md. Its host provides threads, clock and sockets, so the simulator runs it too.
 *
 * <p>{@link org.tallystick.serving.Serving} lives on the replica's thread and only collects what the replica announces.
 * Each {@link org.tallystick.serving.Shard} owns some connections, on a thread of its own, and does the rest. Slices go
 * in through the node's {@code AdmissionController}, and deliveries out at the shard's {@code WriteCoalescer}. Whatever may wait for the disk goes to the host's readers.
 */
package org.tallystick.serving;
