package org.tallystick.node.console;

/** How much the console shows. The access rules apply on top of this. */
public enum ConsoleAccess {
    OFF,
    /** All but what messages contain. */
    HEADERS,
    MESSAGES
}
