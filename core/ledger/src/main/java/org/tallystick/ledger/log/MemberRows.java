package org.tallystick.ledger.log;

import java.util.List;
import java.util.Optional;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.Accumulator;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.Sha256;
import org.tallystick.ledger.roster.Group;

/**
 * Opens the root of a {@link SequenceTable} for one member. It has all of that member's rows, so it also shows which IDs have
 * none.
 *
 * @param hashes of each member's rows, up to the last member that has any
 */
public record MemberRows(List<Digest> hashes, List<SequenceEntry> entries) implements Encodable {
    static Digest rootOf(List<Digest> hashes) {
        return hashes.isEmpty()
                ? Accumulator.EMPTY_ROOT
                : Sha256.hash(Sha256.Domain.SEQUENCE_TABLE, out -> hashes.forEach(out::put));
    }

    /** Whether these are all the rows of that member in the snapshot. */
    public boolean areAllOf(int member, Snapshot snapshot) {
        Digest hash = entries.isEmpty()
                ? Accumulator.EMPTY_ROOT
                : Sha256.hash(Sha256.Domain.SEQUENCE_ROWS, out -> entries.forEach(out::put));
        return rootOf(hashes).equals(snapshot.sequencesRoot())
                && hash.equals(member < hashes.size() ? hashes.get(member) : Accumulator.EMPTY_ROOT);
    }

    public Optional<SequenceEntry> entryOf(PublisherId publisher) {
        return entries.stream().filter(entry -> entry.isOf(publisher)).findFirst();
    }

    /** True if the ID has no row because a renewal has taken that over. */
    public boolean showRenewalOf(PublisherId publisher) {
        return entries.stream().anyMatch(entry -> entry.key().renews(publisher.rowKey()));
    }

    public static MemberRows read(ByteReader in) {
        return new MemberRows(
                in.list(Group.MAX_SIZE, Digest::read), in.list(Limits.MAX_ROWS_PER_MEMBER, SequenceEntry::read));
    }

    @Override
    public void write(ByteWriter out) {
        out.list(hashes).list(entries);
    }
}
