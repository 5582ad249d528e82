package org.tallystick.ledger.roster;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.crypto.SignatureCache;
import org.tallystick.ledger.crypto.SignaturePurpose;

/**
 * A group that joins after the founding: its number and its nodes, signed as a whole by every member's authority. So no
 * member can choose another's key, and whoever has the founding roster can check the group's certificates.
 *
 * @param generation the number of the {@link Generation} whose members sign it. The group has no view of an earlier one
 * @param group one node for each of those members, in the order of their seats. {@link #seatedIn} gives them by seat
 * @param signatures in the same order, or empty in a draft
 */
public record Charter(int number, int generation, Group group, List<Signature> signatures) implements Encodable {
    /** In place of the number, which no added group has, where the generation follows. */
    private static final int OF_A_LATER_GENERATION = 0;

    private static final int MAX_NUMBER = 0xffff;

    /** Every file of an added group carries the same signatures. */
    private static final SignatureCache CHECKED = new SignatureCache(1024);

    public Charter {
        signatures = List.copyOf(signatures);
        MalformedException.require(number > 0 && number <= MAX_NUMBER, "a new group's number must be 1 to 65,535");
    }

    /** What each member signs. */
    public byte[] message(Digest exchange) {
        return SignaturePurpose.CHARTER.message(exchange, this::writeTerms);
    }

    /** For the founders. */
    public Charter(int number, Group group, List<Signature> signatures) {
        this(number, 0, group, signatures);
    }

    /** The draft that this roster's present members would sign. */
    public Charter draftFor(Roster roster) {
        return new Charter(number, roster.generation().number(), group, List.of());
    }

    public Charter with(List<Signature> all) {
        return new Charter(number, generation, group, all);
    }

    /** True if that roster has added the group by these terms. */
    public boolean isPartOf(Roster roster) {
        Charter added = number < roster.groups().size() ? roster.charterOf(number) : null;
        return added != null && added.generation == generation && added.group.equals(group);
    }

    /** Its nodes by seat. The members of one of that roster's epochs must have signed it. */
    public Group seatedIn(Roster roster) {
        Generation signers = roster.seatHistory().generations().get(generation);
        return new Group(
                IntStream.range(0, signers.seatCount())
                        .mapToObj(seat -> signers.hasSeat(seat) ? group.node(signers.placeOf(seat)) : NodeEntry.NONE)
                        .toList(),
                signers.mask());
    }

    public boolean isSignedByAllOf(Roster roster) {
        byte[] message = message(roster.exchange());
        List<Member> members = roster.presentMembers();
        return generation == roster.generation().number()
                && hasAllOf(roster.generation())
                && IntStream.range(0, members.size())
                        .allMatch(place ->
                                CHECKED.verifies(members.get(place).authority(), message, signatures.get(place)));
    }

    /** By those of any one epoch. Only the governance log shows in which one the group was added. */
    public boolean wasSignedByAllOf(Roster roster) {
        return signersIn(roster).isPresent();
    }

    /** By seat, the members of the epoch in which it was signed. */
    public Optional<List<Member>> signersIn(Roster roster) {
        SeatHistory history = roster.seatHistory();
        if (generation >= history.generations().size()
                || !hasAllOf(history.generations().get(generation))) {
            return Optional.empty();
        }
        Generation signers = history.generations().get(generation);
        byte[] message = message(roster.exchange());
        return history
                .epochsSignedBy(
                        signers.seats().boxed(),
                        (seat, key) -> CHECKED.verifies(key, message, signatures.get(signers.placeOf(seat))))
                .stream()
                .filter(epoch -> history.generationIn(epoch).equals(signers))
                .mapToObj(history::membersIn)
                .findFirst();
    }

    /** For a group that the roster does not have yet. A retired key may be in any hands, so it must never come back. */
    public boolean reusesAKeyOf(Roster roster) {
        return group.nodes().stream()
                .anyMatch(node -> roster.hasEverListed(node.keys().signing()));
    }

    private boolean hasAllOf(Generation members) {
        return group.size() == members.size() && signatures.size() == members.size();
    }

    public static Charter read(ByteReader in) {
        int generation = 0;
        if (in.peekU16(0) == OF_A_LATER_GENERATION) {
            in.skip(Short.BYTES);
            generation = in.u8();
            MalformedException.require(generation > 0, "a new group's number must be 1 to 65,535");
        }
        return new Charter(
                in.u16(),
                generation,
                new Group(in.list(Group.MAX_SIZE, NodeEntry::read)),
                in.list(Group.MAX_SIZE, Signature::read));
    }

    @Override
    public void write(ByteWriter out) {
        writeTerms(out);
        out.list(signatures);
    }

    private void writeTerms(ByteWriter out) {
        if (generation > 0) {
            out.u16(OF_A_LATER_GENERATION).u8(generation);
        }
        out.u16(number).list(group.nodes());
    }
}
