package org.tallystick.client.positions;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** What one client has found out about its member's registers at level 1, and about the recoveries that they have been through. */
public final class RegisterHistory {
    private final FirstLevelRegisters firstLevelRegisters;
    final FirstLevelPositions firstLevelPositions;
    final RecoveredRegisters recoveries;

    public RegisterHistory(PositionsClient client) {
        firstLevelRegisters = new FirstLevelRegisters(client, false);
        firstLevelPositions = new FirstLevelPositions(client, firstLevelRegisters);
        recoveries = new RecoveredRegisters(client);
    }

    /** The last write of level 1 under this name and any of the app's keys. */
    public CompletableFuture<Optional<StoredValue.FormerValue>> lastValueOf(String name) {
        return firstLevelRegisters.lastValueOf(name);
    }
}
