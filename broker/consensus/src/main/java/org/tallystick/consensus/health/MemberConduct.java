package org.tallystick.consensus.health;

/**
 * What a replica holds against one member, for operators.
 *
 * @param isShunned more than f members ask that it lead nothing, because it is slow, absent or lying
 * @param equivocations how often, since this start, it showed this replica one batch and a quorum another
 */
public record MemberConduct(boolean isShunned, long equivocations) {}
