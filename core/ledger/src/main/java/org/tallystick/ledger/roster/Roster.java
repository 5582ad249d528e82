package org.tallystick.ledger.roster;

import static org.tallystick.ledger.codec.MalformedException.require;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.Sha256;
import org.tallystick.ledger.crypto.VerifyingKey;

/**
 * Who runs the exchange, with which keys, and who did before. It is the only thing a client has to trust. It grows in two
 * ways, which a verifier may learn of in either order: charters add groups, and amendments change, add or vacate seats.
 */
public final class Roster {
    /** Then no limit follows from the disks. It is for exchanges that have none, as in a simulation. */
    public static final int NO_DISK_STATED = 0;

    public static final int MIN_DISK_GIB = 8;
    public static final int MAX_DISK_GIB = 1 << 24;

    private final Digest exchange;
    private final String name;
    private final int diskGib;
    private final SeatHistory seatHistory;
    private final List<Group> firstGroups;
    private final List<Charter> charters;
    private final List<Member> members;
    private final List<Group> groups;

    /** A roster of epoch 0. {@link #founding} works out its hash. */
    public Roster(Digest exchange, String name, List<Member> members, List<Group> groups) {
        this(exchange, name, NO_DISK_STATED, members, groups);
    }

    private Roster(Digest exchange, String name, int diskGib, List<Member> members, List<Group> groups) {
        this(exchange, name, diskGib, new SeatHistory(members), groups, List.of());
        require(
                diskGib == NO_DISK_STATED || (diskGib >= MIN_DISK_GIB && diskGib <= MAX_DISK_GIB),
                "a node's disk must be from 8 GiB to 16,384 TiB");
        Names.require(name);
        members.forEach(member -> Names.require(member.name()));
        require(!groups.isEmpty(), "a roster needs a group");
        require(
                members.stream().map(Member::name).distinct().count() == members.size(),
                "two members have the same name");
        groups.forEach(group -> require(group.size() == members.size(), "a group needs exactly one node per member"));
        require(
                seatHistory.firstKeysWith(groups).size() == members.size() * (1 + groups.size()),
                "a key appears twice in the roster");
    }

    private Roster(
            Digest exchange,
            String name,
            int diskGib,
            SeatHistory seatHistory,
            List<Group> firstGroups,
            List<Charter> charters) {
        this.exchange = exchange;
        this.name = name;
        this.diskGib = diskGib;
        this.seatHistory = seatHistory;
        this.firstGroups = List.copyOf(firstGroups);
        this.charters = List.copyOf(charters);
        members = seatHistory.membersIn(seatHistory.epoch());
        groups = seatHistory.epoch() == 0 && charters.isEmpty()
                ? this.firstGroups
                : IntStream.range(0, firstGroups.size())
                        .mapToObj(group -> seatHistory.amend(group, firstGroups.get(group)))
                        .toList();
    }

    public static Roster founding(String name, List<Member> members, List<Group> groups) {
        return founding(name, NO_DISK_STATED, members, groups);
    }

    /** The roster of epoch 0. Addresses are left out of its hash, so that a node can move. */
    public static Roster founding(String name, int diskGib, List<Member> members, List<Group> groups) {
        Digest exchange = Sha256.hash(Sha256.Domain.ROSTER, out -> {
            out.string(name).list(members).u32(groups.size());
            groups.forEach(group -> group.nodes().forEach(node -> out.put(node.keys())));
            if (diskGib != NO_DISK_STATED) {
                out.u32(diskGib);
            }
        });
        return new Roster(exchange, name, diskGib, members, groups);
    }

    /** @throws MalformedException unless the charter is for the next group, and all members of some epoch have signed it */
    public Roster with(Charter charter) {
        require(
                charter.number() == groups.size(),
                "the charter is for group " + charter.number() + ", and the next is " + groups.size());
        require(charter.wasSignedByAllOf(this), "not every member has signed the charter");
        List<Group> grown = Stream.concat(firstGroups.stream(), Stream.of(charter.seatedIn(this)))
                .toList();
        require(
                seatHistory.firstKeysWith(grown).size()
                        == seatHistory.founders().size()
                                + grown.stream().mapToInt(Group::memberCount).sum(),
                "a key appears twice in the roster");
        return new Roster(
                exchange,
                name,
                diskGib,
                seatHistory,
                grown,
                Stream.concat(charters.stream(), Stream.of(charter)).toList());
    }

