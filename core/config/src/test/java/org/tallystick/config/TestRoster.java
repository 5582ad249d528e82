package org.tallystick.config;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.roster.Address;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.NodeEntry;
import org.tallystick.ledger.roster.Roster;

/** A roster of four with all its secrets. */
public class TestRoster {
    public final Roster roster;
    private final List<PrivateKeys> nodeKeys = new ArrayList<>();
    private final List<SigningKey> authorities = new ArrayList<>();

    public TestRoster(long seed) {
        var random = new Random(seed);
        var members = new ArrayList<Member>();
        var nodes = new ArrayList<NodeEntry>();
        for (int i = 0; i < 4; i++) {
            nodeKeys.add(PrivateKeys.generate(random));
            authorities.add(SigningKey.generate(random));
            members.add(new Member("member-" + i, authorities.get(i).verifyingKey()));
            nodes.add(new NodeEntry(
                    nodeKeys.get(i).publicKeys(), new Address("localhost", 1), new Address("localhost", 2)));
        }
        roster = Roster.founding("test", members, List.of(new Group(nodes)));
    }

    public SigningKey nodeKey(int member) {
        return nodeKeys.get(member).signing();
    }

    public SigningKey authority(int member) {
        return authorities.get(member);
    }

    public ClientProfile app(String name) {
        return ClientProfile.issue(roster, 1, authority(1), name);
    }
}
