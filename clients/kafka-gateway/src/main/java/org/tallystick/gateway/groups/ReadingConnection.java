package org.tallystick.gateway.groups;

import org.jspecify.annotations.Nullable;

/**
 * A connection on which a client looks offsets up or fetches.
 *
 * @param group the one for whose coordinator it has asked, if any. A monitor does that too
 * @param fetchesElsewhere kafkajs looks offsets up where it has joined, and only to begin there. Its fetches have a connection of their own
 */
public record ReadingConnection(@Nullable String group, String clientId, long number, boolean fetchesElsewhere) {}
