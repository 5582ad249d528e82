package org.tallystick.simulator;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Failure;
import org.tallystick.faults.lies.Dice;
import org.tallystick.faults.lies.RetiredKeyLies;
import org.tallystick.ledger.governance.ChangeSeat;
import org.tallystick.ledger.governance.Enactment;
import org.tallystick.ledger.governance.Motion;
import org.tallystick.ledger.governance.MotionVote;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.NodeEntry;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.SeatChange;
import org.tallystick.simulator.app.AppProcess;
import org.tallystick.simulator.invariant.HonestMembers;
import org.tallystick.simulator.invariant.Invariant;
import org.tallystick.simulator.lie.KeyThieves;
import org.tallystick.simulator.machine.SimulatedMachine;
import org.tallystick.simulator.world.Keyring;
import org.tallystick.simulator.world.Milestone;
import org.tallystick.simulator.world.SimulatedMembers;
import org.tallystick.simulator.world.World;

/**
 * The members, as they change the roster. They keep to what docs/reference/protocol.md assumes and to no more: a change follows as
 * soon as the last is complete, and retired keys leak as soon as every honest node is done with them, but for one in each group that is down.
 */
public final class RandomRosterChanges {
    private final SimulatedExchange exchange;
    private final Keyring keyring;
    private final World world;
    private final Dice dice;
    private final boolean changesAuthorities;
    private int underWay;

    /** @param changesAuthorities false if others in the run sign with the founders' authority keys */
    public RandomRosterChanges(SimulatedExchange exchange, boolean changesAuthorities) {
        this.changesAuthorities = changesAuthorities;
        this.exchange = exchange;
        keyring = exchange.context().keyring();
        world = exchange.context().world();
        dice = world.dice();
        world.repeat(World.SECOND / 4, () -> true, this::look);
    }

    private void look() {
        for (SimulatedMachine machine : honestMachines().toList()) {
            Invariant.RETIRED_KEYS_DECIDE_NOTHING.require(
                    machine.views().values().stream().allMatch(view -> view < RetiredKeyLies.FORGED_VIEW),
                    () -> machine + " is in a view that retired keys made up");
        }
        if (keyring.leakedEpochs() < keyring.latest().epoch() && underWay == 0 && groups().allMatch(this::bearsALeak)) {
            keyring.leakRetiredKeys();
            IntStream.range(0, exchange.context().size())
                    .filter(keyring.latest()::hasLeft)
                    .forEach(this::handKeysToTheLiars);
            if (!isDoneEverywhere()) {
                world.record(Milestone.KEYS_LEAKED_BEFORE_ALL_KNEW, "members");
            }
            world.record(Milestone.RETIRED_KEYS_LEAKED, "members");
        }
    }

    /** An honest leaver's machines are gone by then. A lying one's may go on for ever. */
    private void handKeysToTheLiars(int leaver) {
        if (honestMembers().isHonest(leaver)) {
            exchange.groups().forEach(group -> group.member(leaver).scrap());
            honestMembers().addLiar(leaver);
        }
    }

    private HonestMembers honestMembers() {
        return exchange.context().checker().honestMembers();
    }

    private boolean bearsALeak(SimulatedExchange group) {
        List<SimulatedMachine> behind =
                group.honest().stream().filter(machine -> !isDone(machine)).toList();
        return behind.size() <= 1 && behind.stream().noneMatch(SimulatedMachine::isRunning);
    }

    /** A thief misuses an honest seat's keys, which are then changed. No other seat may lie until that change is complete. */
    void changeAfterATheft() {
        int seat = dice.oneOf(exchange.honest()).member();
        world.record(Milestone.KEY_STOLEN_BEFORE_ITS_CHANGE, exchange.member(seat));
        groups().forEach(group -> new KeyThieves(group.context(), group.conspiracy()).misusePresentKeyOf(seat));
        change(seat, false, _ -> {});
    }

    /** The liars say that they are done, so fewer honest nodes need be. */
    public boolean isComplete() {
        return underWay == 0
                && groups().allMatch(group ->
                        group.honest().stream().filter(this::isDone).count()
                                >= exchange.context().quorum() - honestMembers().liarCount());
    }

    boolean isUnderWay() {
        return underWay > 0;
    }

    public boolean isDoneEverywhere() {
        return underWay == 0 && honestMachines().allMatch(this::isDone);
    }

    private boolean isDone(SimulatedMachine machine) {
        return machine.hasRekeyed(keyring.latest().epoch());
    }

    private Stream<SimulatedExchange> groups() {
        return exchange.groups().stream().limit(exchange.context().checker().groupsInLog());
    }

    private Stream<SimulatedMachine> honestMachines() {
        return groups().flatMap(group -> group.honest().stream());
    }

    /** Any seat, and at times two that race for the epoch. Honest seats with old keys go first, as thieves need many. */
    void changeAny(Consumer<SeatChange> whenEnacted) {
        List<Integer> seats = new ArrayList<>(dice.shuffled(exchange.context().members()));
        if (dice.chance(0.7)) {
            seats.sort(Comparator.comparing(seat -> keyring.latest().keyEpoch(0, seat) > 0
                    || !exchange.member(seat).isHonest()));
        }
        for (int seat : seats.subList(0, dice.chance(0.3) ? 2 : 1)) {
            boolean hasAllGroups = exchange.context().checker().groupsInLog()
                    == exchange.groups().size();
            boolean hasNewAuthority = changesAuthorities && hasAllGroups && dice.chance(0.3);
            change(
                    seat,
                    hasNewAuthority && honestMachines().allMatch(SimulatedMachine::hasASignatureToSpare),
                    whenEnacted);
        }
    }