    /**
     * The next epoch's roster. Whether a change is allowed does not depend on added groups, which a verifier may not know.
     *
     * @throws MalformedException if it is not the next, or brings back a key or a name
     */
    public Roster with(Amendment amendment) {
        requireProvable(amendment.change());
        return new Roster(exchange, name, diskGib, seatHistory.with(amendment), firstGroups, charters);
    }

    /** @throws MalformedException if {@link #with(Amendment)} would */
    public void requireProvable(SeatChange change) {
        seatHistory.requireNext(change, firstGroups.subList(0, foundingGroups()));
    }

    /** @throws MalformedException if the change would not be allowed in view of all the groups */
    public void requireNext(SeatChange change) {
        seatHistory.requireNext(change, firstGroups);
    }

    /** True if any node or authority has or has had this signing key. */
    public boolean hasEverListed(VerifyingKey key) {
        return seatHistory.isNamedByAChange(key)
                || seatHistory.firstKeysWith(firstGroups).contains(key);
    }

    /** All that either knows: the more groups, and the later epoch that comes with its proofs. It is this one, if that is all. */
    public Roster mergedWith(Roster other) {
        boolean isLater = other.epoch() > epoch()
                && other.seatHistory.amendments().stream().allMatch(next -> next.proof() != null);
        Roster larger = other.groups.size() > groups.size() ? other : this;
        return isLater || larger.groups.size() > groups.size()
                ? new Roster(
                        exchange,
                        name,
                        diskGib,
                        isLater ? other.seatHistory : seatHistory,
                        larger.firstGroups,
                        larger.charters)
                : this;
    }

    /** As it was in that epoch, but with all the groups. */
    public Roster asOf(int epoch) {
        return new Roster(exchange, name, diskGib, seatHistory.asOf(epoch), firstGroups, charters);
    }

    /** Without the groups that were added later, and without any change. */
    public Roster asFounded() {
        return charters.isEmpty() && epoch() == 0
                ? this
                : new Roster(exchange, name, diskGib, seatHistory.founders(), firstGroups.subList(0, foundingGroups()));
    }

    /** The hash of the founding roster, which every signature names. */
    public Digest exchange() {
        return exchange;
    }

    public String name() {
        return name;
    }

    /** The disk that the founders have agreed each node shall have at least. The founding limits follow from it. */
    public int diskGib() {
        return diskGib;
    }

    /** How many changes it has had. */
    public int epoch() {
        return seatHistory.epoch();
    }

    public SeatHistory seatHistory() {
        return seatHistory;
    }

    public Generation generation() {
        return seatHistory.generation();
    }

    /**
     * The generation of a group while that was its {@link #keyEpoch(int)}. Each new or vacated seat changes a key in every group, but an added
     * group's first keys count from epoch 0, whenever it was chartered.
     */
    public Generation generationOfKeys(int group, int keyEpoch) {
        return seatHistory.generationIn(
                Math.max(keyEpoch, firstGenerationOf(group).firstEpoch()));
    }

    /** The generation in which the group was founded or chartered, or the present one if that is yet to come. */
    public Generation firstGenerationOf(int group) {
        Charter charter = charterOf(group);
        return seatHistory
                .generations()
                .get(
                        charter == null
                                ? 0
                                : Math.min(charter.generation(), generation().number()));
    }

    /** By seat. A vacant one has a placeholder, so the {@link #generation} tells how many members there are. */
    public List<Member> members() {
        return members;
    }

    /** In the order of their {@link #seats}. */
    public List<Member> presentMembers() {
        return seats().mapToObj(members::get).toList();
    }

    /** The names of those. */
    public List<String> presentNames() {
        return seats().mapToObj(this::memberName).toList();
    }

    /** Those that have a member, rising. */
    public IntStream seats() {
        return generation().seats();
    }

    /** False for a vacant seat, and for one that has yet to be added. */
    public boolean hasSeat(int seat) {
        return generation().hasSeat(seat);
    }

