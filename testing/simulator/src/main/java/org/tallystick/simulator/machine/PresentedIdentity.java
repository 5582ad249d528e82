package org.tallystick.simulator.machine;

import org.tallystick.ledger.roster.Roster;

/**
 * What a connection shows the other end of a node, ahead of each message.
 *
 * @param roster the latest that the node had when it sent the message
 */
record PresentedIdentity(int group, int member, int keyEpoch, Roster roster) {
    boolean isRetiredIn(Roster other) {
        return group < other.groups().size() && other.keyEpoch(group, member) > keyEpoch;
    }
}
