package org.tallystick.consensus.inspect;

import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.GovernanceShares;
import org.tallystick.ledger.log.Submission;

/**
 * A slice that this node knows to come from its publisher. Only the {@link Inspector} makes one. It belongs to one thread
 * at a time.
 */
public final class AuthenticSlice implements SliceVerdict {
    private final SliceAuthenticator checker;
    private final Submission submission;
    private final int epoch;
    private final boolean isTagged;
    private final long governanceCostBytes;
    private boolean isSigned;

    AuthenticSlice(SliceAuthenticator checker, Submission submission, int epoch, boolean isTagged, boolean isSigned) {
        this.epoch = epoch;
        this.isTagged = isTagged;
        this.checker = checker;
        this.submission = submission;
        this.isSigned = isSigned;
        governanceCostBytes = submission.slice().partition() == Catalog.GOVERNANCE_PARTITION
                ? GovernanceShares.costOf(submission.slice())
                : 0;
    }

    /** What it counts for in the governance log. That takes a walk through its records, which the replica's thread must not repeat. */
    public long governanceCostBytes() {
        return governanceCostBytes;
    }

    public Submission submission() {
        return submission;
    }

    /** For a relayed slice: whether this node's tag vouches for it, so that the others' tags may do so too. */
    public boolean isTagged() {
        return isTagged;
    }

    /** True if the signature was checked, so that every honest member will accept it. A tag convinces this node alone. */
    public boolean isSigned() {
        return isSigned;
    }

    /** True if only its tag vouches for it, and an app of its member has since been caught abusing tags. */
    public boolean restsOnSuspectTag() {
        return !isSigned && checker.suspects(submission.slice().member());
    }

    /** True if the roster has voided its credential since it was checked. */
    public boolean isVoidIn(int presentEpoch) {
        return epoch < presentEpoch && checker.isVoid(submission);
    }

    /** True if the key that issued its credential came in after that epoch, so that no batch of that epoch may hold it. */
    public boolean isIssuedAfter(int batchEpoch) {
        return epoch > batchEpoch && checker.isIssuedAfter(batchEpoch, submission);
    }

    /** Checks the signature now if need be, unless its member's apps have had their few checks for the moment. */
    public boolean provesSigned() {
        isSigned = isSigned || checker.tryCheckSignature(submission);
        return isSigned;
    }

    /** Takes over what was found out about another copy. Returns false if that is not the same slice. */
    public boolean learnFrom(AuthenticSlice copy) {
        boolean isSame = submission.slice().isSameAs(copy.submission.slice());
        isSigned |= isSame && copy.isSigned;
        return isSame;
    }
}
