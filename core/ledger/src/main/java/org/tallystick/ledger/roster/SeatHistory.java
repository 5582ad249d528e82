package org.tallystick.ledger.roster;

import static org.tallystick.ledger.codec.MalformedException.require;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.crypto.Accumulator;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.MerkleTree;
import org.tallystick.ledger.crypto.PublicKeys;
import org.tallystick.ledger.crypto.VerifyingKey;

/**
 * Who has held each seat since the founding, and with which keys. A later group's first nodes are given by the caller. It never changes,
 * and shares its indexes with the history before it, so neither a further change nor a look-up goes through all the earlier ones.
 */
public final class SeatHistory {
    /**
     * @param holders those of its changes that bring another holder or void its credentials, oldest first
     * @param nodes by group, the last change that has listed its node there
     */
    private record SeatChanges(List<SeatChange> holders, Map<Integer, NodeHistory> nodes) {
        static final SeatChanges NONE = new SeatChanges(List.of(), Map.of());
    }

    private final List<Member> founders;
    private final List<Amendment> amendments;
    private final List<SeatChanges> seats;
    private final List<Generation> generations;
    private final Digest digest;
    private final long proofBytes;

    /** The first epoch in which any history that shares this map has named each key. One that is not here by this epoch is surely new. */
    private final Map<VerifyingKey, Integer> namedSince;

    SeatHistory(List<Member> founders) {
        this.founders = List.copyOf(founders);
        amendments = List.of();
        seats = Collections.nCopies(founders.size(), SeatChanges.NONE);
        generations = List.of(Generation.founding(founders.size()));
        digest = Accumulator.EMPTY_ROOT;
        proofBytes = 0;
        namedSince = new ConcurrentHashMap<>(0);
    }

    /** @param amendments those of the history before, and one more */
    private SeatHistory(SeatHistory before, List<Amendment> amendments) {
        Amendment last = amendments.get(before.epoch());
        SeatChange change = last.change();
        this.founders = before.founders;
        this.amendments = amendments;
        digest = MerkleTree.leafHash(
                out -> out.put(before.digest).i64(last.height()).put(change));
        proofBytes =
                before.proofBytes + (last.proof() == null ? 0 : last.proof().encode().length);
        namedSince = before.namedSince;
        keysOf(change).forEach(key -> namedSince.merge(key, change.epoch(), Math::min));

        boolean addsASeat = change.member() == before.seats.size();
        Generation next = before.generationAfter(change);
        generations = next.equals(before.generation()) ? before.generations : followedBy(before.generations, next);
        SeatChanges seat = before.changesOf(change.member());
        var nodes = new HashMap<>(seat.nodes);
        for (SeatChange.Node node : change.nodes()) {
            nodes.put(node.group(), new NodeHistory(nodes.get(node.group()), node.entry(), last));
        }
        boolean keepsHolder = !addsASeat
                && change.keepsCredentials()
                && change.holder().equals(before.holderIn(before.epoch(), change.member()));
        seats = new ArrayList<>(addsASeat ? followedBy(before.seats, seat) : before.seats);
        seats.set(
                change.member(), new SeatChanges(keepsHolder ? seat.holders : followedBy(seat.holders, change), nodes));
    }

    private static <T> List<T> followedBy(List<T> earlier, T next) {
        var all = new ArrayList<T>(earlier.size() + 1);
        all.addAll(earlier);
        all.add(next);
        return Collections.unmodifiableList(all);
    }

    /** A catalog may lag behind the roster of its node, and so be asked about a seat that it does not have yet. */
    private SeatChanges changesOf(int member) {
        return member < seats.size() ? seats.get(member) : SeatChanges.NONE;
    }

    private @Nullable Member founderOf(int member) {
        return member < founders.size() ? founders.get(member) : null;
    }

    private boolean isFoundingKeyOf(int member, VerifyingKey authority) {
        return member < founders.size() && founders.get(member).authority().equals(authority);
    }

    SeatHistory with(Amendment next) {
        return new SeatHistory(this, followedBy(amendments, next));
    }

