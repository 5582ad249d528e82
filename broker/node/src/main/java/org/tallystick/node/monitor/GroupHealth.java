package org.tallystick.node.monitor;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallystick.consensus.env.Tuning;
import org.tallystick.consensus.health.DeadLinks;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.wire.NodeStatus;
import org.tallystick.ledger.wire.Standing;

/**
 * Whether a group certifies batches, from what its nodes answer. It does if a quorum of them can vote, and see nothing wait.
 *
 * <p>A quorum of honest nodes outweighs f liars that say that all is broken. Liars that say that all is well are too few to hide
 * a publish that waits, because every honest node is shown it. docs/guides/operations.md says what this cannot see.
 *
 * @param answers at most one from each member
 */
public record GroupHealth(Group group, List<NodeStatus> answers) {
    /** A group counts as halted once a slice has waited so long. That outlasts f lying leaders in a row. */
    public static final long HALTED_MILLIS = 10_000;

    /** Half of that, so that the nodes which halt a group are named by the time that it counts as halted. */
    static final long HUNG_SYNC_MICROS = HALTED_MILLIS * 1_000 / 2;

    static final String IF_DISKS_ARE_LOST =
            "If members have lost or restored their disks and do not rejoin, it takes `tally recover`: see docs/guides/recovery.md.";

    static final String BEHIND_THE_GATE = "partitions.behind-the-gate";
    static final String IF_THE_GATE_IS_SHUT =
            "The number of members has changed again before some partitions had finished the last change, so nobody may vote in those."
                    + " No disk is at fault, and no acknowledged message is lost. Unless a node that is away has finished it there, it takes `tally recover`: see docs/guides/recovery.md.";

    public boolean isCertifying() {
        return isCertifyingWithin(HALTED_MILLIS);
    }

    public boolean isCertifyingWithin(long millis) {
        return areWell(group.quorum(), millis);
    }

    /** True if a quorum is left even if any f of those that say that they vote would not. Otherwise only a publish can tell. */
    public boolean needsNoLiar() {
        return areWell(group.quorum() + group.maxFaulty(), HALTED_MILLIS);
    }

    /** True if the nodes that have not answered would make up the quorum. The fault may then lie with whoever asked. */
    private boolean isUnknown() {
        int unanswered = group.memberCount() - answers.size();
        return !isCertifying() && countWell(group.quorum(), HALTED_MILLIS) + unanswered >= group.quorum();
    }

    /** True if too few have answered, and one of those says that it hears a quorum. It is worth asking again then. */
    public boolean isSaidToBeWellUnseen() {
        return isUnknown() && countWell(group.quorum(), HALTED_MILLIS) > 0;
    }

    private boolean areWell(int members, long millis) {
        return countWell(members, millis) >= members;
    }

    private long countWell(int members, long millis) {
        return voters().stream()
                .filter(node -> node.voters() >= members && node.longestWaitMillis() < millis)
                .count();
    }

    /**
     * True if that member does not reach another voter, and such links leave the group no member to spare.
     *
     * @param byMember the answers
     */
    public boolean lacksANeededLink(int member, Map<Integer, NodeStatus> byMember) {
        long voters = seatsOf(byMember.entrySet().stream()
                .filter(each -> countsOn(each.getValue()))
                .map(Map.Entry::getKey));
        DeadLinks dead = deadLinksIn(byMember);
        return (voters >> member & 1) != 0
                && dead.touch(member, voters)
                && !dead.leaveOneToSpare(voters, group.quorum());
    }

    /**
     * How many of these members all reach each other. It looks for no fewer than a quorum less two, which is too few for any change.
     *
     * @param byMember their answers
     */
    public int linkedAmong(Map<Integer, NodeStatus> byMember) {
        int linked = deadLinksIn(byMember).mostLinked(seatsOf(byMember.keySet().stream()), group.quorum() - 1);
        return Math.min(linked, byMember.size());
    }

    private static long seatsOf(Stream<Integer> members) {
        return members.mapToLong(member -> 1L << member).sum();
    }

    private DeadLinks deadLinksIn(Map<Integer, NodeStatus> byMember) {
        return new DeadLinks(group.size(), member -> {
            NodeStatus answer = byMember.get(member);
            List<Boolean> alive = answer == null ? List.of() : answer.alive();
            return seatsOf(IntStream.range(0, Math.min(group.size(), alive.size()))
                    .filter(other -> !alive.get(other))
                    .boxed());
        });
    }

    /** The verdict, and what it rests on. */
    public String describe() {
        int voters = voters().size();
        String count = voters + " of " + group.memberCount() + " members can vote, and publishing needs "
                + group.quorum() + ".";
        if (isCertifying()) {
            return count + (needsNoLiar() ? "" : " If some of them only say so, it takes a publish to show it.");
        }
        if (isUnknown()) {
            return "UNKNOWN. " + answers.size() + " of " + group.memberCount()
                    + " nodes answer from here, and publishing needs " + group.quorum() + " that vote.";
        }
        if (voters < group.quorum()) {
            return "HALTED. " + count;
        }
        long waiting = answers.stream()
                .filter(node -> node.longestWaitMillis() >= HALTED_MILLIS)
                .count();
        return "HALTED. " + count + " But "
                + (waiting == 0
                        ? "too few of them hear one another."
                        : "at " + waiting + " of them, a publish has waited over " + HALTED_MILLIS / 1000
                                + " s for its certificate.");
    }

