package org.tallystick.ledger.roster;

import static org.tallystick.ledger.codec.MalformedException.require;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.crypto.PublicKeys;
import org.tallystick.ledger.crypto.VerifyingKey;

/** Who has held each seat since the founding, and with which keys. A later group's first nodes are given by the caller. */
public record SeatHistory(List<Member> founders, List<Amendment> amendments) {
    public SeatHistory {
        founders = List.copyOf(founders);
        amendments = List.copyOf(amendments);
    }

    public int epoch() {
        return amendments.size();
    }

    /** The epoch of a new batch that is judged under this much of the governance log. */
    public int epochAt(long governanceHeight) {
        int epoch = amendments.size();
        while (epoch > 0 && amendments.get(epoch - 1).height() > governanceHeight) {
            epoch--;
        }
        return epoch;
    }

    /**
     * Whether a batch with this governance height can be of that epoch. A recovery may lose heights that batches have named, and
     * nobody can tell how many. So an epoch that ended after a recovery may have batches above its end, which must stay valid (P1).
     */
    public boolean allows(int epoch, long governanceHeight) {
        int ofHeight = epochAt(governanceHeight);
        return epoch == ofHeight || (epoch < ofHeight && amendments.get(epoch).followsARecovery());
    }

    /** The governance height at which an epoch began. */
    public long startOf(int epoch) {
        return epoch == 0 ? 0 : amendments.get(epoch - 1).height();
    }

    public List<Member> membersIn(int epoch) {
        var members = new ArrayList<>(founders);
        amendments
                .subList(0, epoch)
                .forEach(next ->
                        members.set(next.change().member(), next.change().holder()));
        return List.copyOf(members);
    }

    /** Who held the seat in that epoch. */
    public Member holderIn(int epoch, int member) {
        for (int i = epoch - 1; i >= 0; i--) {
            SeatChange change = amendments.get(i).change();
            if (change.member() == member) {
                return change.holder();
            }
        }
        return founders.get(member);
    }

    /** Every authority key that the seat has had, newest first. */
    public List<VerifyingKey> authoritiesOf(int member) {
        return authorities(member, epoch(), true);
    }

    /** Those of them whose credentials still count. */
    public List<VerifyingKey> issuersOf(int member) {
        return issuersIn(epoch(), member);
    }

    /** Those whose credentials counted in that epoch. All of them are keys of the member that then held the seat. */
    public List<VerifyingKey> issuersIn(int epoch, int member) {
        return authorities(member, epoch, false);
    }

    /** The epoch in which the seat got this authority key, which must be one that it has had. */
    public int firstEpochOf(int member, VerifyingKey authority) {
        int epoch = 0;
        while (!holderIn(epoch, member).authority().equals(authority)) {
            epoch++;
        }
        return epoch;
    }

    private List<VerifyingKey> authorities(int member, int epoch, boolean takesAll) {
        var keys = new ArrayList<>(List.of(founders.get(member).authority()));
        for (SeatChange change : changesOf(member)) {
            if (change.epoch() > epoch) {
                break;
            }
            if (!takesAll && !change.keepsCredentials()) {
                keys.clear();
            }
            if (!keys.contains(change.holder().authority())) {
                keys.add(0, change.holder().authority());
            }
        }
        return keys;
    }

    /** The keys of one node, newest first. */
    public List<KeyPeriod> keyPeriods(int group, int member, NodeEntry first) {
        var keyPeriods = new ArrayList<KeyPeriod>(1);
        VerifyingKey key = first.keys().signing();
        int from = 0;
        for (SeatChange change : changesOf(member)) {
            NodeEntry next = change.nodeIn(group);
            if (next != null && !next.keys().signing().equals(key)) {
                keyPeriods.add(0, new KeyPeriod(key, from, change.epoch() - 1));
                key = next.keys().signing();
                from = change.epoch();
            }
        }
        keyPeriods.add(0, new KeyPeriod(key, from, KeyPeriod.UNENDED));
        return keyPeriods;
    }

    /** The group as it is now. */
    Group amend(int group, Group first) {
        var nodes = new ArrayList<>(first.nodes());
        for (Amendment amendment : amendments) {
            NodeEntry next = amendment.change().nodeIn(group);
            if (next != null) {
                nodes.set(amendment.change().member(), next);
            }
        }
        return nodes.equals(first.nodes()) ? first : new Group(nodes);
    }

    private List<SeatChange> changesOf(int member) {
        return amendments.isEmpty()
                ? List.of()
                : amendments.stream()
                        .map(Amendment::change)
                        .filter(change -> change.member() == member)
                        .toList();
    }

    /** Every signing key that these groups or any change have ever named. */
    Set<VerifyingKey> keysWith(List<Group> firstGroups) {
        var keys = new HashSet<VerifyingKey>();
        founders.forEach(member -> keys.add(member.authority()));
        firstGroups.forEach(
                group -> group.nodes().forEach(node -> keys.add(node.keys().signing())));
        for (Amendment amendment : amendments) {
            keys.add(amendment.change().holder().authority());
            amendment
                    .change()
                    .nodes()
                    .forEach(node -> keys.add(node.entry().keys().signing()));
        }
        return keys;
    }

    /** A retired key or a former member's name never comes back, so nothing that it once signed or was granted does. */
    void requireNext(SeatChange change, List<Group> firstGroups) {
        require(
                change.epoch() == epoch() + 1,
                "it would begin epoch " + change.epoch() + ", and the next is " + (epoch() + 1));
        require(change.member() < founders.size(), "there is no such seat");
        Member before = holderIn(epoch(), change.member());
        Member after = change.holder();
        Set<VerifyingKey> used = keysWith(firstGroups);
        require(
                after.authority().equals(before.authority()) || used.add(after.authority()),
                "its authority key is not new");
        if (!after.name().equals(before.name())) {
            require(
                    Stream.concat(
                                    founders.stream(),
                                    amendments.stream()
                                            .map(next -> next.change().holder()))
                            .noneMatch(member -> member.name().equals(after.name())),
                    "a member is or was named '" + after.name() + "'");
            require(
                    !after.authority().equals(before.authority()) && !change.keepsCredentials(),
                    "a new member needs its own authority key and credentials");
        }
        for (SeatChange.Node node : change.nodes()) {
            PublicKeys present = presentKeys(node.group(), change.member(), firstGroups);
            require(
                    node.entry().keys().equals(present)
                            || used.add(node.entry().keys().signing()),
                    "its key for group " + node.group() + " is not new");
        }
    }

    private @Nullable PublicKeys presentKeys(int group, int member, List<Group> firstGroups) {
        NodeEntry node = group < firstGroups.size() ? firstGroups.get(group).node(member) : null;
        for (SeatChange change : changesOf(member)) {
            NodeEntry next = change.nodeIn(group);
            node = next == null ? node : next;
        }
        return node == null ? null : node.keys();
    }

    SeatHistory with(Amendment next) {
        return new SeatHistory(
                founders, Stream.concat(amendments.stream(), Stream.of(next)).toList());
    }

    /** The authority keys that the member of this name has had, oldest first. A name is never used twice. */
    public List<VerifyingKey> authoritiesOf(String member) {
        return Stream.concat(
                        founders.stream(),
                        amendments.stream().map(next -> next.change().holder()))
                .filter(holder -> holder.name().equals(member))
                .map(Member::authority)
                .distinct()
                .toList();
    }
}
