package org.tallystick.simulator.invariant;

import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.SignatureCache;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.ProofCache;
import org.tallystick.ledger.proof.Verifier;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.trust.EpochProof;
import org.tallystick.simulator.world.Keyring;

/** Checks the rosters that nodes act on, and the keys behind what they certify. */
public final class RosterAudit {
    private final Keyring keyring;
    private final ProofCache proofs;
    private final Set<Encodable> checked = Collections.newSetFromMap(new IdentityHashMap<>());
    private final List<Roster> byEpoch = new ArrayList<>();

    public RosterAudit(Keyring keyring, SignatureCache signatures) {
        this.keyring = keyring;
        this.proofs = new ProofCache(signatures);
        byEpoch.add(keyring.latest());
    }

    /** The roster of an earlier epoch, with every group. */
    public Roster in(int epoch) {
        return byEpoch.get(epoch);
    }

    public void onLearned(Object who, Roster roster) {
        for (EpochProof link : EpochProof.chainOf(roster)) {
            if (checked.add(link)) {
                Roster next = extend(who, link);
                if (link.epoch() == byEpoch.size()) {
                    byEpoch.add(next);
                }
                Invariant.ONE_CHAIN_OF_ROSTERS.require(
                        next.seatHistory().equals(in(link.epoch()).seatHistory()),
                        () -> who + " has another epoch " + link.epoch());
            }
        }
        keyring.onLearned(roster);
    }

    private Roster extend(Object who, EpochProof link) {
        try {
            return ByteReader.decode(link.encode(), EpochProof::read).extend(in(link.epoch() - 1));
        } catch (InvalidProofException e) {
            throw new InvariantViolation(
                    Invariant.ONE_CHAIN_OF_ROSTERS, who + " has no proof of epoch " + link.epoch(), e);
        }
    }

    public void onCertified(Object who, CertifiedRange range) {
        Roster roster = keyring.latest();
        if (roster.epoch() == 0) {
            return;
        }
        for (Batch batch : range.batches()) {
            BatchHeader header = batch.header();
            boolean isGovernance = header.partition() == Catalog.GOVERNANCE_PARTITION;
            Invariant.ONE_CHAIN_OF_ROSTERS.require(
                    header.epoch()
                            == roster.seatHistory()
                                    .epochAt(isGovernance ? header.height() - 1 : header.governanceHeight()),
                    () -> who + " certified " + header);
            Invariant.RETIRED_KEYS_DECIDE_NOTHING.require(
                    batch.isCheckpoint()
                            || batch.slices().stream()
                                    .allMatch(slice -> in(header.epoch()).hasSeat(slice.member())),
                    () -> who + " certified a slice of a member that had left, in " + header);
        }
        BatchHeader last = range.last().header();
        try {
            Invariant.RETIRED_KEYS_DECIDE_NOTHING.require(
                    new Verifier(roster, proofs).verifyQuorum(last.group(), range.certificate(), last.epoch())
                            >= last.epoch(),
                    () -> who + " took a retired key's word for " + last);
        } catch (InvalidProofException e) {
            throw new InvariantViolation(
                    Invariant.RETIRED_KEYS_DECIDE_NOTHING, who + " has no certificate for " + last, e);
        }
    }
}