    /** What to do, if the group is halted or a recovery is unfinished. */
    public Optional<String> advice() {
        if (nodesWith("recovery.missing-signatures") > group.maxFaulty() && nodesWith("recovery.awaited") == 0) {
            return Optional.of(
                    "Too few authority keys that are still in use have signed the last recovery, as far as the nodes know."
                            + " New clients and rebuilt nodes need those signatures. See \"Signing again\" in docs/reference/recovery.md.");
        }
        if (isCertifying()) {
            return nodesWith("recovery.unlogged") > group.maxFaulty()
                    ? Optional.of(
                            "The last recovery's plan is not in the governance log yet. One member must run `tally recover record`.")
                    : Optional.empty();
        }
        if (nodesWith("recovery.awaited") > 0) {
            return Optional.of(
                    "Members that say that they have reported for a recovery, and wait for `tally recover enact`: "
                            + nodesWith("recovery.awaited") + ". See docs/guides/recovery.md.");
        }
        if (answers.size() <= group.maxFaulty() || isSaidToBeWellUnseen()) {
            return Optional.of(
                    "Too few nodes answer to tell what is wrong. See to the other nodes, and to the way from here to their client ports.");
        }
        long shutOut = answers.stream()
                .filter(node ->
                        node.standing() == Standing.CURRENT && node.counters().getOrDefault(BEHIND_THE_GATE, 0L) > 0)
                .count();
        if (shutOut > group.maxFaulty()) {
            return Optional.of(IF_THE_GATE_IS_SHUT);
        }
        long forgetful = answers.stream()
                .filter(node -> node.standing() == Standing.CURRENT && node.abstaining() > 0)
                .count();
        if (forgetful > 0) {
            return Optional.of("Members that are current but do not remember their votes: " + forgetful + ". "
                    + IF_DISKS_ARE_LOST);
        }
        if (voters().size() >= group.quorum()) {
            return Optional.of(
                    "No acknowledged message is lost. See TallystickGroupHalted in docs/guides/operations.md.");
        }
        return Optional.of(
                voters().size() < able().size()
                        ? "The members' clocks disagree. `tally doctor --profile FILE` compares them."
                        : "No acknowledged message is lost. See to the other nodes.");
    }

    /** The members whose apps the group refuses for their share of its disks. It takes the word of more than f nodes. */
    public List<Integer> membersWithFullShares() {
        return group.seats()
                .filter(member -> answers.stream()
                                .filter(node -> isShareFull(node, member))
                                .count()
                        > group.maxFaulty())
                .boxed()
                .toList();
    }

    /** A node that has only just started states no limit. */
    private static boolean isShareFull(NodeStatus node, int member) {
        Long limitBytes = node.counters().get("shares.disk.limit-bytes." + member);
        return limitBytes != null && node.counters().getOrDefault("shares.disk.used-bytes." + member, 0L) >= limitBytes;
    }

    private long nodesWith(String counter) {
        return answers.stream()
                .filter(node -> node.counters().getOrDefault(counter, 0L) != 0)
                .count();
    }

    /** Whether the others can count on that node: it votes, has room, and agrees with most of them on the time. */
    public boolean countsOn(NodeStatus node) {
        return voters().contains(node);
    }

    /** Unless most members agree, nothing shows whose is wrong. */
    public boolean hasAStrayClock(NodeStatus node) {
        return able().contains(node) && !countsOn(node) && 2 * voters().size() > group.memberCount();
    }

    /** By its own word. */
    static boolean votes(NodeStatus node) {
        return (node.standing() == Standing.CURRENT || node.hasSteppedDown())
                && node.abstaining() == 0
                && !isDiskHung(node)
                && node.counters().getOrDefault("partitions.on-lost-branch", 0L) == 0;
    }

    /** A vote leaves only after its sync. */
    public static boolean isDiskHung(NodeStatus node) {
        return syncWaitMicros(node) >= HUNG_SYNC_MICROS;
    }

    /** Whether a node that counts as voting has waited so long for its disk. */
    public boolean hasASyncOlderThan(long millis) {
        return answers.stream().anyMatch(node -> votes(node) && syncWaitMicros(node) >= millis * 1_000);
    }

    private static long syncWaitMicros(NodeStatus node) {
        return node.counters().getOrDefault("disk.flush-waiting-micros", 0L);
    }

    public static boolean isDiskFull(NodeStatus node) {
        return node.counters().getOrDefault("disk.refusing", 0L) != 0;
    }

    private List<NodeStatus> able() {
        return answers.stream().filter(node -> votes(node) && !isDiskFull(node)).toList();
    }

    /** The most nodes that would vote for one leader's batch. Each refuses a batch whose time is far from its own clock. */
    private List<NodeStatus> voters() {
        List<NodeStatus> able = able();
        return able.stream()
                .map(leader -> able.stream()
                        .filter(node ->
                                Math.abs(clockOf(node) - clockOf(leader)) <= Tuning.DEFAULT.clockToleranceMillis())
                        .toList())
                .max(Comparator.comparingInt(List::size))
                .orElse(List.of());
    }

    private static long clockOf(NodeStatus node) {
        return Math.max(0, node.counters().getOrDefault("clock.millis", 0L));
    }
}
