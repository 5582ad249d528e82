package org.tallystick.simulator.machine;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.joining.Candidate;
import org.tallystick.consensus.joining.CandidateAnswer;
import org.tallystick.consensus.joining.CandidateQuestion;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.crypto.VerifyingKey;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.ProofCache;
import org.tallystick.ledger.proof.Verifier;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.ledger.roster.SeatChange;
import org.tallystick.ledger.trust.LatestRoster;
import org.tallystick.simulator.world.Keyring;
import org.tallystick.simulator.world.Milestone;
import org.tallystick.simulator.world.World;
import org.tallystick.storage.Store;
import org.tallystick.storage.StoreOptions;

/** A future member's node in one group, until its seat is added. Questions and answers get lost, and its power fails now and then. */
public final class SimulatedCandidate {
    private static final long STEP_MICROS = 100 * World.MILLISECOND;

    private final GroupContext context;
    private final World world;
    private final Seat seat;
    private final VerifyingKey key;
    private final String name;
    private final PowerSupply power = new PowerSupply();
    private SimulatedDisk disk = new SimulatedDisk(power, () -> Long.MAX_VALUE);
    private SimulatedIndex index = new SimulatedIndex(power);
    private final LatestRoster rosters;
    private @Nullable Candidate running;
    private boolean isOver;

    public SimulatedCandidate(GroupContext context, SeatChange change) {
        this.context = context;
        world = context.world();
        int group = context.founders().group();
        seat = new Seat(
                Keyring.amend(
                        context.founders().nodesRoster(), context.keyring().latest()),
                group,
                change.member());
        key = Objects.requireNonNull(change.nodeIn(group)).keys().signing();
        name = context.founders().nameOf(change.member()) + "?";
        rosters = new LatestRoster(seat.roster());
        start();
        world.repeat(STEP_MICROS, () -> !isOver, this::step);
    }

    private void start() {
        Store store = Store.open(disk, index, seat, StoreOptions.TINY, Runnable::run, context.dice(), _ -> {});
        running = new Candidate(seat, rosters, store.recovered(), store, this::ask);
    }

    private void step() {
        if (isOver) {
            return;
        }
        if (context.dice().chance(0.01)) {
            cutPower();
            start();
        }
        Objects.requireNonNull(running).step(world.nowMicros());
    }

    private void cutPower() {
        world.trace(name, () -> "loses power");
        index.crash(context.dice());
        disk.losePower(context.dice());
    }

    private void ask(int member, CandidateQuestion question) {
        Candidate asker = Objects.requireNonNull(running);
        SimulatedMachine source = context.network().machines().get(member);
        world.after(context.network().drawLatencyMicros(), () -> {
            SimulatedNode node = source.process();
            if (node == null || context.dice().chance(0.02)) {
                asker.onFailure(member, world.nowMicros());
            } else {
                node.after(0, () -> {
                    Roster told = node.identity().roster();
                    CandidateAnswer answer = node.answerCandidate(key, question).orElse(null);
                    world.after(context.network().drawLatencyMicros(), () -> hear(asker, source, told, answer));
                });
            }
        });
    }

    private void hear(Candidate asker, SimulatedMachine source, Roster told, @Nullable CandidateAnswer answer) {
        rosters.learn(Keyring.amend(rosters.get(), told));
        if (isOver || !asker.equals(running) || seat.isOutgrownBy(rosters.get())) {
            return;
        }
        try {
            if (answer == null) {
                asker.onFailure(source.member(), world.nowMicros());
                return;
            }
            var verifier = new Verifier(rosters.get(), new ProofCache(context.signatures()));
            CandidateAnswer read = ByteReader.decode(answer.encode(), CandidateAnswer::read);
            asker.onAnswer(source.member(), read.verify(verifier, seat.groupId()), world.nowMicros());
            asker.step(world.nowMicros());
        } catch (InvalidProofException e) {
            source.onRejected(e);
            asker.onFailure(source.member(), world.nowMicros());
        } catch (Candidate.StrayedException e) {
            world.record(Milestone.STRAYED_NODE_REBUILT, name);
            disk = new SimulatedDisk(power, () -> Long.MAX_VALUE);
            index = new SimulatedIndex(power);
            start();
        }
    }

    public boolean isCaughtUp() {
        return running != null && running.isCaughtUp(world.nowMicros());
    }

    /** The machine has just got the seat, and has not been started. */
    public void handDiskTo(SimulatedMachine machine) {
        isOver = true;
        cutPower();
        machine.storage().takeOver(disk, index);
    }
}
