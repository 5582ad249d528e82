package org.tallystick.simulator.app;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.tallystick.client.engine.AdminEngine;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.ledger.governance.Change;
import org.tallystick.ledger.governance.Courier;
import org.tallystick.ledger.governance.Decision;
import org.tallystick.ledger.governance.Motion;
import org.tallystick.ledger.governance.MotionVote;
import org.tallystick.ledger.governance.OpenMotion;
import org.tallystick.ledger.log.Retention;
import org.tallystick.simulator.invariant.Invariant;
import org.tallystick.simulator.machine.SimulatedGroup;
import org.tallystick.simulator.world.Milestone;
import org.tallystick.simulator.world.SimulatedMembers;

/** Proposes changes, and has one member after another approve until they are enacted. */
public final class GovernanceApp {
    private final SimulatedGroup simulatedGroup;
    private final AppProcess courier;
    private final Runnable whenEnacted;

    private GovernanceApp(SimulatedGroup simulatedGroup, int proposer, Runnable whenEnacted) {
        this.simulatedGroup = simulatedGroup;
        this.whenEnacted = whenEnacted;
        courier = new AppProcess(
                simulatedGroup, simulatedGroup.founders().app(proposer, Courier.NAME), ClientOptions.DEFAULT);
    }

    public static void enact(SimulatedGroup simulatedGroup, int proposer, List<Change> changes, Runnable whenEnacted) {
        SimulatedMembers simulatedMembers = simulatedGroup.founders();
        var motion = new Motion(proposer, simulatedGroup.dice().nextLong(), Retention.UNLIMITED, "", changes);
        OpenMotion signed =
                OpenMotion.sign(simulatedMembers.roster().exchange(), simulatedMembers.authority(proposer), motion);
        simulatedGroup.world().trace("office", () -> "proposes " + changes);
        new GovernanceApp(simulatedGroup, proposer, whenEnacted).submit(adminEngine -> adminEngine.propose(signed));
    }

    private void submit(Function<AdminEngine, CompletableFuture<Decision>> record) {
        courier.use(client -> courier.whenDone(record.apply(client.admin()), this::onCounted, courier::onUnexpected));
    }

    private void onCounted(Decision decision) {
        SimulatedMembers simulatedMembers = simulatedGroup.founders();
        if (decision.state() == Decision.State.ENACTED || decision.state() == Decision.State.APPROVED) {
            simulatedGroup.world().record(Milestone.MOTION_ENACTED, "office");
            courier.kill();
            whenEnacted.run();
            return;
        }
        Invariant.P6_NO_FALSE_FAILURE.require(
                decision.voices().size() < simulatedMembers.quorum() && decision.state() == Decision.State.OPEN,
                () -> "not enacted: " + decision);
        int next = (decision.motion().proposer() + decision.voices().size()) % simulatedMembers.size();
        submit(adminEngine -> adminEngine.vote(MotionVote.sign(
                simulatedMembers.roster().exchange(),
                simulatedMembers.authority(next),
                decision.motion().digest(),
                next,
                true)));
    }
}
