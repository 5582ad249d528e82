package org.tallystick.simulator.lie;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tallystick.faults.lies.Knowledge;
import org.tallystick.faults.lies.Liar;
import org.tallystick.faults.lies.Lie;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.governance.ApprovedRecovery;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.governance.RecoveryPlan;
import org.tallystick.ledger.governance.SignedRecovery;
import org.tallystick.simulator.machine.GroupContext;
import org.tallystick.simulator.machine.SimulatedMachine;
import org.tallystick.simulator.world.Keyring;

/** The lying members. They share their keys and their victims, and know all that has ever been sent. */
public final class Conspiracy {
    final Knowledge knowledge;
    private final GroupContext context;
    private final SimulatedRogueApps rogueApps;
    private final List<SimulatedLiar> hosts = new ArrayList<>();
    private List<Integer> victims = List.of();
    private boolean isLying = true;
    private @Nullable SignedRecovery madeUp;
    private int madeUpWithKeysBefore;

    public Conspiracy(GroupContext context) {
        this.context = context;
        knowledge = new FullKnowledge(context.messageRecord(), context.checker().rights());
        rogueApps = new SimulatedRogueApps(context, knowledge);
    }

    public SimulatedRogueApps rogueApps() {
        return rogueApps;
    }

    /** Makes the machine tell each of these lies, at that share of its opportunities. */
    public SimulatedLiar recruit(SimulatedMachine machine, Collection<Lie> lies, double eagerness) {
        var host = new SimulatedLiar(this, context, machine, lies, eagerness);
        hosts.add(host);
        machine.setBehaviour(host.behaviour());
        return host;
    }

    /** Those who are told the other story, or kept in the dark. */
    public void targets(List<Integer> members) {
        victims = List.copyOf(members);
    }

    public void setLying(boolean isLying) {
        this.isLying = isLying;
        context.world().trace("liars", () -> isLying ? "lie again" : "stop lying");
    }

    public boolean isLying() {
        return isLying;
    }

    public boolean isVictim(int member) {
        return victims.contains(member);
    }

    /** The group's next recovery, which keeps nothing. Where they have neither a seat's authority key nor a retired one, a stranger signs. */
    SignedRecovery madeUpRecovery() {
        Keyring keyring = context.keyring();
        int number = context.checker().lastRecoveryPlanned() + 1;
        if (madeUp == null || madeUp.bases().number() != number || madeUpWithKeysBefore != keyring.leakedEpochs()) {
            Digest exchange = keyring.latest().exchange();
            var bases = new RecoveryBases(number, List.of());
            List<Integer> seats = context.members();
            var reporters = seats.stream()
                    .map(seat -> new RecoveryPlan.Reporter(seat, 1, exchange))
                    .toList();
            var plan = new RecoveryPlan(context.founders().group(), number, reporters, bases.digest(), 0, List.of());
            SigningKey stranger = SigningKey.generate(context.dice());
            List<ApprovedRecovery.Approval> approvals = seats.stream()
                    .sorted(Comparator.comparing(seat -> authorityOf(seat).isEmpty()))
                    .limit(context.quorum())
                    .map(seat -> ApprovedRecovery.Approval.sign(
                            exchange, authorityOf(seat).orElse(stranger), seat, plan))
                    .toList();
            madeUp = new SignedRecovery(new ApprovedRecovery(plan, approvals), bases);
            madeUpWithKeysBefore = keyring.leakedEpochs();
            context.checker().onMadeUp(plan);
        }
        return madeUp;
    }

    private Optional<SigningKey> authorityOf(int seat) {
        return members().contains(seat)
                ? Optional.of(context.keyring().authority(seat))
                : context.keyring().leakedAuthority(seat);
    }

    List<Integer> members() {
        return hosts.stream().map(host -> host.seat().member()).distinct().toList();
    }

    List<Liar> liars() {
        return hosts.stream().map(host -> host.liar).toList();
    }
}
