package org.tallystick.ledger.trust;

import static org.tallystick.ledger.proof.InvalidProofException.check;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.SignatureCache;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.Verifier;
import org.tallystick.ledger.roster.Charter;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.SeatChange;

/**
 * What a file must bring along for a holder of the founding roster to know the keys in it.
 *
 * @param changes all of them, or the latest ones. A verifier's roster must have those before the first
 * @param charter that of the file's group, unless it is a founding one
 */
public record RosterProof(
        List<EpochProof> changes, @Nullable Charter charter) implements Encodable {
    /** Files that are checked one after another share most of their signatures. It changes no verdict. */
    public static final SignatureCache CHECKED = new SignatureCache(1 << 14);

    /** So that a copy of the roster is still good after each of seven members has changed its keys once. */
    private static final int RECENT_CHANGES = 8;

    private static final int RECENT_BYTES = 16 * Limits.KIB;

    public static RosterProof of(Roster roster, int group) {
        return new RosterProof(EpochProof.chainOf(roster), roster.charterOf(group));
    }

    /** The same with only the latest changes, so that its size does not grow with their number. The last stays, and names the epoch. */
    public RosterProof recent() {
        int first = Math.max(0, changes.size() - RECENT_CHANGES);
        while (first < changes.size() - 1 && bytesFrom(first) > RECENT_BYTES) {
            first++;
        }
        return first == 0 ? this : new RosterProof(changes.subList(first, changes.size()), charter);
    }

    private long bytesFrom(int first) {
        return changes.subList(first, changes.size()).stream()
                .mapToLong(change -> change.batch().sizeBytes())
                .sum();
    }

    public Verifier verifierFor(Roster known, int group) throws InvalidProofException {
        if (!changes.isEmpty() && changes.get(0).epoch() - 1 > known.epoch()) {
            throw InvalidProofException.needsRoster(changes.get(0).epoch() - 1, known.epoch());
        }
        var verifier = new Verifier(EpochProof.extend(known, changes), CHECKED);
        check(charter == null || charter.number() == group, "the charter is for another group");
        return charter == null ? verifier : verifier.with(charter);
    }

    public static RosterProof read(ByteReader in) {
        return new RosterProof(in.list(SeatChange.MAX_EPOCH, EpochProof::read), in.optional(Charter::read));
    }

    @Override
    public void write(ByteWriter out) {
        out.list(changes).optional(charter);
    }
}
