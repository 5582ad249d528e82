package org.tallystick.cli;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.tallystick.config.MemberFile;
import org.tallystick.ledger.crypto.VerifyingKey;
import org.tallystick.ledger.governance.Change;
import org.tallystick.ledger.governance.ChangeSeat;
import org.tallystick.ledger.governance.Motion;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.NodeEntry;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.SeatChange;

/** Turns what a member asks for into the roster's next change. */
final class SeatChangeBuilder {
    private SeatChangeBuilder() {}

    static List<Change> nodes(Roster roster, String member, List<SeatChange.Node> nodes) {
        int seat = seatOf(roster, member);
        return change(roster, seat, roster.members().get(seat), true, nodes);
    }

    /** They count from group 0. */
    static List<SeatChange.Node> byGroup(List<NodeEntry> nodes) {
        return IntStream.range(0, nodes.size())
                .mapToObj(group -> new SeatChange.Node(group, nodes.get(group)))
                .toList();
    }

    static List<Change> authority(Roster roster, String member, VerifyingKey key, boolean keepsCredentials) {
        int seat = seatOf(roster, member);
        if (keepsCredentials && key.equals(roster.members().get(seat).authority())) {
            throw new CommandException("Nothing was proposed: that is the present authority key. Make another with"
                    + " `tally keys authority`, or pass --void-credentials to end those of the earlier keys.");
        }
        return change(roster, seat, new Member(member, key), keepsCredentials, List.of());
    }

    static List<Change> member(Roster roster, String leaving, MemberFile successor) {

        return change(roster, seatOf(roster, leaving), successor.member(), false, byGroup(successor.nodes()));
    }

    static List<Change> seat(Roster roster, MemberFile newcomer) {
        int groups = roster.groups().size();
        if (newcomer.nodes().size() < groups) {
            throw new CommandException(
                    "Nothing was proposed, because " + newcomer.member().name() + " lists "
                            + SafeText.count(newcomer.nodes().size(), "node") + ", and the exchange has "
                            + SafeText.count(groups, "group")
                            + ". It must give `tally roster member` one node for each group, in their order.");
        }
        return change(
                roster,
                roster.members().size(),
                newcomer.member(),
                false,
                byGroup(newcomer.nodes().subList(0, groups)));
    }

    static List<Change> leave(Roster roster, String member) {
        int seat = seatOf(roster, member);
        if (roster.generation().size() == Group.MIN_SIZE) {
            throw new CommandException("Nothing was proposed, because an exchange needs at least " + Group.MIN_SIZE
                    + " members. Admit another first with `tally propose seat`, or give the seat of " + member
                    + " to a successor with `tally propose member`.");
        }
        return List.of(new ChangeSeat(SeatChange.leaving(roster.epoch() + 1, seat)));
    }

    static boolean isAskedBy(Motion motion) {
        return motion.changes().getFirst() instanceof ChangeSeat;
    }

    /** Empty unless the motion would be that roster's next change, and add or vacate a seat. */
    static Optional<SeatChange> resizeIn(Motion motion, Roster roster) {
        return motion.changes().getFirst() instanceof ChangeSeat(SeatChange change) && change.resizes(roster)
                ? Optional.of(change)
                : Optional.empty();
    }

    private static List<Change> change(
            Roster roster, int seat, Member holder, boolean keepsCredentials, List<SeatChange.Node> nodes) {
        var change = new SeatChange(roster.epoch() + 1, seat, holder, keepsCredentials, nodes);
        WeakenedFiles.warningFor(roster, change).ifPresent(System.err::println);
        return List.of(new ChangeSeat(change));
    }

    private static int seatOf(Roster roster, String member) {
        return ProfileOptions.memberNamed(roster, member);
    }
}
