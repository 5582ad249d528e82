package org.tallystick.ledger.trust;

import static org.tallystick.ledger.proof.InvalidProofException.check;

import java.util.AbstractList;
import java.util.List;
import java.util.Objects;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.governance.Enactment;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.proof.Verifier;
import org.tallystick.ledger.roster.Amendment;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.ledger.roster.Roster;

/**
 * One link of the chain from the founding roster: the batch that began an epoch, certified by the nodes of the epoch before.
 * The batch shows that a quorum of authorities approved the change. The certificate shows that it came first, since every
 * later batch of the governance log is of the new epoch.
 */
public record EpochProof(int epoch, Batch batch, QuorumProof certificate) implements Encodable {
    public static final int MAX_BYTES = 2 * Enactment.MAX_BYTES;

    /** The roster of the next epoch, or the same if it has this one already. */
    public Roster extend(Roster roster) throws InvalidProofException {
        if (epoch <= roster.epoch()) {
            return roster;
        }
        check(epoch == roster.epoch() + 1, "a change of the roster is missing");
        check(certificate.anchor() == null, "a change of the roster needs a certificate of its own");
        new Verifier(roster, RosterProof.CHECKED).verify(new CertifiedRange(List.of(batch), certificate));
        try {
            return Enactment.apply(
                    batch, roster, LeaderSchedule.recoveryOf(certificate.leaf().view()) > 0, this);
        } catch (MalformedException e) {
            throw new InvalidProofException("the roster did not change: " + e.getMessage());
        }
    }

    public static Roster extend(Roster roster, List<EpochProof> chain) throws InvalidProofException {
        Roster latest = roster;
        for (EpochProof link : chain) {
            latest = link.extend(latest);
        }
        return latest;
    }

    /** The links from the founding roster to this one. Not for a roster that was replayed from the governance log. */
    public static List<EpochProof> chainOf(Roster roster) {
        List<Amendment> amendments = roster.seatHistory().amendments();
        // A view, because every receipt has one.
        return amendments.isEmpty()
                ? List.of()
                : new AbstractList<>() {
                    @Override
                    public EpochProof get(int index) {
                        return (EpochProof)
                                Objects.requireNonNull(amendments.get(index).proof());
                    }

                    @Override
                    public int size() {
                        return amendments.size();
                    }
                };
    }

    public static EpochProof read(ByteReader in) {
        return new EpochProof(in.u32(), Batch.read(in), QuorumProof.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.u32(epoch).put(batch).put(certificate);
    }
}
