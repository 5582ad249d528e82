package org.tallystick.ledger.governance;

import org.jspecify.annotations.Nullable;

/** One line of what a change does, for people to read. Null stands for something that does not exist. */
public record Difference(
        String what, @Nullable String before, @Nullable String after) {}
