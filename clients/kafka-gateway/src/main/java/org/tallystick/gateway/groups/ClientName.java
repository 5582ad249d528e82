package org.tallystick.gateway.groups;

/** All that ties a consumer's connection for its group to the one on which it reads. Several consumers may have the same. */
public record ClientName(String host, String clientId) {}
