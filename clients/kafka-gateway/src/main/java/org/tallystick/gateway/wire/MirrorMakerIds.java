package org.tallystick.gateway.wire;

/**
 * Knows MirrorMaker by the client IDs that Kafka gives it. It copies no offset for a group that is far behind, which would then pass for a
 * new one, and skip its backlog under {@code auto.offset.reset=latest}.
 */
public final class MirrorMakerIds {
    private MirrorMakerIds() {}

    /** This client describes every group of the old cluster whose offsets it is to copy, even if it can copy none. */
    public static boolean movesGroups(String clientId) {
        return clientId.endsWith("|checkpoint-target-admin");
    }

    public static boolean createsCopies(String clientId) {
        return clientId.endsWith("|replication-target-admin");
    }

    /** Under Connect its connector can have any name, so all sources count. */
    public static boolean copiesRecords(String clientId) {
        return clientId.startsWith("connector-producer-");
    }
}
