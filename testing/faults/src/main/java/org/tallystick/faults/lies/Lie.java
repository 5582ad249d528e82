package org.tallystick.faults.lies;

/** Everything that a liar can do. A lie is counted only when it reaches the network. */
public enum Lie {
    /** Two machines run with one member's key. It takes no code here. */
    TWINS,

    TWO_PROPOSALS_FOR_ONE_SLOT,
    /** Shows half the members votes for a rival of each proposal in place of the true votes, and hides its locks from them. */
    VOTES_FOR_A_RIVAL,
    SECOND_STORY_AFTER_A_RESTART,
    PROPOSAL_WITHHELD,
    PROPOSAL_DRAGGED,
    FORGED_SLICE,
    FORGED_SLICE_CALLED_INHERITED,
    REPLAYED_SLICE,
    SKIPPED_SLICE,
    FALSE_DATE,
    FALSE_GOVERNANCE_HEIGHT,
    OLD_GOVERNANCE_HEIGHT,
    /** Adds a slice that its publisher may not publish, and names the oldest governance height that it can. */
    FORBIDDEN_SLICE,
    FALSE_OFFSET,
    PROPOSAL_OUT_OF_TURN,
    CENSORSHIP,

    VOTES_FOR_EVERYTHING,
    VOTE_WITHHELD,
    /** Sends heartbeats, which say that it votes, but no envelope. */
    ENVELOPES_WITHHELD,
    ATTEST_WITHHELD,
    VOTE_REPEATED,
    FORGED_SIGNATURE,

    LOCK_HIDDEN,
    LOCK_INVENTED,
    NEW_VIEW_IGNORES_A_LOCK,
    NEW_VIEW_WITH_TOO_FEW_REPORTS,
    NEW_VIEW_WITHHELD,
    INHERITED_CHAIN_CUT_SHORT,
    INHERITED_CHAIN_REPLACED,
    TWO_STARTS_FOR_ONE_VIEW,
    ASKS_FOR_VIEWS,
    LEADERSHIP_PASSED_AMONG_LIARS,
    FALSE_ECHO,
    FALSE_FITNESS,
    FALSE_ACCUSATION,
    /** Always accuses and misses every other member, and tells each client that stands by that its member is missed. */
    SLANDER,
    SILENCE,
    FALSE_REJOIN,

    EARLY_TRIM,
    CHECKPOINT_FROM_THE_FUTURE,
    CHECKPOINT_FORGETS_PUBLISHERS,
    CHECKPOINT_WITHHELD,
    FALSE_LOG_START,
    FALSELY_TRIMMED,
    FALSELY_EXPIRED,
    CHECKPOINT_REMOVES_OTHER_ROWS,
    FALSE_FINAL_SEQUENCE,

    FALSE_HEIGHTS,
    COUNTER_HIDDEN,
    /** Answers peers and readers as if nothing more had been committed. */
    NEWS_WITHHELD,
    HISTORY_WITHHELD,
    HISTORY_ALTERED,
    OLD_MESSAGE_REPLAYED,
    GARBLED_BYTES,
    /** A well-formed message with one field set to an extreme: to a peer, to a client, or from the liar's app to a node. */
    EXTREME_FIELD,
    EXTREME_ANSWER,
    EXTREME_REQUEST,
    /** Hundreds of slices of the largest size, for one member to hold. */
    FLOOD,
    /** Well-signed demands for new leaders, and questions that cost work to answer. */
    SPAM_OF_DEMANDS,
    SPAM_OF_BAD_SIGNATURES,
    SPAM_OF_FORGED_SLICES,

    DELIVERY_ALTERED,
    DELIVERY_SKIPPED,
    DELIVERY_REPEATED,
    DELIVERY_WITHHELD,
    DELIVERY_CERTIFIED_BY_LIARS,
    FALSE_ACKNOWLEDGEMENT,
    ACKNOWLEDGEMENT_WITHHELD,
    /** Answers a slice falsely, and never passes it on. */
    SLICE_ANSWERED_UNSEEN,
    FALSE_REFUSAL,
    OLD_SEQUENCE_NUMBER,
    /** Made-up heights, which need no proof. */
    FALSE_ANSWER,
    /** Forged proofs, in answer to any query. */
    FORGED_ANSWER,
    FEIGNED_HEALTH,
    FEIGNED_TROUBLE,
    GROWTH_HIDDEN,

    TAGS_STRIPPED,
    BAD_SIGNATURES_RELAYED,
    FALSE_DOUBT,

    HISTORY_BY_RETIRED_KEYS,
    VIEW_BY_RETIRED_KEYS,
    COUNTER_BY_A_RETIRED_KEY,
    /** Its node goes on among the members of before, and tells nobody of the new seat. */
    NEW_SEAT_HIDDEN,
    OLD_QUORUM_FINISHED,
    /** Members that have left join the liars in naming a base that was never prepared, so that it needs no proof. */
    LEAVERS_VOUCH_FOR_A_BASE,
    /** From a thief that connects under a member's key, to a node that does not know it to be retired. */
    SURVEY_BY_A_STOLEN_KEY,

    /** With the signatures of all the authority keys that the liars have, to a peer or to a client. */
    RECOVERY_MADE_UP,
    RECOVERY_DENIED,

    /** Told by a publisher, like those that follow. */
    BAD_TAGS,
    TAGS_FOR_SOME_ON_A_BAD_SIGNATURE,
    GOOD_TAGS_ON_A_BAD_SIGNATURE,
    TWO_SLICES_WITH_ONE_NUMBER
}
