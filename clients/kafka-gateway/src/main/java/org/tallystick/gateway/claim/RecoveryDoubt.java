package org.tallystick.gateway.claim;

/**
 * A recovery may have lost a run under which one producer can still send a batch again.
 *
 * @param sinceMillis a time after that recovery
 * @param hasLostHolder whether the last holder before it did not live to see it, so that any of its runs may be lost
 * @param mayHaveLostTakeover whether a holder saw it after a time in which another could have taken over, all of whose runs would be
 *     lost
 * @param id is the same at every gateway until a further recovery is doubted, and is never 0
 */
public record RecoveryDoubt(long sinceMillis, boolean hasLostHolder, boolean mayHaveLostTakeover, long id) {}
