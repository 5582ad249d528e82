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
 * @param signatures by member, or empty in a draft
 */
public record Charter(int number, Group group, List<Signature> signatures) implements Encodable {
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

    public boolean isSignedByAllOf(Roster roster) {
        byte[] message = message(roster.exchange());
        List<Member> members = roster.members();
        return hasAllOf(members)
                && IntStream.range(0, members.size())
                        .allMatch(member ->
                                CHECKED.verifies(members.get(member).authority(), message, signatures.get(member)));
    }

    /** By those of any one epoch. Only the governance log shows in which one the group was added. */
    public boolean wasSignedByAllOf(Roster roster) {
        return signersIn(roster).isPresent();
    }

    /** The members of the epoch in which it was signed, whose nodes it lists. */
    public Optional<List<Member>> signersIn(Roster roster) {
        if (signatures.size() != group.size()) {
            return Optional.empty();
        }
        byte[] message = message(roster.exchange());
        return roster
                .seatHistory()
                .epochsSignedBy(
                        IntStream.range(0, group.size()).boxed(),
                        (member, key) -> CHECKED.verifies(key, message, signatures.get(member)))
                .stream()
                .filter(epoch -> roster.seatHistory().generationIn(epoch).size() == group.size())
                .mapToObj(roster.seatHistory()::membersIn)
                .findFirst();
    }

    /** For a group that the roster does not have yet. A retired key may be in any hands, so it must never come back. */
    public boolean reusesAKeyOf(Roster roster) {
        return group.nodes().stream()
                .anyMatch(node -> roster.hasEverListed(node.keys().signing()));
    }

    private boolean hasAllOf(List<Member> members) {
        return group.size() == members.size() && signatures.size() == members.size();
    }

    public static Charter read(ByteReader in) {
        return new Charter(
                in.u16(),
                new Group(in.list(Group.MAX_SIZE, NodeEntry::read)),
                in.list(Group.MAX_SIZE, Signature::read));
    }

    @Override
    public void write(ByteWriter out) {
        writeTerms(out);
        out.list(signatures);
    }

    private void writeTerms(ByteWriter out) {
        out.u16(number).list(group.nodes());
    }
}
