package org.tallystick.simulator.world;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.tallystick.config.KeyMemory;
import org.tallystick.config.TopicKeyring;
import org.tallystick.faults.lies.Dice;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.crypto.PublicKeys;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.governance.Courier;
import org.tallystick.ledger.roster.Address;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Charter;
import org.tallystick.ledger.roster.Credential;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.NodeEntry;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.SeatChange;

/** The members of a simulated exchange, with their secrets. They are the same for every seed, as keys are slow to make. */
public final class SimulatedMembers {
    private static final List<String> NAMES = List.of(
            "customs",
            "north-port",
            "south-port",
            "shipping-line",
            "east-bank",
            "west-bank",
            "insurer",
            "railway",
            "haulier",
            "surveyor",
            "pilot");

    /** The most that a simulated exchange can grow to. */
    public static final int MOST = NAMES.size();

    private static final Map<List<Integer>, SimulatedMembers> BY_SIZE = new ConcurrentHashMap<>();

    /** An app's identity and secrets. */
    public record App(Credential credential, PrivateKeys keys, KeyMemory memory) {
        public App(Credential credential, PrivateKeys keys) {
            this(credential, keys, new SimulatedKeyMemory());
        }
    }

    private final List<SigningKey> authorities;
    /** Group by group. */
    private final List<PrivateKeys> nodeKeys;

    private final Roster roster;
    private final int group;

    private SimulatedMembers(SimulatedMembers all, int group) {
        authorities = all.authorities;
        nodeKeys = all.nodeKeys;
        roster = all.roster;
        this.group = group;
    }

    private SimulatedMembers(int size, int groupCount, int founded) {
        authorities = new ArrayList<>();
        nodeKeys = new ArrayList<>();
        group = 0;
        var dice = new Dice(size);
        var members = new ArrayList<Member>();

        for (String name : NAMES.subList(0, size)) {
            authorities.add(SigningKey.generate(dice));
            nodeKeys.add(PrivateKeys.generate(dice));
            members.add(new Member(name, authorities.getLast().verifyingKey()));
        }
        while (nodeKeys.size() < size * groupCount) {
            nodeKeys.add(PrivateKeys.generate(dice));
        }
        List<Group> groups = IntStream.range(0, groupCount)
                .mapToObj(id -> new Group(IntStream.range(0, size)
                        .mapToObj(member -> entryOf(
                                member, id, nodeKeys.get(id * size + member).publicKeys()))
                        .toList()))
                .toList();
        Roster grown = Roster.founding("simulated", members, groups.subList(0, founded));
        for (int id = founded; id < groupCount; id++) {
            byte[] message = new Charter(id, groups.get(id), List.of()).message(grown.exchange());
            grown = grown.with(new Charter(
                    id,
                    groups.get(id),
                    authorities.stream().map(key -> key.sign(message)).toList()));
        }
        roster = grown;
    }

    public static SimulatedMembers of(int size) {
        return of(size, 1, 1);
    }

    /** The groups beyond the first {@code founded} have charters. */
    public static SimulatedMembers of(int size, int groups, int founded) {
        return BY_SIZE.computeIfAbsent(
                List.of(size, groups, founded), _ -> new SimulatedMembers(size, groups, founded));
    }

    /** The same members, with the keys of their nodes in another group. */
    public SimulatedMembers inGroup(int other) {
        return new SimulatedMembers(this, other);
    }

    /** What a node of this group starts with: no charters beyond its own. */
    public Roster nodesRoster() {
        Roster known = roster.asFounded();
        while (known.groups().size() <= group) {
            known = known.with(roster.charters().get(known.charters().size()));
        }
        return known;
    }

    public int group() {
        return group;
    }

    public Roster roster() {
        return roster;
    }

    public int size() {
        return authorities.size();
    }

    /** Worked out here, so that a wrong threshold in the product cannot also blind the checks. */
    public int maxFaulty() {
        return maxFaultyOf(size());
    }

    public int quorum() {
        return quorumOf(size());
    }

    public static int maxFaultyOf(int size) {
        return Math.ceilDiv(size, 3) - 1;
    }

    /** Two such sets share more than f members. */
    public static int quorumOf(int size) {
        return Math.ceilDiv(size + maxFaultyOf(size) + 1, 2);
    }

    public List<Integer> members() {
        return IntStream.range(0, size()).boxed().toList();
    }

    public String nameOf(int member) {
        return (group == 0 ? "" : "g" + group + "/") + member + ":" + NAMES.get(member);
    }

    public SigningKey authority(int member) {
        return member < size() ? authorities.get(member) : SigningKey.generate(new Dice(-member));
    }

    /** The change that gives the next member its seat, with a node in each group. */
    public SeatChange newSeat(Roster before, Supplier<PublicKeys> keys) {
        int member = before.members().size();
        List<SeatChange.Node> nodes = IntStream.range(0, before.groups().size())
                .mapToObj(id -> new SeatChange.Node(id, entryOf(member, id, keys.get())))
                .toList();
        var holder = new Member(NAMES.get(member), authority(member).verifyingKey());
        return new SeatChange(before.epoch() + 1, member, holder, false, nodes);
    }

    private static NodeEntry entryOf(int member, int group, PublicKeys keys) {
        return new NodeEntry(
                keys, new Address(NAMES.get(member), 2 * group + 1), new Address(NAMES.get(member), 2 * group + 2));
    }

    public PrivateKeys nodeKeys(int member) {
        return nodeKeys.get(group * size() + member);
    }

    /** With a pass, or for some names with its member's secret. That wrapping is not seeded, but is never sent. */
    public TopicKeyring keyringOf(App app) {
        AppId id = app.credential.app();
        if (id.isGuest()) {
            return TopicKeyring.EMPTY;
        }
        List<SigningKey> authority = List.of(authority(id.member()));
        boolean isOfAnEarlierRelease = id.name().hashCode() % 4 == 0;
        return (isOfAnEarlierRelease || Courier.is(id)
                        ? TopicKeyring.withSecrets(roster.exchange(), authority, id)
                        : TopicKeyring.issue(roster.exchange(), authority, id))
                .rememberingIn(app.memory);
    }

    public App app(int member, String name) {
        return app(roster, member, name);
    }

    /** @param known a roster that has the member */
    public App app(Roster known, int member, String name) {
        return app(known, member, name, AppId.NO_GUEST);
    }

    public App app(Roster known, int member, String name, long guestUntilMillis) {
        var keys = PrivateKeys.generate(new Dice(31L * name.hashCode() + member));
        var app = new AppId(member, name, keys.publicKeys(), guestUntilMillis);
        return new App(Credential.issue(known, authority(member), app), keys);
    }
}