    /** True if the seat is vacant. */
    public boolean hasLeft(int seat) {
        return seat < members.size() && !hasSeat(seat);
    }

    public List<Group> groups() {
        return groups;
    }

    /** Those of the last groups, which were added after the founding. */
    public List<Charter> charters() {
        return charters;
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

    /** The group as it was founded or chartered. */
    public Group firstGroup(int group) {
        return firstGroups.get(group);
    }

    /** The keys that a node has had, newest first. */
    public List<KeyPeriod> keyPeriods(int group, int member) {
        return seatHistory.keyPeriods(group, member, firstGroups.get(group));
    }

    /** The epoch in which the node's present key came in. */
    public int keyEpoch(int group, int member) {
        return epoch() == 0 ? 0 : keyPeriods(group, member).get(0).from();
    }

    /** The last epoch that brought a new node key into the group, or took one out. */
    public int keyEpoch(int group) {
        return IntStream.range(0, members().size())
                .map(member -> keyEpoch(group, member))
                .max()
                .orElseThrow();
    }

    /** Those of the group's seats in that epoch whose nodes have retired a key since. */
    public List<Integer> seatsRekeyedSince(int group, int epoch) {
        return generationOfKeys(group, epoch)
                .seats()
                .filter(seat -> keyEpoch(group, seat) > epoch)
                .boxed()
                .toList();
    }

    /** How many more keys in use than it takes to be conclusive any certificate of the group from that epoch has. Below 0, one may need an anchor. */
    public int keysToSpare(int group, int epoch) {
        int inUse = generationOfKeys(group, epoch).quorum()
                - seatsRekeyedSince(group, epoch).size();
        return inUse - (generation().maxFaulty() + 1);
    }

    /** The last epoch whose certificates of the group may be conclusive only with an anchor, or -1. */
    public int lastEpochNeedingAnchors(int group) {
        int epoch = epoch();
        while (epoch >= 0 && keysToSpare(group, epoch) >= 0) {
            epoch--;
        }
        return epoch;
    }

    /** What it would be after that change, to show to those who vote on it. It proves nothing. */
    public Roster supposing(SeatChange next) {
        return with(new Amendment(next, Long.MAX_VALUE, null));
    }

    /** The {@link KeyPeriod#number} of the node's present key. */
    public int keyNumber(int group, int member) {
        return epoch() == 0 ? 0 : keyPeriods(group, member).get(0).number();
    }

    /** The seat's present holder. For anything that is in a log, use {@link #memberNameIn}. */
    public String memberName(int member) {
        return member < members.size() ? members.get(member).name() : nameOfNobody(member);
    }

    /** True if a member of that name has left, or has been replaced. */
    public boolean isFormerMember(String member) {
        return !seatHistory.authoritiesOf(member).isEmpty() && !memberNames().contains(member);
    }

    /** To show to people: the seat's present holder, or the member that has left it. */
    public String lastNameOf(int seat) {
        return hasLeft(seat) ? seatHistory.lastHolderOf(seat).name() : memberName(seat);
    }

    /** A catalog may lag behind the roster of its node, and so be asked about a seat that it lacks. */
    private static String nameOfNobody(int seat) {
        return Member.nobodyIn(seat).name();
    }

    /** True if the seat is still that of the member which founded the exchange in it. */
    public boolean isHeldByAFounder(int member) {
        return memberName(member).equals(memberNameIn(0, member));
    }

    /** The names of the {@link #members}, by seat. */
    public List<String> memberNames() {
        return members.stream().map(Member::name).toList();
    }

    /** Who held the seat when a batch of this epoch was logged. A successor answers for none of it. */
    public String memberNameIn(int epoch, int member) {
        return seatHistory.generationIn(epoch).hasSeat(member)
                ? seatHistory.holderIn(Math.min(epoch, epoch()), member).name()
                : nameOfNobody(member);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Roster that
                && exchange.equals(that.exchange)
                && epoch() == that.epoch()
                && members.equals(that.members)
                && groups.equals(that.groups)
                && charters.equals(that.charters);
    }

    @Override
    public int hashCode() {
        return exchange.hashCode() + epoch();
    }

    @Override
    public String toString() {
        return name + " in epoch " + epoch();
    }
}
