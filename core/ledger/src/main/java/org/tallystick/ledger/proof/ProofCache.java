package org.tallystick.ledger.proof;

import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.crypto.SignatureCache;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.roster.Roster;

/**
 * What a {@link Verifier} has found valid: signatures, and whole votes on recent bundles. It holds the very bytes that
 * passed, so it changes how long a check takes and never its outcome. Any number of threads and verifiers may share one.
 */
public final class ProofCache {
    /** A bundle's batches all arrive within moments, and what is kept for longer only burdens the collector. */
    private static final int MAX_BUNDLES = 1024;

    private static final int FEW_BUNDLES = 16;
    private static final int SIGNATURES_PER_BUNDLE = 64;

    /** All on which it depends whether a vote is valid. */
    record Subject(Roster roster, int group, Group nodes, Phase phase, BundleId bundle) {
        @SuppressWarnings("ReferenceEquality")
        boolean is(Roster otherRoster, int otherGroup, Group otherNodes, Phase otherPhase, BundleId otherBundle) {
            return bundle.equals(otherBundle)
                    && phase == otherPhase
                    && group == otherGroup
                    && (nodes == otherNodes || nodes.equals(otherNodes))
                    && (roster == otherRoster || isSameEpoch(roster, otherRoster));
        }
    }

    /** By signer, a vote that is known to be valid. */
    static final class Checked {
        final Subject subject;
        private final AtomicReferenceArray<byte @Nullable []> votes;

        private Checked(Subject subject) {
            this.subject = subject;
            this.votes = new AtomicReferenceArray<>(subject.roster.members().size());
        }

        boolean holdsAll(Votes offered) {
            for (int vote = 0; vote < offered.size(); vote++) {
                if (!holds(offered, vote)) {
                    return false;
                }
            }
            return true;
        }

        boolean holds(Votes offered, int vote) {
            byte[] valid = votes.get(offered.signer(vote));
            return valid != null && offered.matches(vote, valid);
        }

        void add(Votes valid, int vote) {
            votes.lazySet(valid.signer(vote), valid.bytesOf(vote));
        }
    }

    private final SignatureCache signatures;

    /** Shared without locks: an entry's fields are final, and a lost one only costs a second check. */
    private final @Nullable Checked[] bundles;

    public ProofCache(int signatures) {
        this(new SignatureCache(signatures), signatures / SIGNATURES_PER_BUNDLE);
    }

    /** Shares signatures only. */
    public ProofCache(SignatureCache signatures) {
        this(signatures, FEW_BUNDLES);
    }

    private ProofCache(SignatureCache signatures, int bundles) {
        this.signatures = signatures;
        this.bundles = new Checked[Integer.highestOneBit(Math.max(1, Math.min(bundles, MAX_BUNDLES)))];
    }

    public SignatureCache signatures() {
        return signatures;
    }

    Checked votesOn(Roster roster, int group, Group nodes, Phase phase, BundleId bundle) {
        int slot = ((int) bundle.root().a() + phase.ordinal()) & (bundles.length - 1);
        Checked known = bundles[slot];
        if (known == null || !known.subject.is(roster, group, nodes, phase, bundle)) {
            known = new Checked(new Subject(roster, group, nodes, phase, bundle));
            bundles[slot] = known;
        }
        return known;
    }

    /** Clients learn of added groups at different times, and can still share what they have checked. */
    private static boolean isSameEpoch(Roster one, Roster other) {
        return one.exchange().equals(other.exchange())
                && one.epoch() == other.epoch()
                && (one.epoch() == 0 || one.seatHistory().equals(other.seatHistory()));
    }
}
