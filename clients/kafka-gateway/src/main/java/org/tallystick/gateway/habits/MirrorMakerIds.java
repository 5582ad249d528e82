package org.tallystick.gateway.habits;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Knows MirrorMaker by the client IDs that Kafka gives it. It copies no offset for a group that is far behind, which would then pass for a
 * new one, and skip its backlog under {@code auto.offset.reset=latest}.
 */
public final class MirrorMakerIds {
    private static final Pattern CHECKPOINTS = Pattern.compile("[._-]checkpoints[._-]internal$");

    private MirrorMakerIds() {}

    /** This client describes every group of the old cluster whose offsets it is to copy, even if it can copy none. */
    public static boolean movesGroups(String clientId) {
        return clientId.endsWith("|checkpoint-target-admin");
    }

    /** The name of the old cluster, if MirrorMaker keeps that cluster's checkpoints in a topic of this name. */
    public static Optional<String> clusterCheckpointedIn(String topic) {
        Matcher suffix = CHECKPOINTS.matcher(topic);
        return suffix.find() ? Optional.of(topic.substring(0, suffix.start())) : Optional.empty();
    }

    public static boolean createsCopies(String clientId) {
        return clientId.endsWith("|replication-target-admin");
    }

    /** Under Connect its connector can have any name, so all sources count. */
    public static boolean copiesRecords(String clientId) {
        return clientId.startsWith("connector-producer-");
    }
}
