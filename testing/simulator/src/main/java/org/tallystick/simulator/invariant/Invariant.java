package org.tallystick.simulator.invariant;

import java.util.function.Supplier;

/** What must hold in every run. The P numbers are the promises of docs/promises.md. */
public enum Invariant {
    /** A certificate, and so an acknowledgement, has a quorum of commits on disk behind it. */
    P1_CERTIFIED_MEANS_DURABLE,
    /** A receipt names the offset, bytes and chain hash that the log holds. */
    P1_RECEIPT_IS_TRUE,
    /** In the end every honest member holds all that was certified. */
    P1_NOTHING_IS_LOST,
    /** All members certify the same chain, with no gaps in its heights or offsets. */
    P2_ONE_LOG,
    P2_PUBLISHER_ORDER,
    /** A subscriber is given the log's next message, and nothing else. */
    P3_SUBSCRIBER_SEES_THE_LOG,
    P4_EXACTLY_ONCE,
    P5_NO_ACKNOWLEDGEMENT_WITHOUT_QUORUM,
    /** A member that is cut off still serves what it holds, marked as possibly stale. */
    P5_READABLE_WHEN_CUT_OFF,
    /** Every slice in the log was sent by its publisher. */
    P6_NO_FORGERY,
    /** The governance log, and a topic that asks for it, hold no slice with a bad signature. */
    SIGNED_WHERE_PROMISED,
    /** Only a bad signature that an app really sent brings suspicion on its member. */
    NO_APP_IS_FRAMED,
    /** A question that a quorum answers shows all that was acknowledged before it was asked. */
    NO_QUORUM_DENIES_AN_ACKNOWLEDGEMENT,
    /** An honest publisher's message fails only for a true reason. */
    P6_NO_FALSE_FAILURE,
    /** A node answers nothing about the log until it has what its peers had when it started. */
    P7_CATCH_UP_BEFORE_ANSWERING,
    /** A node's amnesia ends only once it is above every view that it voted in before, in every partition. */
    P7_REJOINS_ABOVE_ITS_VOTES,
    /** Once faults stop, every message is acknowledged and delivered, whatever the liars go on doing (P6 and P8). */
    PROGRESS,
    /** Without accidents, no honest node is cut off, and none begins to accuse another, whatever the liars do. */
    LIARS_CANNOT_HARM_A_STANDING,
    /** No member can make an honest node hold more than its share, and an honest one's share is freed in the end. */
    P9_MEMORY_IS_BOUNDED,

    /** Across restarts, an honest member's attestations lie on one chain, and so do its votes in each view until a quorum's proof contradicts them. */
    NO_CONFLICTING_VOTES,
    /** Across restarts, an honest leader proposes one batch for each view and height, so none is taken for an equivocator. */
    NO_RIVAL_PROPOSALS,
    /**
     * Across restarts and lost disks, no two votes of an honest member are a double vote or two proposals, as evidence
     * defines them, and no evidence names it. {@link #NO_CONFLICTING_VOTES} covers forks.
     */
    NO_MEMBER_IS_FRAMED,
    NO_STATEMENT_BEFORE_ITS_SYNC,
    NO_VOTE_BELOW_A_REPORTED_VIEW,
    COMMIT_FOLLOWS_A_QUORUM_OF_PREPARES,
    ATTEST_FOLLOWS_A_QUORUM_OF_COMMITS,
    /** A report shows a lock at least as high as its signer's commits. */
    REPORT_SHOWS_THE_LOCK,
    /** What may have been committed is covered by every vote in a later view. */
    LOCKS_SURVIVE_VIEW_CHANGES,
    /** An honest member never lets go of an uncertified batch that leads to its lock or to its last commit. */
    LOCKED_BATCHES_ARE_KEPT,
    /** An undamaged disk gives back all that was synced, and each publisher's sequence number. */
    RECOVERY_KEEPS_WHAT_WAS_SYNCED,
    /** A batch's date is one that an honest clock agreed to, and its governance height exists. */
    NO_FALSE_DATE,
    /** Each slice's publisher had the right, at the governance height that its batch names. */
    ONLY_ALLOWED_PUBLISHERS,
    /** Once enough honest members have long known that a right is gone, no new batch makes use of it. */
    LOST_RIGHTS_STAY_LOST,
    /** An honest node tells a guest nothing of the governance log, or of a topic in which it never had a right, and shows it no batch from after its right to read. */
    GUESTS_SEE_ONLY_THEIR_OWN,
    /** A checkpoint's roots are those of the log that it describes. */
    CHECKPOINTS_ARE_TRUE,
    /** No checkpoint trims a record that its topic's retention still covers, and nobody skips one that is not trimmed. */
    NOTHING_IS_DROPPED_EARLY,
    /** Once faults stop, what has expired is trimmed, and its disk space is freed. */
    EXPIRED_DATA_GOES,
    /** Once faults stop, the scrub finds rotten history, and peers supply a good copy. */
    ROT_IS_REPAIRED,
    /** Every roster that anybody acts on is proven from the one before, there is one for each epoch, and batches name theirs. */
    ONE_CHAIN_OF_ROSTERS,
    /** No honest member takes a retired key's word for a batch of a later epoch, or for a view in a partition that has the checkpoint of a later epoch. */
    RETIRED_KEYS_DECIDE_NOTHING,
    /** A node votes only in views of the number of members that it has started with. */
    VOTES_STAY_IN_THEIR_GENERATION,
    /** A node counts no survey from a key that it knows to be retired, although it did not know that when the survey came. */
    WORDS_GO_WITH_THEIR_KEY,
    /** No honest node follows a recovery that liars and thieves have made up. */
    RECOVERIES_ARE_SIGNED,
    /** Members that follow the recovery guide get a plan, can enact it, and are excused by it. */
    HONEST_MEMBERS_CAN_RECOVER,
    /** A node that knows a recovery takes no batch that it gave up, and a subscriber is not led from one branch to the other. */
    LOST_BATCHES_STAY_LOST,
    /** An honest app's message in an encrypted topic is sealed, and every reader opens it as what was sent. */
    SECRETS_ARE_SEALED,
    /** No message that is sent two minutes after a change of its topic's readers is sealed under an earlier key. */
    A_REMOVAL_HOLDS,
    /** Whatever others say, an honest member asks for views at a bounded rate. */
    NO_STORM_OF_ASKS,
    /** Nothing that an honest member or client sends is refused as too large, malformed or false, and no client calls one a liar. */
    HONEST_MEMBERS_ARE_BELIEVED,
    /** A subscriber is told of no gap that an honest mirror of its own could fill, and never calls that mirror false. */
    MIRRORS_COST_ONLY_TIME,
    /** No input stops an honest node or client, or makes it spin. */
    NO_CRASH;

    public void require(boolean holds, Supplier<String> details) {
        if (!holds) {
            throw new InvariantViolation(this, details.get(), null);
        }
    }
}
