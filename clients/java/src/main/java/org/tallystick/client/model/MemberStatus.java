package org.tallystick.client.model;

import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.wire.NodeStatus;

/** @param status the node's unproven word, or null if it did not answer */
public record MemberStatus(
        int group, int member, String memberName, @Nullable NodeStatus status) {}
