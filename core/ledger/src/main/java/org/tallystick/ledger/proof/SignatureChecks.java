package org.tallystick.ledger.proof;

import static org.tallystick.ledger.proof.InvalidProofException.check;

import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.MerklePath;
import org.tallystick.ledger.crypto.MerkleTree;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.roster.Charter;
import org.tallystick.ledger.roster.Generation;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.roster.KeyPeriod;
import org.tallystick.ledger.roster.Roster;

/** The {@link Verifier}'s checks of nodes' signatures, under whichever of its keys each node has used. */
final class SignatureChecks {
    /**
     * What is known of the keys behind a quorum's votes.
     *
     * @param retired how many of them the roster no longer lists
     * @param through the last epoch in which none was retired, and their quorum still was one
     */
    record Age(int retired, int through) {}

    private final Roster roster;
    private final ProofCache cache;
    private final @Nullable Charter charter;
    private final @Nullable Group chartered;
    private final Age fresh;

    /** @param charter that of a group which the roster may lack */
    SignatureChecks(Roster roster, ProofCache cache, @Nullable Charter charter) {
        this.roster = roster;
        this.cache = cache;
        this.charter = charter;
        chartered = charter == null ? null : charter.seatedIn(roster);
        fresh = new Age(0, roster.epoch());
    }

    Group firstGroup(int number) throws InvalidProofException {
        if (charter != null && charter.number() == number) {
            return Objects.requireNonNull(chartered);
        }
        check(number < roster.groups().size(), "the roster has no such group");
        return roster.firstGroup(number);
    }

    /** The members who vote in that view of the group. */
    Generation generationOf(int group, long view) throws InvalidProofException {
        Generation generation = roster.seatHistory().generationOfView(view);
        if (generation == null) {
            throw new InvalidProofException("the view is of a later generation than the roster");
        }
        // Nothing marks an added group's first keys as later than the quorums before its charter.
        check(generation.number() >= firstGenerationOf(group), "the view is older than the group's charter");
        return generation;
    }

    private int firstGenerationOf(int group) throws InvalidProofException {
        if (charter != null && charter.number() == group) {
            return charter.generation();
        }
        check(group < roster.groups().size(), "the roster has no such group");
        Charter added = roster.charterOf(group);
        return added == null ? 0 : added.generation();
    }

    /** Checks all but the signatures, and returns the bundle that they must be for. */
    private static BundleId checkVoters(Generation generation, QuorumProof proof) throws InvalidProofException {
        check(proof.votes().size() >= generation.quorum(), "too few members voted");
        MerklePath path = proof.path();
        check(path.size() <= Limits.MAX_BUNDLE_LEAVES, "the bundle is too large");
        var bundle = new BundleId(path.rootFrom(proof.leaf().hashAt(path.index())), path.size());
        Votes votes = proof.votes();
        long signers = 0;
        for (int i = 0; i < votes.size(); i++) {
            int signer = votes.signer(i);
            check(generation.hasSeat(signer), "the signer is not a member");
            check((signers & 1L << signer) == 0, "a member is counted twice");
            signers |= 1L << signer;
            check(votes.supports(i, path.index()), "a vote leaves this batch out");
        }
        return bundle;
    }

    /** @param likelyEpoch whose keys to try first */
    Age verifyQuorum(int group, QuorumProof proof, int likelyEpoch) throws InvalidProofException {
        Generation generation = generationOf(group, proof.leaf().view());
        Age age = verifyKeys(group, proof, checkVoters(generation, proof), likelyEpoch);
        int lastEpoch = roster.seatHistory().lastEpochOf(generation);
        return age.through <= lastEpoch ? age : new Age(age.retired, lastEpoch);
    }

    private Age verifyKeys(int group, QuorumProof proof, BundleId bundle, int likelyEpoch)
            throws InvalidProofException {
        Votes votes = proof.votes();
        Group nodes = firstGroup(group);
        ProofCache.Subject known = votes.validFor;
        if (known != null && known.is(roster, group, nodes, proof.phase(), bundle)) {
            return fresh;
        }
        ProofCache.Checked checked = cache.votesOn(roster, group, nodes, proof.phase(), bundle);
        Age age = checked.holdsAll(votes) ? fresh : verifyVotes(group, proof, bundle, checked, likelyEpoch);
        if (age.retired == 0) {
            votes.validFor = checked.subject;
        }
        return age;
    }

    /** Threads that meet the same new votes start at different ones, and so share the work. */
    private Age verifyVotes(int group, QuorumProof proof, BundleId bundle, ProofCache.Checked checked, int likelyEpoch)
            throws InvalidProofException {
        Votes votes = proof.votes();
        Age age = fresh;
        int first = Math.floorMod(Thread.currentThread().hashCode(), votes.size());
        for (int step = 0; step < votes.size(); step++) {
            int i = (first + step) % votes.size();
            if (!checked.holds(votes, i)) {
                KeyPeriod key = verifyVote(group, proof.phase(), bundle, votes.get(i), likelyEpoch);
                if (key.isCurrent()) {
                    checked.add(votes, i);
                } else {
                    age = new Age(age.retired + 1, Math.min(age.through, key.through()));
                }
            }
        }
        return age;
    }

    KeyPeriod verifyVote(int group, Phase phase, BundleId bundle, SignedVote vote, int likelyEpoch)
            throws InvalidProofException {
        return verifyStatement(group, phase.statement(bundle, vote.leaves()), vote.statementProof(), likelyEpoch);
    }

    KeyPeriod verifyStatement(int group, Encodable statement, StatementProof statementProof, int likelyEpoch)
            throws InvalidProofException {
        MerklePath path = statementProof.path();
        Digest root = path.rootFrom(MerkleTree.leafHash(statement));
        return verifyEnvelope(
                group, statementProof.signer(), path.size(), root, statementProof.signature(), likelyEpoch);
    }

    KeyPeriod verifyEnvelope(int group, int signer, int size, Digest root, Signature signature, int likelyEpoch)
            throws InvalidProofException {
        return keyBehind(
                group,
                signer,
                signature,
                likelyEpoch,
                keyEpoch -> StatementProof.message(roster.exchange(), keyEpoch, group, signer, size, root));
    }

    KeyPeriod keyBehind(int group, int signer, Signature signature, int likelyEpoch, IntFunction<byte[]> message)
            throws InvalidProofException {
        check(signer < roster.members().size(), "the signer is not a member");
        List<KeyPeriod> keys = roster.seatHistory().keyPeriods(group, signer, firstGroup(group));
        int likely = 0;
        while (likely < keys.size() - 1 && keys.get(likely).from() > likelyEpoch) {
            likely++;
        }
        for (int step = 0; step < keys.size(); step++) {
            KeyPeriod key = keys.get(Math.floorMod(likely - step, keys.size()));
            if (cache.signatures().verifies(key.key(), message.apply(key.from()), signature)) {
                return key;
            }
        }
        throw new InvalidProofException("a member's signature is wrong");
    }
}
