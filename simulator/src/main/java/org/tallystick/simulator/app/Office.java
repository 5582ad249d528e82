package org.tallystick.simulator.app;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.tallystick.client.engine.Motions;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.ledger.governance.Change;
import org.tallystick.ledger.governance.Courier;
import org.tallystick.ledger.governance.Decision;
import org.tallystick.ledger.governance.Motion;
import org.tallystick.ledger.governance.Propose;
import org.tallystick.ledger.governance.Vote;
import org.tallystick.ledger.log.Retention;
import org.tallystick.simulator.invariant.Invariant;
import org.tallystick.simulator.machine.Stage;
import org.tallystick.simulator.world.Founders;
import org.tallystick.simulator.world.Milestone;

/** Proposes changes, and has one member after another approve until they are enacted. */
public final class Office {
    private final Stage stage;
    private final AppProcess courier;
    private final Runnable whenEnacted;

    private Office(Stage stage, int proposer, Runnable whenEnacted) {
        this.stage = stage;
        this.whenEnacted = whenEnacted;
        courier = new AppProcess(stage, stage.founders().app(proposer, Courier.NAME), ClientOptions.DEFAULT);
    }

    public static void enact(Stage stage, int proposer, List<Change> changes, Runnable whenEnacted) {
        Founders founders = stage.founders();
        var motion = new Motion(proposer, stage.dice().nextLong(), Retention.UNLIMITED, "", changes);
        Propose signed = Propose.sign(founders.roster().exchange(), founders.authority(proposer), motion);
        stage.world().trace("office", () -> "proposes " + changes);
        new Office(stage, proposer, whenEnacted).submit(motions -> motions.propose(signed));
    }

    private void submit(Function<Motions, CompletableFuture<Decision>> record) {
        courier.use(client -> courier.whenDone(record.apply(client.motions()), this::onCounted, courier::onUnexpected));
    }

    private void onCounted(Decision decision) {
        Founders founders = stage.founders();
        if (decision.state() == Decision.State.ENACTED || decision.state() == Decision.State.APPROVED) {
            stage.world().record(Milestone.MOTION_ENACTED, "office");
            courier.kill();
            whenEnacted.run();
            return;
        }
        Invariant.P6_NO_FALSE_FAILURE.require(
                decision.voices().size() < founders.quorum() && decision.state() == Decision.State.OPEN,
                () -> "not enacted: " + decision);
        int next = (decision.motion().proposer() + decision.voices().size()) % founders.size();
        submit(motions -> motions.vote(Vote.sign(
                founders.roster().exchange(),
                founders.authority(next),
                decision.motion().digest(),
                next,
                true)));
    }
}
