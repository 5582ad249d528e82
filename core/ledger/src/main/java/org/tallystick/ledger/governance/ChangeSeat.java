package org.tallystick.ledger.governance;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.VerifyingKey;
import org.tallystick.ledger.log.FormatLevel;
import org.tallystick.ledger.log.LevelRule;
import org.tallystick.ledger.proof.WordCount;
import org.tallystick.ledger.roster.Generation;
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

    static final String NEEDS_FOURTH_LEVEL =
            "a seat can be added or vacated only from format level 4 on. Upgrade every node, and then run `tally propose level 4`";

    /** A proposal for a later one was malformed there, and so took no number. */
    private static final int LAST_EPOCH_OF_FIRST_LEVEL = 1000;

    /** It is no member's name, so that a newcomer's is always shown. */
    private static final String NONE = "(none)";

    private static final int NAMES_SHOWN = 5;

    @Override
    public String subject() {
        return "the roster";
    }

    @Override
    public int level() {
        if (change.vacates()) {
            return FormatLevel.FOURTH;
        }
        return change.epoch() > LAST_EPOCH_OF_FIRST_LEVEL ? FormatLevel.SECOND : FormatLevel.FIRST;
    }

    @Override
    public ChangeEffect effectOn(Catalog catalog) {
        Roster roster = catalog.roster();
        String objection = !catalog.has(LevelRule.ADDED_SEATS) && change.addsASeatTo(roster)
                ? NEEDS_FOURTH_LEVEL
                : objectionIn(roster);
        if (objection != null) {
            return ChangeEffect.impossible(objection);
        }
        return ChangeEffect.of(null, change.resizes(roster) ? resizeOf(catalog) : differencesFrom(roster), () -> {});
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
        if (change.resizes(roster)) {
            return null;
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

    private List<Difference> resizeOf(Catalog catalog) {
        Roster roster = catalog.roster();
        Generation before = roster.generation();
        Generation after = roster.seatHistory().generationAfter(change);
        var lines = new ArrayList<Difference>();
        add(lines, "the roster's epoch, once this is enacted", roster.epoch(), change.epoch());
        add(lines, "the number of members", before.size(), after.size());
        add(lines, "the quorum", before.quorum(), after.quorum());
        add(lines, "the members that may fail or lie", before.maxFaulty(), after.maxFaulty());
        if (change.vacates()) {
            addDeparture(lines, catalog);
        } else {
            String name = change.holder().name();
            add(lines, "the holder of seat " + change.member(), NONE, name);
            add(lines, "the authority key of " + name, NONE, change.holder().authority());
            change.nodes().forEach(node -> addNode(lines, null, node));
        }
        for (Limit limit : Limit.values()) {
            add(
                    lines,
                    "limit " + limit.label() + " for all members",
                    limit.describe(catalog.rules().limit(limit, "")),
                    limit.describe(catalog.rules().limitAmong(after.size(), limit, "")));
        }
        Roster next = roster.supposing(change);
        int weakened = lastEpochNeedingAnchorsIn(next);
        if (weakened > lastEpochNeedingAnchorsIn(roster)) {
            add(
                    lines,
                    "receipts, exports and periods from before epoch " + (weakened + 1) + " that have no later anchor",
                    "valid",
                    "valid, but not conclusive unless more than " + after.maxFaulty()
                            + " of their signers' keys are in use."
                            + " Run `tally anchor` on them before this is enacted");
        }
        int ofPeriods = WordCount.lastEpochWeakened(roster, next);
        if (ofPeriods >= 0) {
            add(
                    lines,
                    "periods that were exported before epoch " + (ofPeriods + 1) + " and never anchored",
                    "valid",
                    "valid, but not conclusive if too few nodes that keep their keys gave their word."
                            + " Run `tally anchor` on them before this is enacted");
        }
        return lines;
    }

    private static int lastEpochNeedingAnchorsIn(Roster roster) {
        return IntStream.range(0, roster.groups().size())
                .map(roster::lastEpochNeedingAnchors)
                .max()
                .orElseThrow();
    }

    private void addDeparture(List<Difference> lines, Catalog catalog) {
        String name = catalog.roster().memberName(change.member());
        add(lines, "the holder of seat " + change.member(), name, NONE);
        add(lines, "the credentials of " + name, "valid", "void");
        int topics = catalog.topicTable().heldBy(name).topics();
        if (topics > 0) {
            add(
                    lines,
                    "the owner of " + topics + (topics == 1 ? " topic" : " topics"),
                    name,
                    NONE + ", until `tally propose owner` names one");
        }
        List<String> keyless = catalog.keys().topicsWithAKeyAt(name);
        if (!keyless.isEmpty()) {
            add(
                    lines,
                    "publishing to the encrypted topics whose key " + name + " holds (" + abridged(keyless) + ")",
                    "open",
                    "closed until their owners run `tally topic readers`, and for good if they are its own");
        }
    }

    private static String abridged(List<String> names) {
        return names.size() <= NAMES_SHOWN
                ? String.join(", ", names)
                : String.join(", ", names.subList(0, NAMES_SHOWN)) + " and " + (names.size() - NAMES_SHOWN) + " more";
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
        change.nodes().forEach(node -> addNode(lines, roster.group(node.group()).node(change.member()), node));
        return lines;
    }

    private void addNode(List<Difference> lines, @Nullable NodeEntry old, SeatChange.Node node) {
        String of = " of " + change.holder().name() + " in group " + node.group();
        BiConsumer<String, Function<NodeEntry, Object>> compare =
                (what, part) -> add(lines, what + of, old == null ? NONE : part.apply(old), part.apply(node.entry()));
        compare.accept("the signing key", entry -> entry.keys().signing());
        compare.accept("the agreement key", entry -> entry.keys().agreement());
        compare.accept("the peer address", NodeEntry::peerAddress);
        compare.accept("the client address", NodeEntry::clientAddress);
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
