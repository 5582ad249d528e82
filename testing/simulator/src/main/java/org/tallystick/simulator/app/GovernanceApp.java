package org.tallystick.simulator.app;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.AdminEngine;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Failure;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.governance.Change;
import org.tallystick.ledger.governance.Courier;
import org.tallystick.ledger.governance.Decision;
import org.tallystick.ledger.governance.Motion;
import org.tallystick.ledger.governance.MotionVote;
import org.tallystick.ledger.governance.OpenMotion;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.simulator.invariant.HonestMembers;
import org.tallystick.simulator.invariant.Invariant;
import org.tallystick.simulator.machine.GroupContext;
import org.tallystick.simulator.world.Milestone;
import org.tallystick.simulator.world.SimulatedMembers;

/** Proposes changes, and has one member after another approve until they are enacted. */
public final class GovernanceApp {
    private final GroupContext context;
    private final AppProcess courier;
    private final Runnable whenEnacted;

    private final int firstGeneration;
    private @Nullable Decision last;

    private GovernanceApp(GroupContext context, int proposer, Runnable whenEnacted) {
        firstGeneration = context.checker().honestMembers().generation();
        this.context = context;
        this.whenEnacted = whenEnacted;
        courier = new AppProcess(context, context.app(proposer, Courier.NAME), ClientOptions.DEFAULT);
    }

    /** Returns the process that does so. */
    public static AppProcess enact(GroupContext context, int proposer, List<Change> changes, Runnable whenEnacted) {
        return enact(context, proposer, changes, Retention.UNLIMITED, whenEnacted);
    }

    public static AppProcess enact(
            GroupContext context, int proposer, List<Change> changes, long expiresAtMillis, Runnable whenEnacted) {
        SimulatedMembers founders = context.founders();
        var motion = new Motion(proposer, context.dice().nextLong(), expiresAtMillis, "", changes);
        context.world().trace("office", () -> "proposes " + changes);
        var app = new GovernanceApp(context, proposer, whenEnacted);
        app.submit(
                proposer,
                (admin, key) -> admin.propose(OpenMotion.sign(founders.roster().exchange(), key, motion)));
        return app.courier;
    }

    /**
     * A change of the roster may retire the key before the record is logged. The record then rightly does not count, and the member signs it
     * again. Under a key that is still the present one, every failure is false.
     */
    private void submit(int member, BiFunction<AdminEngine, SigningKey, CompletableFuture<Decision>> record) {
        SigningKey key = context.keyring().authority(member);
        courier.use(client -> courier.whenDone(record.apply(client.admin(), key), this::onCounted, failure -> {
            boolean isRetired =
                    !context.keyring().authority(member).verifyingKey().equals(key.verifyingKey());
            if (failure.failure() == Failure.NO_EFFECT
                    && last != null
                    && context.keyring().latest().hasLeft(member)) {
                onCounted(last);
            } else if (failure.failure() == Failure.NO_EFFECT && isRetired) {
                context.world().trace("office", () -> "signs again with the new key of member " + member);
                submit(member, record);
            } else {
                courier.onUnexpected(failure);
            }
        }));
    }

    private void onCounted(Decision decision) {
        last = decision;
        SimulatedMembers founders = context.founders();
        if (decision.state() == Decision.State.ENACTED || decision.state() == Decision.State.APPROVED) {
            context.world().record(Milestone.MOTION_ENACTED, "office");
            courier.kill();
            whenEnacted.run();
            return;
        }
        // An approval lapses when its authority key is retired, and that member then approves again.
        Roster roster = context.keyring().latest();
        List<String> approvers = decision.side(true, roster);
        Invariant.P6_NO_FALSE_FAILURE.require(
                approvers.size() < largestQuorum() && decision.state() == Decision.State.OPEN,
                () -> "not enacted: " + decision);
        int next = IntStream.range(0, context.size())
                .map(step -> (decision.motion().proposer() + step) % context.size())
                .filter(member -> roster.hasSeat(member) && !approvers.contains(roster.memberName(member)))
                .findFirst()
                .orElseThrow();
        submit(
                next,
                (admin, key) -> admin.vote(MotionVote.sign(
                        founders.roster().exchange(), key, decision.motion().digest(), next, true)));
    }

    /** Since it was proposed. A smaller one counts only from the next vote on. */
    private int largestQuorum() {
        HonestMembers members = context.checker().honestMembers();
        return IntStream.rangeClosed(firstGeneration, members.generation())
                .map(generation ->
                        SimulatedMembers.quorumOf(members.seatsOf(generation).size()))
                .max()
                .orElseThrow();
    }
}
