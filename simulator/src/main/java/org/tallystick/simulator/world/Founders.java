package org.tallystick.simulator.world;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.roster.Address;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Credential;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.NodeEntry;
import org.tallystick.ledger.roster.Roster;

/** The members of a simulated exchange, with their secrets. They are the same for every seed, as keys are slow to make. */
public final class Founders {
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
            "surveyor");
    private static final Map<Integer, Founders> BY_SIZE = new ConcurrentHashMap<>();

    /** An app's identity and secrets. */
    public record App(Credential credential, PrivateKeys keys) {}

    private final List<SigningKey> authorities = new ArrayList<>();
    private final List<PrivateKeys> nodeKeys = new ArrayList<>();
    private final Roster roster;

    private Founders(int size) {
        var dice = new Dice(size);
        var members = new ArrayList<Member>();
        var nodes = new ArrayList<NodeEntry>();
        for (String name : NAMES.subList(0, size)) {
            authorities.add(SigningKey.generate(dice));
            nodeKeys.add(PrivateKeys.generate(dice));
            members.add(new Member(name, authorities.getLast().verifyingKey()));
            nodes.add(new NodeEntry(nodeKeys.getLast().publicKeys(), new Address(name, 1), new Address(name, 2)));
        }
        roster = Roster.founding("simulated", members, List.of(new Group(nodes)));
    }

    public static Founders of(int size) {
        return BY_SIZE.computeIfAbsent(size, Founders::new);
    }

    public Roster roster() {
        return roster;
    }

    public int size() {
        return nodeKeys.size();
    }

    /** Worked out here, so that a wrong threshold in the product cannot also blind the checks. */
    public int maxFaulty() {
        return size() / 3;
    }

    /** The simulated sizes are all 3f+1. */
    public int quorum() {
        return 2 * maxFaulty() + 1;
    }

    public List<Integer> members() {
        return IntStream.range(0, size()).boxed().toList();
    }

    public String nameOf(int member) {
        return member + ":" + NAMES.get(member);
    }

    public SigningKey authority(int member) {
        return authorities.get(member);
    }

    public PrivateKeys nodeKeys(int member) {
        return nodeKeys.get(member);
    }

    public App app(int member, String name) {
        var keys = PrivateKeys.generate(new Dice(31L * name.hashCode() + member));
        var app = new AppId(member, name, keys.publicKeys());
        return new App(Credential.issue(roster.exchange(), authorities.get(member), app), keys);
    }
}
