package org.tallystick.ledger.trust;

import static org.tallystick.ledger.proof.InvalidProofException.check;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.SignatureCache;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.Verifier;
import org.tallystick.ledger.roster.Charter;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.SeatChange;

/**
 * What a file must bring along for a holder of the founding roster to know the keys in it.
 *
 * @param charter that of the file's group, unless it is a founding one
 */
public record RosterProof(
        List<EpochProof> changes, @Nullable Charter charter) implements Encodable {
    private static final int REMEMBERED_SIGNATURES = 256;

    public static RosterProof of(Roster roster, int group) {
        return new RosterProof(EpochProof.chainOf(roster), roster.charterOf(group));
    }

    public Verifier verifierFor(Roster known, int group) throws InvalidProofException {
        var verifier = new Verifier(EpochProof.extend(known, changes), new SignatureCache(REMEMBERED_SIGNATURES));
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