    SeatHistory asOf(int epoch) {
        SeatHistory then = epoch == epoch() ? this : new SeatHistory(founders);
        while (then.epoch() < epoch) {
            then = new SeatHistory(then, amendments.subList(0, then.epoch() + 1));
        }
        return then;
    }

    public List<Member> founders() {
        return founders;
    }

    public List<Amendment> amendments() {
        return amendments;
    }

    /** What the proofs of all its changes take in a file. */
    public long proofBytes() {
        return proofBytes;
    }

    public int epoch() {
        return amendments.size();
    }

    /** By number. The last is the present one. */
    public List<Generation> generations() {
        return generations;
    }

    public Generation generation() {
        return generations.get(generations.size() - 1);
    }

    /** The size of its largest generation. */
    public int mostMembers() {
        return generations.stream().mapToInt(Generation::size).max().orElseThrow();
    }

    /** What it would be after the next change. */
    public Generation generationAfter(SeatChange next) {
        if (next.vacates()) {
            return generation().without(next.member(), next.epoch());
        }
        return next.member() == seats.size() ? generation().grownIn(next.epoch()) : generation();
    }

    /** The epoch from which the seat is vacant. Empty if it has a member, or has yet to be added. */
    public OptionalInt departureOf(int seat) {
        if (seat >= seats.size() || generation().hasSeat(seat)) {
            return OptionalInt.empty();
        }
        List<SeatChange> holders = seats.get(seat).holders;
        return OptionalInt.of(holders.get(holders.size() - 1).epoch());
    }

    /** The seat's present member, or the one that has left it. */
    public Member lastHolderOf(int seat) {
        return holderIn(departureOf(seat).orElse(epoch() + 1) - 1, seat);
    }

    public Generation generationIn(int epoch) {
        int number = generations.size() - 1;
        while (generations.get(number).firstEpoch() > epoch) {
            number--;
        }
        return generations.get(number);
    }

    /** Null if the view is of a later roster than this one, or made up. */
    public @Nullable Generation generationOfView(long view) {
        int number = LeaderSchedule.generationOf(view);
        return number < generations.size() ? generations.get(number) : null;
    }

