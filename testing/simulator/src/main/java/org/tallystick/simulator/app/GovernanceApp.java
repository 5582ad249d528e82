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
import org.tallystick.simulator.machine.GroupContext;
import org.tallystick.simulator.world.Milestone;
import org.tallystick.simulator.world.SimulatedMembers;

/** Proposes changes, and has one member after another approve until they are enacted. */
public final class GovernanceApp {
    private final GroupContext context;
    private final AppProcess courier;
    private final Runnable whenEnacted;

    private GovernanceApp(GroupContext context, int proposer, Runnable whenEnacted) {
        this.context = context;
        this.whenEnacted = whenEnacted;
        courier = new AppProcess(context, context.founders().app(proposer, Courier.NAME), ClientOptions.DEFAULT);
    }

    /** Returns the process that does so. */
    public static AppProcess enact(GroupContext context, int proposer, List<Change> changes, Runnable whenEnacted) {
        SimulatedMembers founders = context.founders();
        var motion = new Motion(proposer, context.dice().nextLong(), Retention.UNLIMITED, "", changes);
        OpenMotion signed =
                OpenMotion.sign(founders.roster().exchange(), context.keyring().authority(proposer), motion);
        context.world().trace("office", () -> "proposes " + changes);
        var app = new GovernanceApp(context, proposer, whenEnacted);
        app.submit(adminEngine -> adminEngine.propose(signed));
        return app.courier;
    }

    private void submit(Function<AdminEngine, CompletableFuture<Decision>> record) {
        courier.use(client -> courier.whenDone(record.apply(client.admin()), this::onCounted, courier::onUnexpected));
    }

    private void onCounted(Decision decision) {
        SimulatedMembers founders = context.founders();
        if (decision.state() == Decision.State.ENACTED || decision.state() == Decision.State.APPROVED) {
            context.world().record(Milestone.MOTION_ENACTED, "office");
            courier.kill();
            whenEnacted.run();
            return;
        }
        Invariant.P6_NO_FALSE_FAILURE.require(
                decision.countedVotes().size() < founders.quorum() && decision.state() == Decision.State.OPEN,
                () -> "not enacted: " + decision);
        int next = (decision.motion().proposer() + decision.countedVotes().size()) % founders.size();
        submit(adminEngine -> adminEngine.vote(MotionVote.sign(
                founders.roster().exchange(),
                context.keyring().authority(next),
                decision.motion().digest(),
                next,
                true)));
    }
}
