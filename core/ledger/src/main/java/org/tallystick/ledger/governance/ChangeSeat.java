package org.tallystick.ledger.governance;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.VerifyingKey;
import org.tallystick.ledger.log.FormatLevel;
import org.tallystick.ledger.roster.KeyPeriod;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.NodeEntry;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.SeatChange;

/**
 * Asks for the roster's next epoch. It is alone in its motion, and passing that changes nothing yet: an {@link Enactment}
 * does, when the new machines are ready.
 */
public record ChangeSeat(SeatChange change) implements Change {
    static final int TYPE = 32;

    /** A proposal for a later one was malformed there, and so took no number. */
    private static final int LAST_EPOCH_OF_FIRST_LEVEL = 1000;

    @Override
    public String subject() {
        return "the roster";
    }

    @Override
    public int level() {
        return change.epoch() > LAST_EPOCH_OF_FIRST_LEVEL ? FormatLevel.SECOND : FormatLevel.FIRST;
    }

    @Override
    public ChangeEffect effectOn(Catalog catalog) {
        Roster roster = catalog.roster();
        String objection = objectionIn(roster);
        return objection != null
                ? ChangeEffect.impossible(objection)
                : ChangeEffect.of(null, differencesFrom(roster), () -> {});
    }

    private @Nullable String objectionIn(Roster roster) {
        try {
            roster.requireNext(change);
        } catch (MalformedException e) {
            return "the roster cannot change so: " + e.getMessage();
        }
        if (change.nodes().stream()
                .anyMatch(node -> node.group() >= roster.groups().size())) {
            return "it names a group that the exchange does not have";
        }
        List<Integer> rekeyed = change.nodes().stream()
                .filter(node -> !node.entry()
                        .keys()
                        .equals(roster.group(node.group()).node(change.member()).keys()))
                .map(SeatChange.Node::group)
                .toList();
        if (rekeyed.stream().anyMatch(group -> roster.keyNumber(group, change.member()) == KeyPeriod.LAST_NUMBER)) {
            return "one of its nodes has had as many keys as a node can have";
        }
        boolean isNewMember = !change.holder().name().equals(roster.memberName(change.member()));
        return isNewMember && rekeyed.size() < roster.groups().size()
                ? "a new member needs a node of its own in every group"
                : null;
    }

    private List<Difference> differencesFrom(Roster roster) {
        Member before = roster.members().get(change.member());
        Member after = change.holder();
        var lines = new ArrayList<Difference>();
        add(lines, "the roster's epoch, once this is enacted", roster.epoch(), change.epoch());
        add(lines, "the holder of seat " + change.member(), before.name(), after.name());
        add(lines, "the authority key of " + after.name(), before.authority(), after.authority());
        List<VerifyingKey> issuers = roster.seatHistory().issuersOf(change.member());
        if (!issuers.equals(List.of(after.authority()))) {
            lines.add(new Difference(
                    "credentials from the seat's earlier authority keys",
                    "valid",
                    change.keepsCredentials() ? "valid" : "void"));
        }
        for (SeatChange.Node node : change.nodes()) {
            NodeEntry old = roster.group(node.group()).node(change.member());
            NodeEntry next = node.entry();
            String of = " of " + after.name() + " in group " + node.group();
            add(lines, "the signing key" + of, old.keys().signing(), next.keys().signing());
            add(
                    lines,
                    "the agreement key" + of,
                    old.keys().agreement(),
                    next.keys().agreement());
            add(lines, "the peer address" + of, old.peerAddress(), next.peerAddress());
            add(lines, "the client address" + of, old.clientAddress(), next.clientAddress());
        }
        return lines;
    }

    /** A rival wrote the host names, and they are shown on a terminal. */
    private static void add(List<Difference> lines, String what, Object before, Object after) {
        if (!before.equals(after)) {
            lines.add(new Difference(what, printable(before), printable(after)));
        }
    }

    private static String printable(Object value) {
        return value.toString().replaceAll("[^ -~]", "?");
    }

    static ChangeSeat read(ByteReader in) {
        in.skip(1);
        return new ChangeSeat(SeatChange.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(TYPE).put(change);
    }
}
