package org.tallystick.gateway.groups;

/** Several clients may have the same, so it never decides where a group goes on. */
public record ClientName(String host, String clientId) {}
