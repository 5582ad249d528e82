package org.tallystick.client.model;

/**
 * Something worked out from the verified governance log.
 *
 * @param possiblyStale too few members answered to be sure that the log has no more
 */
public record QueryResult<T>(T value, boolean possiblyStale) {}