    /** For the present generation it is the present epoch. */
    public int lastEpochOf(Generation generation) {
        int next = generation.number() + 1;
        return next < generations.size() ? generations.get(next).firstEpoch() - 1 : epoch();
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

    /** By seat. A vacant one has a placeholder, with no rights and a key that verifies nothing. */
    public List<Member> membersIn(int epoch) {
        return IntStream.range(0, generationIn(epoch).seatCount())
                .mapToObj(member -> holderIn(epoch, member))
                .toList();
    }

    /**
     * The epochs in which each of these seats had an authority key that has signed. No key is tried twice, and the seat with the
     * fewest keys comes first, so a forgery costs only that seat's (P9).
     */
    public BitSet epochsSignedBy(Stream<Integer> members, BiPredicate<Integer, VerifyingKey> hasSigned) {
        var epochs = new BitSet();
        epochs.set(0, epoch() + 1);
        members.sorted(Comparator.comparingInt(
                        member -> changesOf(member).holders.size()))
                .forEachOrdered(member -> {
                    var verdicts = new HashMap<VerifyingKey, Boolean>();
                    List<SeatChange> holders = changesOf(member).holders;
                    int until = epoch() + 1;
                    for (int i = holders.size() - 1; i >= -1 && !epochs.isEmpty(); i--) {
                        int from = i < 0 ? 0 : holders.get(i).epoch();
                        Member holder =
                                i < 0 ? founderOf(member) : holders.get(i).holder();
                        if (epochs.previousSetBit(until - 1) >= from
                                && (holder == null
                                        || !verdicts.computeIfAbsent(
                                                holder.authority(), key -> hasSigned.test(member, key)))) {
                            epochs.clear(from, until);
                        }
                        until = from;
                    }
                });
        return epochs;
    }

    /** Who held the seat in that epoch, which must have had it. */
    public Member holderIn(int epoch, int member) {
        Objects.checkIndex(epoch, epoch() + 1);
        List<SeatChange> holders = seats.get(member).holders;
        for (int i = holders.size() - 1; i >= 0; i--) {
            if (holders.get(i).epoch() <= epoch) {
                return holders.get(i).holder();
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

    /** The seat's authority keys whose credentials have been voided. */
    public List<VerifyingKey> voidIssuersOf(int seat) {
        return authoritiesOf(seat).stream()
                .filter(key -> !issuersOf(seat).contains(key))
                .toList();
    }

    /** Those whose credentials counted in that epoch. All of them are keys of the member that then held the seat. */
    public List<VerifyingKey> issuersIn(int epoch, int member) {
        return authorities(member, epoch, false);
    }

    /** By seat, the epoch in which its present holder got it. It is 0 for the seats that are yet to be added. */
    public int[] firstEpochsOfHolders() {
        return IntStream.range(0, Group.MAX_SIZE)
                .map(seat -> seat >= seats.size()
                        ? 0
                        : firstEpochOf(
                                seat,
                                authoritiesOf(holderIn(epoch(), seat).name()).get(0)))
                .toArray();
    }

    /** The epoch in which the seat got this authority key, which must be one that it has had. */
    public int firstEpochOf(int member, VerifyingKey authority) {
        return isFoundingKeyOf(member, authority)
                ? 0
                : admissionOf(member, authority).orElseThrow().change().epoch();
    }

    /** The change that gave the seat this authority key. Empty for its founding key, and for one that it never had. */
    Optional<Amendment> admissionOf(int member, VerifyingKey authority) {
        return changesOf(member).holders.stream()
                .filter(change -> change.holder().authority().equals(authority))
                .findFirst()
                .filter(change -> !isFoundingKeyOf(member, authority))
                .map(change -> amendments.get(change.epoch() - 1));
    }

    private List<VerifyingKey> authorities(int member, int epoch, boolean takesAll) {
        var keys = new ArrayList<VerifyingKey>();
        if (member < founders.size()) {
            keys.add(founders.get(member).authority());
        }
        for (SeatChange change : changesOf(member).holders) {
            if (change.epoch() > epoch) {
                break;
            }
            if (!takesAll && !change.keepsCredentials()) {
                keys.clear();
            }
            // A retired key never comes back, so only the last can be the same.
            if (keys.isEmpty()
                    || !keys.get(keys.size() - 1).equals(change.holder().authority())) {
                keys.add(change.holder().authority());
            }
        }
        Collections.reverse(keys);
        return keys;
    }

    /** The keys of one node of the group with those first nodes, newest first. Where its member has left, that is a key which verifies nothing. */
    public List<KeyPeriod> keyPeriods(int group, int member, Group first) {
        if (member < first.size() && !first.hasSeat(member)) {
            return List.of(KeyPeriod.first(Member.NO_KEY));
        }
        List<KeyPeriod> held = keysHeld(group, member, first);
        OptionalInt departure = departureOf(member);
        return departure.isEmpty()
                ? held
                : Stream.concat(
                                held.get(0).vacatedIn(departure.getAsInt()),
                                held.stream().skip(1))
                        .toList();
    }

    private List<KeyPeriod> keysHeld(int group, int member, Group first) {
        NodeHistory changed = changesOf(member).nodes.get(group);
        return changed == null
                ? List.of(KeyPeriod.first(firstNodeOf(member, first).keys().signing()))
                : changed.keyPeriods(
                        member < first.size() ? first.node(member).keys().signing() : null);
    }

    private static NodeEntry firstNodeOf(int member, Group first) {
        return member < first.size() ? first.node(member) : NodeEntry.NONE;
    }

    /** The last epoch that gave a node other keys or addresses, or 0. */
    public int lastChangeOfNode(int group, int member) {
        for (int epoch = epoch(); epoch > 0; epoch--) {
            SeatChange change = amendments.get(epoch - 1).change();
            if (change.member() == member && (change.vacates() || change.nodeIn(group) != null)) {
                return epoch;
            }
        }
        return 0;
    }

    /** The group as it is now. */
    Group amend(int group, Group first) {
        var nodes = new ArrayList<NodeEntry>();
        for (int member = 0; member < seats.size(); member++) {
            NodeHistory changed = seats.get(member).nodes.get(group);
            NodeEntry last = changed != null ? changed.entry : firstNodeOf(member, first);
            nodes.add(generation().hasSeat(member) ? last : NodeEntry.NONE);
        }
        var present = new Group(nodes, generation().mask());
        return present.equals(first) ? first : present;
    }

    /** The founders' authority keys, and the signing keys of these groups. */
    Set<VerifyingKey> firstKeysWith(List<Group> firstGroups) {
        var keys = new HashSet<VerifyingKey>();
        founders.forEach(member -> keys.add(member.authority()));
        firstGroups.forEach(group ->
                group.presentNodes().forEach(node -> keys.add(node.keys().signing())));
        return keys;
    }

    private static Stream<VerifyingKey> keysOf(SeatChange change) {
        return Stream.concat(
                Stream.of(change.holder().authority()),
                change.nodes().stream().map(node -> node.entry().keys().signing()));
    }

    boolean isNamedByAChange(VerifyingKey key) {
        return namedSince.getOrDefault(key, Integer.MAX_VALUE) <= epoch()
                && amendments.stream()
                        .flatMap(amendment -> keysOf(amendment.change()))
                        .anyMatch(key::equals);
    }

    /** A retired key or a former member's name never comes back, so nothing that it once signed or was granted does. */
    void requireNext(SeatChange change, List<Group> firstGroups) {
        require(
                change.epoch() == epoch() + 1,
                "it would begin epoch " + change.epoch() + ", and the next is " + (epoch() + 1));
        require(change.member() <= seats.size(), "there is no such seat");
        require(departureOf(change.member()).isEmpty(), "the seat's member has left, and a seat is never filled again");
        if (change.vacates()) {
            require(change.member() < seats.size(), "there is no such seat");
            require(generation().size() > Group.MIN_SIZE, "an exchange needs at least 4 members");
            return;
        }
        require(change.member() < Group.MAX_SIZE, "an exchange can have no more than 31 seats, vacant ones included");
        Member before = change.member() < seats.size() ? holderIn(epoch(), change.member()) : null;
        require(
                before != null
                        || IntStream.range(0, firstGroups.size()).allMatch(group -> change.nodeIn(group) != null),
                "a new member needs a node of its own in every group");
        Member after = change.holder();
        Set<VerifyingKey> used = firstKeysWith(firstGroups);
        Predicate<VerifyingKey> isNew = key -> !isNamedByAChange(key) && used.add(key);
        boolean keepsAuthority = before != null && after.authority().equals(before.authority());
        require(keepsAuthority || isNew.test(after.authority()), "its authority key is not new");
        if (before == null || !after.name().equals(before.name())) {
            require(
                    Stream.concat(
                                    founders.stream(),
                                    amendments.stream()
                                            .map(next -> next.change().holder()))
                            .noneMatch(member -> member.name().equals(after.name())),
                    "a member is or was named '" + after.name() + "'");
            require(
                    !keepsAuthority && !change.keepsCredentials(),
                    "a new member needs its own authority key and credentials");
        }
        for (SeatChange.Node node : change.nodes()) {
            PublicKeys present = presentKeys(node.group(), change.member(), firstGroups);
            require(
                    node.entry().keys().equals(present)
                            || isNew.test(node.entry().keys().signing()),
                    "its key for group " + node.group() + " is not new");
        }
    }

    private @Nullable PublicKeys presentKeys(int group, int member, List<Group> firstGroups) {
        NodeHistory changed = changesOf(member).nodes.get(group);
        if (changed != null) {
            return changed.entry.keys();
        }
        return group < firstGroups.size() && member < firstGroups.get(group).size()
                ? firstGroups.get(group).node(member).keys()
                : null;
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

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof SeatHistory that && digest.equals(that.digest) && founders.equals(that.founders);
    }

    @Override
    public int hashCode() {
        return digest.hashCode();
    }
}
