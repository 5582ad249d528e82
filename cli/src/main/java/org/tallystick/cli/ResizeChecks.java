package org.tallystick.cli;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.MemberStatus;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Limit;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.roster.Generation;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.SeatChange;

/**
 * Refuses to add or vacate a seat if that would stop a group or a member's publishers. No log can fork for want of these checks, so they go by what
 * the nodes say. It takes more than f nodes to refuse, or a liar could keep the exchange from ever changing.
 */
final class ResizeChecks {
    /** A newcomer fetches so much within seconds, so it may begin after its seat does. */
    private static final long LITTLE_HISTORY_BYTES = 1024L * Limits.MIB;

    private final RosterProgress progress;
    private final Roster roster;
    private final Generation before;
    private final Generation after;
    private final SeatChange change;

    /** By seat, its share of a disk among more members. It is unlimited where that is no less than now. */
    private final List<Long> smallerShares;

    ResizeChecks(RosterProgress progress, SeatChange change, List<Long> smallerShares) {
        this.progress = progress;
        this.smallerShares = smallerShares;
        roster = progress.roster();
        before = roster.generation();
        after = roster.seatHistory().generationAfter(change);
        this.change = change;
    }

    static void require(TallyClient client, SeatChange change, Consumer<ResizeChecks> checks) {
        RosterProgress.require(() -> RosterProgress.ask(client), progress -> {
            List<Long> shares = client.governance()
                    .read(catalog -> smallerSharesOf(progress.roster(), change, catalog))
                    .join()
                    .value();
            checks.accept(new ResizeChecks(progress, change, shares));
        });
    }

    static void refuseOverlap(boolean overlaps) {
        if (overlaps) {
            throw refusal(
                    "a seat cannot be added or vacated with --overlap: a partition that has not finished the last change"
                            + " would halt. Wait for `tally roster status --wait 600`, and leave that option out.");
        }
    }

    private static List<Long> smallerSharesOf(Roster roster, SeatChange change, Catalog catalog) {
        int members = roster.seatHistory().generationAfter(change).size();
        return roster.memberNames().stream()
                .map(member -> {
                    long share = catalog.rules().limitAmong(members, Limit.RETAINED_BYTES, member);
                    return share < catalog.rules().limit(Limit.RETAINED_BYTES, member) ? share : Long.MAX_VALUE;
                })
                .toList();
    }

    void beforeApproving() {
        progress.requireFinished("Wait for `tally roster status --wait 600`, and try again.");
        IntStream.range(0, roster.groups().size()).forEach(group -> {
            int needed = change.vacates() ? after.quorum() : after.quorum() - 1;
            requireVoters(group, needed, "See to the others with `tally status`, and try again.");
            requireFewProvenLiars(group);
            requireRecoverySigners(group);
            requireRoomInShares(group);
        });
    }

    /** @param hasARival whether another newcomer is approved too. The nodes do not say which of them has caught up */
    void beforeEnacting(boolean hasARival) {
        beforeApproving();
        if (change.vacates()) {
            return;
        }
        String newcomer = change.holder().name();
        String join = hasARival
                ? "Another proposal for this seat has passed too. Have its proposer run `tally proposal reject`, and try again."
                : "Start the nodes of " + newcomer
                        + " with \"joining\": true in their node.json, and try again once they have caught up. `tally roster status` shows that.";
        IntStream.range(0, roster.groups().size())
                .filter(group -> hasARival || !progress.hasACandidateThatCouldVoteIn(group))
                .forEach(group -> {
                    boolean isUnreached = !hasARival && progress.hasACandidateCaughtUpIn(group);
                    String remedy = isUnreached
                            ? "No quorum has reached the node of " + newcomer + " at "
                                    + Objects.requireNonNull(change.nodeIn(group))
                                            .peerAddress() + ". " + RosterProgress.IF_A_CANDIDATE_IS_NOT_REACHED
                            : join;
                    long history = vouched(group, this::usedBytes);
                    if (history > LITTLE_HISTORY_BYTES && isUnreached) {
                        throw refusal(newcomer + " would count as a failed member in group " + group + ". " + remedy);
                    } else if (history > LITTLE_HISTORY_BYTES) {
                        throw refusal(newcomer + " has yet to fetch the " + Limit.RETAINED_BYTES.describe(history)
                                + " that group " + group + " holds, and would count as a failed member meanwhile. "
                                + join);
                    }
                    requireVoters(group, after.quorum(), remedy);
                });
    }

