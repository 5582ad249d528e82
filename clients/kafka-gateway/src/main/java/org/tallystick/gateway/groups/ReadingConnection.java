package org.tallystick.gateway.groups;

/**
 * A connection that has asked for one group's coordinator, so that its look-ups and fetches are that group's.
 *
 * @param fetchesElsewhere kafkajs looks offsets up where it has joined, and only to begin there. Its fetches have a connection of their own
 */
public record ReadingConnection(String group, long number, boolean fetchesElsewhere) {}
