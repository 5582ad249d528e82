package org.tallystick.simulator.lie;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.faults.lies.Dice;
import org.tallystick.faults.lies.Lie;
import org.tallystick.ledger.governance.SignedRecovery;
import org.tallystick.simulator.machine.GroupContext;
import org.tallystick.simulator.machine.SimulatedMachine;
import org.tallystick.simulator.world.World;

/**
 * Whoever holds a node key of one group without being that node. They connect to the nodes that still trust the key, and send
 * surveys that show no counter and no batch, and may state the liars' recovery.
 */
public final class KeyThieves {
    private final GroupContext context;
    private final Conspiracy gang;
    private final World world;
    private final Dice dice;
    private final int group;

    public KeyThieves(GroupContext context, Conspiracy gang) {
        this.context = context;
        this.gang = gang;
        world = context.world();
        dice = context.dice();
        group = context.founders().group();
    }

    /** The key is still in use, so its seat is a faulty one until that has been changed. */
    public void misusePresentKeyOf(int seat) {
        boolean statesARecovery = dice.chance(0.8);
        honest().stream()
                .filter(victim -> victim.member() != seat)
                .forEach(victim -> survey(victim, seat, statesARecovery));
    }

    /** While the condition holds, they and the liars are the first to reach a node that starts without knowing of a change. */
    public void lieInWait(BooleanSupplier goesOn) {
        for (SimulatedMachine victim : honest()) {
            victim.setOnStart(() -> {
                if (goesOn.getAsBoolean()) {
                    ambush(victim);
                }
            });
        }
    }

    /** With q - 1 peers that lie, are thieves or are as unaware as it is, the node would be a faulty one. So they stop short of that. */
    private void ambush(SimulatedMachine victim) {
        int liars = gang.members().size();
        long unaware = honest().stream()
                .filter(other ->
                        !other.equals(victim) && !leakedKeysTrustedBy(other).isEmpty())
                .count();
        List<Integer> stolen = dice.shuffled(leakedKeysTrustedBy(victim)).stream()
                .limit(Math.max(0, quorumOf(victim) - 2 - liars - unaware))
                .toList();
        if (stolen.isEmpty()) {
            return;
        }
        boolean statesARecovery = dice.nextBoolean();
        Stream.concat(stolen.stream(), gang.members().stream()).forEach(seat -> survey(victim, seat, statesARecovery));
        if (dice.chance(0.7)) {
            // The network lets through just so many others that the thieves would complete a quorum.
            List<Integer> heard = dice.shuffled(context.members()).stream()
                    .filter(seat -> seat != victim.member() && !stolen.contains(seat))
                    .limit(quorumOf(victim) - 1L - stolen.size())
                    .toList();
            Runnable heal = context.network()
                    .block((from, to, _) ->
                            to.equals(victim) && from.group() == group && !heard.contains(from.member()));
            world.after(dice.anyScale(20 * World.MILLISECOND, 8 * World.SECOND), heal);
        }
    }

    private int quorumOf(SimulatedMachine victim) {
        return Math.min(
                context.quorum(),
                context.rosters().in(victim.epochKnown()).generation().quorum());
    }

    private List<Integer> leakedKeysTrustedBy(SimulatedMachine machine) {
        return context.rosters()
                .in(machine.epochKnown())
                .seats()
                .boxed()
                .filter(seat -> seat != machine.member() && !gang.members().contains(seat))
                .filter(seat -> context.keyring().hasLeaked(machine.epochKnown(), group, seat))
                .toList();
    }

    private void survey(SimulatedMachine victim, int seat, boolean statesARecovery) {
        SignedRecovery madeUp = statesARecovery ? gang.madeUpRecovery() : null;
        victim.receiveUnderKnownKeyOf(context.network().machines().get(seat), boot -> {
            world.record(Lie.SURVEY_BY_A_STOLEN_KEY, context.founders().nameOf(seat) + " to " + victim);
            var survey = madeUp == null
                    ? new Heartbeat.Survey(boot, null)
                    : new Heartbeat.Survey(boot, null, madeUp.bases(), madeUp.approved());
            return new Heartbeat(
                    dice.nextLong(), 1, true, false, survey, new Heartbeat.Opinion(0, false, 0, 0, 0), List.of());
        });
    }

    private List<SimulatedMachine> honest() {
        return context.network().machines().stream()
                .filter(SimulatedMachine::isHonest)
                .toList();
    }
}
