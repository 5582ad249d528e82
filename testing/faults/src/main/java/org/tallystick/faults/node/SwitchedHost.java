package org.tallystick.faults.node;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallystick.config.ClientProfile;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.faults.control.Fault;
import org.tallystick.faults.control.FaultSwitches;
import org.tallystick.faults.lies.Dice;
import org.tallystick.faults.lies.Knowledge;
import org.tallystick.faults.lies.LiarHost;
import org.tallystick.faults.lies.Lie;
import org.tallystick.faults.lies.RogueApp;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.roster.Seat;

/** Runs a {@link Liar} in a real node. The {@link FaultSwitches} choose its lies, and count them. Thread-safe. */
public final class SwitchedHost implements LiarHost {
    private static final long SIDES_LAST_MILLIS = 2_000;

    private record Rule(Fault fault, double eagerness) {}

    /**
     * The lies that each fault consists of. {@link Flood} and {@link RogueApps} tell the rest, at their own rates.
     * {@link FaultyPeerLinks} drags proposals, so that they are dragged with every other lie already in them.
     */
    private static final Map<Lie, Rule> RULES = new EnumMap<>(Lie.class);

    static {
        rule(Fault.CENSOR, 1, Lie.CENSORSHIP);
        rule(Fault.EQUIVOCATE, 1, Lie.TWO_PROPOSALS_FOR_ONE_SLOT, Lie.VOTES_FOR_A_RIVAL);
        rule(Fault.WITHHOLD_VOTES, 1, Lie.ENVELOPES_WITHHELD);
        rule(Fault.STALE, 1, Lie.NEWS_WITHHELD);
        rule(Fault.STRIP_TAGS, 1, Lie.TAGS_STRIPPED);
        rule(Fault.SMUGGLE, 1, Lie.FORBIDDEN_SLICE);
        rule(Fault.FEIGN_HEALTH, 1, Lie.FEIGNED_HEALTH);
        rule(Fault.FEIGN_TROUBLE, 1, Lie.FEIGNED_TROUBLE);
        rule(Fault.SLANDER, 1, Lie.SLANDER);
        // Together these spoil every answer to a peer that is catching up, and half of those to a client.
        rule(Fault.TAMPER, 1, Lie.HISTORY_ALTERED);
        rule(Fault.TAMPER, 0.5, Lie.FALSE_LOG_START, Lie.SLICE_ANSWERED_UNSEEN, Lie.FALSE_ACKNOWLEDGEMENT);
        rule(Fault.TAMPER, 0.5, Lie.FALSELY_EXPIRED, Lie.FORGED_ANSWER);
        rule(Fault.TAMPER, 0.22, Lie.DELIVERY_ALTERED, Lie.DELIVERY_CERTIFIED_BY_LIARS);
        rule(Fault.TAMPER, 0.125, Lie.HISTORY_WITHHELD, Lie.DELIVERY_SKIPPED);
        rule(Fault.TAMPER, 0.085, Lie.FALSELY_TRIMMED, Lie.ACKNOWLEDGEMENT_WITHHELD);
    }

    private static final List<Fault> FAULTS_WITH_RULES =
            RULES.values().stream().map(Rule::fault).distinct().toList();

    final FaultSwitches switches;
    final Overheard overheard;
    private final Seat seat;
    private final List<SigningKey> keys;
    private final SigningKey authority;
    private final Dice dice = new Dice(() -> ThreadLocalRandom.current().nextLong());
    private final ScheduledExecutorService timer = FaultInterceptors.timer("lies");
    private volatile @Nullable FaultyPeerLinks links;
    private @Nullable RogueApp rogueApp;

    /** @param keys by member. It signs only with its own, and with those of members who tamper together with it. */
    public SwitchedHost(Seat seat, List<SigningKey> keys, SigningKey authority, FaultSwitches switches) {
        this.seat = seat;
        this.keys = keys;
        this.authority = authority;
        this.switches = switches;
        overheard = new Overheard(switches);
    }

    private static void rule(Fault fault, double eagerness, Lie... lies) {
        List.of(lies).forEach(lie -> RULES.put(lie, new Rule(fault, eagerness)));
    }

    /** Call it before the liar is used. */
    void sendThrough(FaultyPeerLinks network) {
        links = network;
    }

    ClientProfile issueApp() {
        return ClientProfile.issue(seat.roster(), seat.member(), authority, "rogue");
    }

    RogueApp rogueApp(ClientProfile profile) {
        return new RogueApp(seat.roster(), seat.groupId(), profile.credential(), profile.keys(), dice, overheard);
    }

    @Override
    public synchronized RogueApp rogueApp() {
        if (rogueApp == null) {
            rogueApp = rogueApp(issueApp());
        }
        return rogueApp;
    }

    @Override
    public Seat seat() {
        return seat;
    }

    @Override
    public List<Integer> accomplices() {
        return accomplices(Fault.TAMPER);
    }

    private List<Integer> accomplices(Fault fault) {
        BitSet members = switches.members(fault);
        members.set(seat.member());
        return members.stream().boxed().toList();
    }

    @Override
    public SigningKey keyOf(int accomplice) {
        return keys.get(accomplice);
    }

    @Override
    public Knowledge knowledge() {
        return overheard;
    }

    @Override
    public NavigableMap<Integer, Long> views() {
        return overheard.views;
    }

    @Override
    public boolean isLying() {
        for (Fault fault : FAULTS_WITH_RULES) {
            if (switches.isOn(fault)) {
                return true;
            }
        }
        return false;
    }

    @Override
    public double eagerness(Lie lie) {
        return eagerness(lie, switches::isOn);
    }

    /** At what share of its opportunities a member with these faults tells the lie. */
    public static double eagerness(Lie lie, Predicate<Fault> isOn) {
        Rule rule = RULES.get(lie);
        return rule != null && isOn.test(rule.fault) ? rule.eagerness : 0;
    }

    @Override
    public void onTold(Lie lie) {
        switches.fire(Objects.requireNonNull(RULES.get(lie)).fault, 1);
    }

    @Override
    public boolean isVictim(int member) {
        return member == (seat.member() + 1) % seat.size();
    }

    /** About half of the honest members do. With an odd number, the truth and the rival take turns at the larger half. */
    @Override
    public boolean hearsRival(int member, long timeMillis) {
        return hearsRival(member, timeMillis, seat.size(), accomplices(Fault.EQUIVOCATE));
    }

    public static boolean hearsRival(int member, long timeMillis, int members, List<Integer> liars) {
        long round = timeMillis / SIDES_LAST_MILLIS;
        var honest = new ArrayList<>(IntStream.range(0, members).boxed().toList());
        honest.removeAll(liars);
        Collections.shuffle(honest, new SplittableRandom(round));
        return honest.subList(0, (honest.size() + (int) (round % 2)) / 2).contains(member);
    }

    @Override
    public Dice dice() {
        return dice;
    }

    @Override
    public long dateMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public void after(long delayMicros, Runnable task) {
        var _ = timer.schedule(task, delayMicros, TimeUnit.MICROSECONDS);
    }

    @Override
    public void send(List<Integer> peers, PeerMessage message) {
        peers.forEach(peer -> Objects.requireNonNull(links).carry(peer, message));
    }
}