    boolean mayAddASeat() {
        int maxFaulty =
                SimulatedMembers.maxFaultyOf(exchange.context().members().size() + 1);
        return exchange.context().size() < SimulatedMembers.MOST && mayResize(maxFaulty);
    }

    /** Those that have no lasting apps, and would leave no more than the smaller f liars behind. None while it may be a lost disk's only witness. */
    List<Integer> possibleLeavers() {
        List<Integer> members = exchange.context().members();
        int maxFaulty = SimulatedMembers.maxFaultyOf(members.size() - 1);
        if (members.size() == Group.MIN_SIZE
                || !mayResize(maxFaulty + 1)
                || honestMachines().anyMatch(machine -> machine.storage().mayNeedAWitness())) {
            return List.of();
        }
        return members.stream()
                .filter(member -> !keyring.homes().contains(member))
                .filter(member -> honestMembers().liarCount() - (honestMembers().isHonest(member) ? 0 : 1) <= maxFaulty)
                .toList();
    }

    /** It may or may not be among those who approve. */
    public void letLeave(int member) {
        honestMembers().giveNotice(member);
        enact(SeatChange.leaving(keyring.latest().epoch() + 1, member), _ -> {});
    }

    /** False while {@code tally} would refuse: a group is yet to be added, or the last recovery has no more signers than these. */
    private boolean mayResize(int tooFewSigners) {
        return isComplete()
                && exchange.context().checker().groupsInLog()
                        == exchange.groups().size()
                && groups().allMatch(group ->
                        group.honest().stream().anyMatch(machine -> machine.hasRecoverySignersBeyond(tooFewSigners)))
                && honestMachines()
                        .filter(SimulatedMachine::isRunning)
                        .allMatch(machine -> machine.hasRecoverySignersBeyond(tooFewSigners));
    }

    /** The newcomer starts from an empty disk. */
    public void addASeat() {
        enact(nextSeat(), _ -> {});
    }

    /** The seat is enacted once its candidates have caught up, or the newcomer has lost patience and accepts it all the same. */
    void addASeatForACandidate(long patienceMicros) {
        SeatChange change = nextSeat();
        BooleanSupplier isCaughtUp = exchange.startCandidates(change);
        underWay++;
        exchange.enact(
                keyring.homes().getFirst(),
                List.of(new ChangeSeat(change)),
                () -> enactWhen(isCaughtUp, world.nowMicros() + patienceMicros, change));
    }

    private void enactWhen(BooleanSupplier isCaughtUp, long latestMicros, SeatChange change) {
        if (isCaughtUp.getAsBoolean()) {
            world.record(Milestone.CANDIDATE_CAUGHT_UP, change.holder().name());
        } else if (world.nowMicros() < latestMicros) {
            world.after(World.SECOND / 4, () -> enactWhen(isCaughtUp, latestMicros, change));
            return;
        }
        underWay--;
        enact(change, _ -> {});
    }

    SeatChange nextSeat() {
        return exchange.context().founders().newSeat(keyring.latest(), () -> keyring.newNodeKeys(dice));
    }

    /** New keys for all the seat's nodes. The apps keep their credentials. */
    public void change(int seat, boolean hasNewAuthority, Consumer<SeatChange> whenEnacted) {
        Roster roster = keyring.latest();
        Member holder = roster.members().get(seat);
        List<SeatChange.Node> nodes = IntStream.range(
                        0, exchange.context().checker().groupsInLog())
                .mapToObj(group -> {
                    NodeEntry old = roster.group(group).node(seat);
                    return new SeatChange.Node(
                            group, new NodeEntry(keyring.newNodeKeys(dice), old.peerAddress(), old.clientAddress()));
                })
                .toList();
        Member next = hasNewAuthority ? new Member(holder.name(), keyring.newAuthority(dice)) : holder;
        enact(new SeatChange(roster.epoch() + 1, seat, next, true, nodes), whenEnacted);
    }

    /** The approvals are gathered off the log, which makes no difference to an enactment. */
    public void enact(SeatChange change, Consumer<SeatChange> whenEnacted) {
        SimulatedMembers founders = exchange.context().founders();
        boolean isAccepted = change.member()
                >= exchange.context().rosters().in(change.epoch() - 1).members().size();
        var motion = new Motion(0, dice.nextLong(), Long.MAX_VALUE >> 2, "", List.of(new ChangeSeat(change)));
        List<MotionVote> approvals = dice.shuffled(exchange.context().members()).stream()
                .limit(exchange.context().quorum())
                .map(member -> MotionVote.sign(
                        founders.roster().exchange(), keyring.authority(member), motion.digest(), member, true))
                .toList();
        var approved = new Enactment(motion, approvals);
        Enactment enactment = isAccepted
                ? approved.with(Enactment.acceptance(founders.roster().exchange(), founders.authority(change.member())))
                : approved;
        List<Integer> homes = keyring.homes();
        int place = homes.contains(change.member()) ? homes.indexOf(change.member()) : change.member();
        int home = homes.get((place + dice.nextInt(1, homes.size())) % homes.size());
        var clerk = new AppProcess(exchange.context(), exchange.newApp(home, "clerk"), ClientOptions.DEFAULT);
        underWay++;
        clerk.use(client -> clerk.whenDone(
                client.admin().enact(enactment),
                _ -> {
                    underWay--;
                    clerk.kill();
                    world.record(Milestone.ROSTER_CHANGED, founders.nameOf(change.member()));
                    whenEnacted.accept(change);
                },
                failure -> {
                    if (failure.failure() != Failure.NO_EFFECT
                            || keyring.latest().epoch() < change.epoch()) {
                        clerk.onUnexpected(failure);
                    }
                    underWay--;
                    clerk.kill();
                    world.record(Milestone.RIVAL_CHANGE_LOST, founders.nameOf(change.member()));
                }));
    }
}
