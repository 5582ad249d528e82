package org.tallystick.ledger.roster;

import static org.tallystick.ledger.codec.MalformedException.require;

import java.util.HashSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.Sha256;
import org.tallystick.ledger.crypto.VerifyingKey;

/**
 * Who runs the exchange during one epoch, and with which keys. It is the only thing a client has to trust.
 *
 * @param exchange the hash of the founding roster, which every signature names
 * @param charters those of the last groups, which were added after the founding
 */
public record Roster(
        Digest exchange, String name, int epoch, List<Member> members, List<Group> groups, List<Charter> charters) {
    public Roster {
        charters = List.copyOf(charters);
        Names.require(name);
        members = List.copyOf(members);
        groups = List.copyOf(groups);
        require(!groups.isEmpty(), "a roster needs a group");
        var names = new HashSet<String>();
        var keys = new HashSet<VerifyingKey>();
        for (Member member : members) {
            require(names.add(member.name()), "two members have the same name");
            require(keys.add(member.authority()), "a key appears twice in the roster");
        }
        for (Group group : groups) {
            require(group.size() == members.size(), "a group needs exactly one node per member");
            for (NodeEntry node : group.nodes()) {
                require(keys.add(node.keys().signing()), "a key appears twice in the roster");
            }
        }
    }

    public Roster(Digest exchange, String name, int epoch, List<Member> members, List<Group> groups) {
        this(exchange, name, epoch, members, groups, List.of());
    }

    /** The roster of epoch 0. Addresses are left out of its hash, so that a node can move. */
    public static Roster founding(String name, List<Member> members, List<Group> groups) {
        Digest exchange = Sha256.hash(Sha256.Domain.ROSTER, out -> {
            out.string(name).list(members).u32(groups.size());
            groups.forEach(group -> group.nodes().forEach(node -> out.put(node.keys())));
        });
        return new Roster(exchange, name, 0, members, groups);
    }

    /** @throws MalformedException unless the charter is for the next group, and all members have signed it */
    public Roster with(Charter charter) {
        require(
                charter.number() == groups.size(),
                "the charter is for group " + charter.number() + ", and the next is " + groups.size());
        require(charter.isSignedByAllOf(this), "not every member has signed the charter");
        return new Roster(
                exchange,
                name,
                epoch,
                members,
                Stream.concat(groups.stream(), Stream.of(charter.group())).toList(),
                Stream.concat(charters.stream(), Stream.of(charter)).toList());
    }

    /** Without the groups that were added later. */
    public Roster asFounded() {
        return charters.isEmpty()
                ? this
                : new Roster(exchange, name, epoch, members, groups.subList(0, foundingGroups()));
    }

    public int foundingGroups() {
        return groups.size() - charters.size();
    }

    /** Null for a founding group. */
    public @Nullable Charter charterOf(int group) {
        return group < foundingGroups() ? null : charters.get(group - foundingGroups());
    }

    public Group group(int group) {
        return groups.get(group);
    }

    public String memberName(int member) {
        return members.get(member).name();
    }
}
