package org.tallystick.simulator;

import java.util.List;
import org.tallystick.simulator.invariant.Invariant;
import org.tallystick.simulator.machine.SimulatedMachine;
import org.tallystick.simulator.machine.SimulatedStorage;

/** For stories: all members of one group go back to their backups, and recover together. What they had logged since is lost. */
public final class StagedRecoveries {
    private final SimulatedExchange group;
    private int number;

    /** Of each member's disk, all taken at one moment. */
    public record Backups(List<SimulatedStorage.Backup> byMember) {}

    public StagedRecoveries(SimulatedExchange group) {
        this.group = group;
    }

    public Backups backUp() {
        return new Backups(group.machines().stream()
                .map(machine -> machine.storage().backUp())
                .toList());
    }

    /** Returns once all members vote again. */
    public void recoverFrom(Backups backups) {
        List<SimulatedMachine> all = group.machines();
        group.cutPowerEverywhere();
        all.forEach(machine -> machine.storage().loseAllSince(backups.byMember.get(machine.member())));
        var attempt = new RecoveryAttempt(group, ++number);
        all.forEach(attempt::report);
        Invariant.HONEST_MEMBERS_CAN_RECOVER.require(attempt.plan(true), () -> "recovery " + number + " has no plan");
        all.forEach(attempt::enact);
        attempt.onEnactedEverywhere();
        group.startAll();
        group.runUntil(() -> all.stream().allMatch(SimulatedMachine::isVoting));
    }
}
