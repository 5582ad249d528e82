package org.tallystick.simulator.lie;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.LockChain;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Statement;
import org.tallystick.faults.lies.Lie;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.proof.Bundle;
import org.tallystick.ledger.proof.BundleId;
import org.tallystick.ledger.proof.LeafSet;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.proof.SignedVote;
import org.tallystick.ledger.roster.Generation;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.simulator.machine.GroupContext;
import org.tallystick.simulator.machine.SimulatedMachine;
import org.tallystick.simulator.world.World;

/**
 * Once a member has come or left, the liars go back to the last proposals from before it. They send those again, vote for them, and add
 * their signatures to whatever honest members had signed. By then they may have the leavers' keys, and be more than that generation could bear.
 */
public final class OldQuorums {
    private static final int KEPT_OF_A_GENERATION = 24;

    private static final class Round {
        final int proposer;
        final Proposal proposal;
        final Map<Phase, Map<Integer, SignedVote>> votes = new EnumMap<>(Phase.class);

        Round(int proposer, Proposal proposal) {
            this.proposer = proposer;
            this.proposal = proposal;
        }
    }

    private final GroupContext context;
    private final Conspiracy gang;
    private final Map<Integer, List<Round>> byGeneration = new HashMap<>();
    private final Map<BundleId, Round> byBundle = new HashMap<>();

    public OldQuorums(GroupContext context, Conspiracy gang) {
        this.context = context;
        this.gang = gang;
        context.network().tap(this::overhear);
        context.world().repeat(World.SECOND / 2, () -> true, this::finishOne);
    }

    private void overhear(SimulatedMachine from, PeerMessage message) {
        if (message instanceof Proposal proposal
                && !proposal.entries().isEmpty()
                && !byBundle.containsKey(proposal.bundle().id())) {
            var round = new Round(from.member(), proposal);
            List<Round> kept = byGeneration.computeIfAbsent(generationOf(round), _ -> new ArrayList<>());
            kept.add(round);
            byBundle.put(proposal.bundle().id(), round);
            if (kept.size() > KEPT_OF_A_GENERATION) {
                byBundle.remove(kept.removeFirst().proposal.bundle().id());
            }
        } else if (message instanceof Envelope envelope && from.isHonest()) {
            for (int i = 0; i < envelope.statements().size(); i++) {
                if (envelope.statements().get(i) instanceof Statement.Vote vote
                        && vote.leaves().equals(LeafSet.ALL)
                        && byBundle.containsKey(vote.bundle())) {
                    Objects.requireNonNull(byBundle.get(vote.bundle()))
                            .votes
                            .computeIfAbsent(vote.phase(), _ -> new TreeMap<>())
                            .put(from.member(), new SignedVote(LeafSet.ALL, envelope.proofOf(i)));
                }
            }
        }
    }

    private static int generationOf(Round round) {
        return LeaderSchedule.generationOf(round.proposal.entries().getFirst().view());
    }

    private void finishOne() {
        Roster roster = context.keyring().latest();
        int present = roster.generation().number();
        if (present == 0 || !gang.isLying() || gang.members().isEmpty()) {
            return;
        }
        Generation old = roster.seatHistory()
                .generations()
                .get(context.dice().nextBoolean() ? present - 1 : context.dice().nextInt(present));
        List<Round> rounds = byGeneration.getOrDefault(old.number(), List.of());
        if (rounds.isEmpty()) {
            return;
        }
        Round round = context.dice().oneOf(rounds);
        Bundle bundle = round.proposal.bundle();
        if (gang.members().contains(round.proposer)) {
            send(round.proposer, round.proposal);
        }
        for (Phase phase : Phase.values()) {
            var votes = new TreeMap<>(round.votes.getOrDefault(phase, Map.of()));
            for (int liar : old.seats().filter(this::hasTheKeyOf).toArray()) {
                int group = context.founders().group();
                Roster own = context.keyring().lastWith(liar);
                SigningKey key = context.keyring().nodeKeys(own, group, liar).signing();
                Envelope envelope = Envelope.sign(
                        own, group, liar, key, List.of(new Statement.Vote(phase, bundle.id(), LeafSet.ALL)));
                send(liar, envelope);
                votes.putIfAbsent(liar, new SignedVote(LeafSet.ALL, envelope.proofOf(0)));
            }
            if (phase != Phase.COMMIT && votes.size() >= old.quorum()) {
                int index = context.dice().nextInt(bundle.size());
                var proof =
                        new QuorumProof(phase, bundle.leaf(index), bundle.pathOf(index), List.copyOf(votes.values()));
                int sender = context.dice().oneOf(gang.members());
                context.world()
                        .record(Lie.OLD_QUORUM_FINISHED, context.founders().nameOf(sender));
                send(
                        sender,
                        new LockChain(
                                proof,
                                List.of(round.proposal.entries().get(index).batch())));
            }
        }
    }

    private boolean hasTheKeyOf(int seat) {
        return !context.checker().honestMembers().isHonest(seat);
    }

    private void send(int liar, PeerMessage message) {
        SimulatedMachine machine = context.network().machines().get(liar);
        if (machine.isRunning()) {
            List<Integer> peers =
                    context.members().stream().filter(peer -> peer != liar).toList();
            context.network().send(machine, peers, message.encode());
        }
    }
}
