package org.tallystick.simulator.lie;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.route.Network.Receiver;
import org.tallystick.faults.lies.Knowledge;
import org.tallystick.faults.lies.Lie;
import org.tallystick.faults.lies.RogueApp;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;
import org.tallystick.simulator.machine.GroupContext;
import org.tallystick.simulator.machine.SimulatedConnection;
import org.tallystick.simulator.world.SimulatedMembers;
import org.tallystick.simulator.world.World;

/** Connects {@link RogueApp}s to simulated nodes. */
public final class SimulatedRogueApps {
    private static final Receiver DEAF = new Receiver() {
        @Override
        public void onMessage(ToClient message) {}

        @Override
        public void onMalformed(String problem) {}

        @Override
        public void onClosed(String reason) {}
    };

    private final GroupContext context;
    private final Knowledge knowledge;
    private final Map<Integer, RogueApp> cousins = new HashMap<>();
    private @Nullable RogueApp own;

    SimulatedRogueApps(GroupContext context, Knowledge knowledge) {
        this.context = context;
        this.knowledge = knowledge;
    }

    /** The one that lying members use too. */
    RogueApp own() {
        if (own == null) {
            own = issue(context.keyring().homes().getFirst(), "rogue");
        }
        return own;
    }

    private RogueApp issue(int issuer, String name) {
        SimulatedMembers founders = context.founders();
        SimulatedMembers.App app = founders.app(issuer, name);
        return new RogueApp(
                founders.roster(), founders.group(), app.credential(), app.keys(), context.dice(), knowledge);
    }

    /** An app of {@code issuer} sends a bad signature, under tags that are right only for some members. */
    public void publishUnsigned(int issuer, int partition, int home, List<Integer> favoured) {
        RogueApp cousin = cousins.computeIfAbsent(issuer, _ -> issue(issuer, "cousin"));
        publish(cousin, home, cousin.unsigned(partition, favoured::contains));
        context.world().record(Lie.TAGS_FOR_SOME_ON_A_BAD_SIGNATURE, "rogue");
    }

    /** Sends a well-signed slice whose tags are right only for some members. */
    public void publishWithBadTags(int partition, int home) {
        List<Integer> favoured = context.dice().someOf(context.members(), 0.5);
        publish(own(), home, own().withBadTags(partition, favoured::contains));
        context.world().record(Lie.BAD_TAGS, "rogue");
    }

    /** Sends each of two members other bytes under one sequence number. */
    public void publishTwoVersions(int partition, int home, int otherHome) {
        List<Submission> versions = own().twoVersions(partition);
        publish(own(), home, versions.getFirst());
        publish(own(), otherHome, versions.getLast());
        context.world().record(Lie.TWO_SLICES_WITH_ONE_NUMBER, "rogue");
    }

    private void publish(RogueApp app, int home, Submission submission) {
        send(app, home, List.of(new ToNode.Publish(List.of(submission))));
    }

    void send(RogueApp app, int home, List<ToNode> requests) {
        var connection = new SimulatedConnection(context, app.id(), home, DEAF);
        requests.forEach(connection::send);
        context.world().after(World.SECOND, connection::close);
    }
}
