package org.tallystick.ledger.trust;

import static org.tallystick.ledger.proof.InvalidProofException.check;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.governance.Placement;
import org.tallystick.ledger.governance.PlacementProof;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.Verifier;
import org.tallystick.ledger.roster.Roster;

/** What a receipt or an export begins with: the proof of its topic and its group, and of the keys that it rests on. */
public record Provenance(RosterProof rosterProof, PlacementProof proof) implements Encodable {
    /** For a file about that partition, which the proof must cover. */
    public static Provenance of(Roster roster, PlacementProof proof, int partition) {
        return new Provenance(RosterProof.of(roster, proof.placement().groupOf(partition)), proof);
    }

    public Placement placement() {
        return proof.placement();
    }

    /**
     * Checks that the governance log has put the batch's partition in this topic and in the batch's group (P10).
     * Without that, a quorum of any one group's node keys could certify messages for every partition of the exchange.
     * The placement may rest on retired keys: see {@link #isConclusive}.
     *
     * @return a verifier that knows the keys of that group
     */
    public Verifier verify(Roster known, BatchHeader batch) throws InvalidProofException {
        Verifier verifier = rosterProof.verifierFor(known, batch.group());
        try {
            proof.verify(verifier.trustingRetiredKeys());
        } catch (InvalidProofException e) {
            throw new InvalidProofException("the topic is not proven: " + e.getMessage());
        }
        check(placement().covers(batch.partition()), "the partition is not in the topic");
        check(placement().groupOf(batch.partition()) == batch.group(), "another group hosts the partition");
        return verifier;
    }

    /** False if so many of the keys behind the placement are retired that their thieves could have made it. */
    public boolean isConclusive(Verifier verifier) {
        try {
            proof.verify(verifier);
            return true;
        } catch (InvalidProofException outdated) {
            return false;
        }
    }

    public static Provenance read(ByteReader in) {
        return new Provenance(RosterProof.read(in), PlacementProof.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.put(rosterProof).put(proof);
    }
}