    private void requireVoters(int group, int needed, String remedy) {
        long voters = progress.votersIn(group, after);
        if (voters < needed) {
            throw refusal("group " + group + " would halt: " + after.size() + " members need " + after.quorum()
                    + " votes, and only " + voters + " of its nodes"
                    + (change.vacates() ? " besides that of " + roster.memberName(change.member()) : "")
                    + " can vote now. " + remedy);
        }
    }

    /** Fewer members may bear fewer liars, and from the enactment on. */
    private void requireFewProvenLiars(int group) {
        List<Integer> liars = after.seats()
                .filter(seat -> vouched(group, node -> RosterProgress.counter(node, "evidence.cases." + seat)) > 0)
                .boxed()
                .toList();
        if (after.maxFaulty() < before.maxFaulty() && liars.size() > after.maxFaulty()) {
            throw refusal("the nodes hold evidence against " + SafeText.memberNames(roster, liars) + ", and of "
                    + after.size() + " members only " + after.maxFaulty()
                    + " may lie. Let one of those leave first, or replace it with `tally propose member`.");
        }
    }

    private void requireRecoverySigners(int group) {
        long missing = vouched(group, node -> RosterProgress.counter(node, "recovery.missing-signatures"));
        long staying = before.quorum() - missing - (change.vacates() ? 1 : 0);
        if (missing > 0 && staying <= after.maxFaulty()) {
            throw refusal(
                    "only " + (before.quorum() - missing) + " authority keys that are still in use have signed the"
                            + " last recovery of group " + group
                            + (change.vacates() ? ", perhaps the leaver's among them" : "") + ", and "
                            + after.maxFaulty() + " of " + after.size()
                            + " members may lie. Rebuilt nodes might not follow it. Renew it first: see \"Signing again\" in docs/reference/recovery.md.");
        }
    }

    private void requireRoomInShares(int group) {
        for (int member : before.seats().toArray()) {
            long used = vouched(group, node -> usedBytes(node, member));
            if (used >= smallerShares.get(member)) {
                String name = roster.memberName(member);
                throw refusal(name + " holds " + Limit.RETAINED_BYTES.describe(used) + " in group " + group
                        + ", and its share of the disks"
                        + " would fall to " + Limit.RETAINED_BYTES.describe(smallerShares.get(member))
                        + ", so its messages would be refused."
                        + " Shorten a retention, or, if the disks have room, keep its share with `tally propose limit"
                        + " retained-bytes SIZE --member " + name + "`.");
            }
        }
    }

    private long usedBytes(MemberStatus node) {
        // A liar's sum may overflow, which gains it nothing that it could not simply state.
        return before.seats().mapToLong(member -> usedBytes(node, member)).sum();
    }

    private static long usedBytes(MemberStatus node, int member) {
        return Math.max(0, RosterProgress.counter(node, "shares.disk.used-bytes." + member));
    }

    /** The most that more than f nodes of the group state. */
    private long vouched(int group, ToLongFunction<MemberStatus> stated) {
        return progress.nodesOf(group)
                .map(stated::applyAsLong)
                .sorted(Comparator.reverseOrder())
                .skip(before.maxFaulty())
                .findFirst()
                .orElse(0L);
    }

    private static CommandException refusal(String why) {
        return new CommandException("Nothing was done, because " + why);
    }
}
