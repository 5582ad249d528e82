package org.tallystick.serving;

import org.tallystick.ledger.log.Limits;

/**
 * The credits that a node grants whatever it has measured. None of them bears on safety.
 *
 * @param connectionFloorBytes what one connection may always have under way
 * @param memberFloorBytes what the apps of the node's own member may always have under way together
 * @param burstBytes what either may have on top while there is no standing queue, so that a job starts at full speed
 */
public record AdmissionSizes(int connectionFloorBytes, int memberFloorBytes, int burstBytes) {
    public static final AdmissionSizes DEFAULT =
            new AdmissionSizes(128 * Limits.KIB, 256 * Limits.KIB, 768 * Limits.KIB);
}
