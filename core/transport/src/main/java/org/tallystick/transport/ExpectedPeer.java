package org.tallystick.transport;

import org.tallystick.config.MirrorAddress;
import org.tallystick.ledger.roster.Roster;

/** Whom alone a caller will talk to. */
sealed interface ExpectedPeer {
    /** @param peer has proved its key */
    boolean is(RemoteIdentity peer, Roster roster);

    /** With advice for when somebody else has answered. */
    String describe(Roster roster);

    record OfNode(RemoteIdentity.Node node) implements ExpectedPeer {
        @Override
        public boolean is(RemoteIdentity peer, Roster roster) {
            return peer.equals(node);
        }

        @Override
        public String describe(Roster roster) {
            return IdentityClaim.describe(node, roster) + ". Check the addresses in roster.json.";
        }
    }

    record OfFutureNode(RemoteIdentity.FutureNode node) implements ExpectedPeer {
        @Override
        public boolean is(RemoteIdentity peer, Roster roster) {
            return peer.equals(node);
        }

        @Override
        public String describe(Roster roster) {
            return "the node with the key that the proposal names in group " + node.group() + ".";
        }
    }

    record OfMirror(MirrorAddress mirror) implements ExpectedPeer {
        @Override
        public boolean is(RemoteIdentity peer, Roster roster) {
            return peer instanceof RemoteIdentity.App app
                    && app.credential().app().name().equals(mirror.app())
                    && roster.memberName(app.credential().app().member()).equals(mirror.member());
        }

        @Override
        public String describe(Roster roster) {
            return mirror + ". Check the mirrors in the profile.";
        }
    }
}
