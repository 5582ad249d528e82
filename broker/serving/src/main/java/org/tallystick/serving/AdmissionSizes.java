package org.tallystick.serving;

import org.tallystick.ledger.log.Limits;

/**
 * The fixed sizes of a node's admission control. None of them bears on safety.
 *
 * @param ordinaryShareBytes what one connection may have in the ordinary window
 * @param ordinaryFloorBytes the least size of the node's ordinary windows together
 * @param bulkFloorBytes the same for its bulk windows
 */
public record AdmissionSizes(int ordinaryShareBytes, int ordinaryFloorBytes, int bulkFloorBytes) {
    public static final AdmissionSizes DEFAULT = new AdmissionSizes(128 * Limits.KIB, 2 * Limits.MIB, 256 * Limits.KIB);
}
