package org.tallystick.ledger.evidence;

import static org.tallystick.ledger.codec.MalformedException.require;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Collectors;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.MerkleTree;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.trust.RosterProof;

/** Evidence that has been verified, and whom it names. */
public record ProvenOffence(Evidence evidence, Offence offence, List<Culprit> culprits) {
    public static final String FIRST_LINE = "tallystick-evidence-1\n";
    public static final String FILE_SUFFIX = ".evidence";

    /**
     * @param keyEpoch that in which the key that signed came in
     * @param isKeyRetired if so, anybody who has obtained the key since could have made the evidence
     */
    public record Culprit(int member, String name, int keyEpoch, boolean isKeyRetired) {}

    public ProvenOffence {
        culprits = List.copyOf(culprits);
    }

    public int partition() {
        return evidence.first().leaf().partition();
    }

    public long height() {
        return evidence.first().leaf().height();
    }

    public boolean isConclusive() {
        return culprits.stream().noneMatch(Culprit::isKeyRetired);
    }

    public String names() {
        return culprits.stream().map(Culprit::name).collect(Collectors.joining(", "));
    }

    /** One sentence, without its full stop. */
    public String charge() {
        return names() + " " + offence.deed() + ", at height " + height() + " of partition ID " + partition();
    }

    /** Other evidence gets another name. */
    public String fileName() {
        String hash = MerkleTree.leafHash(evidence).toString();
        return offence.label() + "-" + partition() + "-" + height() + "-" + hash.substring(0, 12) + FILE_SUFFIX;
    }

    /** With all that a holder of the founding roster needs to check it. */
    public byte[] toFile(Roster roster) {
        return new ByteWriter()
                .raw(FIRST_LINE.getBytes(StandardCharsets.US_ASCII))
                .put(RosterProof.of(roster, evidence.group()))
                .put(evidence)
                .toArray();
    }

    /** Reads and verifies a file. Every kind of damage is an exception that says what is wrong. */
    public static ProvenOffence fromFile(byte[] file, Roster roster) throws InvalidProofException {
        try {
            var in = new ByteReader(file);
            require(in.skipIfNext(FIRST_LINE.getBytes(StandardCharsets.US_ASCII)), "its first line is wrong");
            RosterProof rosterProof = RosterProof.read(in);
            Evidence evidence = Evidence.read(in);
            require(in.remaining() == 0, "bytes left over after the end");
            return evidence.verify(rosterProof.verifierFor(roster, evidence.group()));
        } catch (MalformedException e) {
            throw InvalidProofException.unreadable(" or is not evidence", e);
        }
    }
}
