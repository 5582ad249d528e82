package org.tallystick.cli;

import java.util.List;
import java.util.stream.IntStream;
import org.tallystick.config.MemberFile;
import org.tallystick.ledger.crypto.VerifyingKey;
import org.tallystick.ledger.governance.Change;
import org.tallystick.ledger.governance.ChangeSeat;
import org.tallystick.ledger.governance.Motion;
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

    static boolean isAskedBy(Motion motion) {
        return motion.changes().getFirst() instanceof ChangeSeat;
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
