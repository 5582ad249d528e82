package org.tallystick.client.model;

/** What went wrong, for a program to act on. The exception's text says it for a person. */
public enum Failure {
    /** A quorum of members shows no such topic, or the topic has no such partition. */
    NO_SUCH_TOPIC,
    /** The name is another member's or has been retired, the app may not create topics, or a limit is in the way. */
    TOPIC_NOT_CREATED,
    /** The topic has more partitions already, it takes a quorum to add any, or a limit is in the way. */
    TOPIC_NOT_GROWN,
    /** A topic of that name exists, but it is another member's, or its terms are not those asked for. */
    TOPIC_DIFFERS,
    /** A proposal or a vote would have no effect, or has had none. */
    NO_EFFECT,
    /**
     * The decision is made and stands, but some group has not shown that it has it, and may still go by the old rights and keys. It
     * applies there as soon as that group hears of it.
     */
    NOT_IN_FORCE,
    /**
     * The governance log shows that the app may not publish to the topic or read it, or that it has been deleted. Messages
     * that were under way when the right was taken may still be logged.
     */
    FORBIDDEN,
    /** The credential has been revoked, or a change of the roster has voided it. Proven. Messages under way may be logged. */
    REVOKED,
    /** The charter is not for the next group, or repeats a key. */
    GROUP_NOT_ADDED,
    /** Too few members answered in time. */
    UNAVAILABLE,
    /** The message was not published. */
    TOO_LARGE,
    /** The publisher's buffer stayed full. The message was not published and took no sequence number. */
    BUFFER_FULL,
    /** The delivery timeout passed before the message was sent. It is not published and never will be. */
    TIMED_OUT,
    /** The message was sent but not acknowledged in time, or refused without proof. It may be in the log, or may get there later, at most once. */
    OUTCOME_UNKNOWN,
    /** The log holds other bytes under that sequence number. The exception carries the proof. */
    SEQUENCE_CONFLICT,
    /**
     * A quorum shows that the sequence numbers before this one are not in the log, so the message was not sent. If the members refuse
     * one that has been sent, the failure is {@link #OUTCOME_UNKNOWN}, and {@link ClientException#isDueTo} tells why.
     */
    SEQUENCE_GAP,
    /** The log holds a message under that sequence number, but it has expired, and with it the receipt. Proven. */
    RECEIPT_EXPIRED,
    /**
     * The app or its member has used up a budget, so nothing was sent. If it is the members who refuse what has been sent, one of them
     * could keep it until there is room. That failure is {@link #OUTCOME_UNKNOWN}, and {@link ClientException#isDueTo} tells why.
     */
    OVER_QUOTA,
    /** The publisher's fixed ID has expired. The message is not in the log and never will be. Proven. */
    ID_EXPIRED,
    /** Sequence numbers belong to one ID, and this publisher renews its own. The message was not published. */
    NO_FIXED_ID,
    /**
     * The log holds another process's session of this publisher ID, which outranks this one's. Sessions rank by the members' clocks, so
     * that does not prove that the other started later, or still runs. The message is not in the log. Only a recovery that loses that takeover can still log
     * it, once. Another process may have logged a message whose number the application has chosen. So that fails with
     * {@link #OUTCOME_UNKNOWN}, and {@link ClientException#isDueTo} tells why.
     */
    FENCED,
    /** The credential is not valid in this exchange. */
    NOT_AUTHENTIC,
    /** The only member that the client may use served data that fails verification. None of it was delivered. */
    BAD_DATA,
    /** The certified log does not hold the chain hash that a saved position pins, and a quorum knows of no recovery that has brought it back. */
    DIVERGED,
    /**
     * A member's log contradicts a position, and too few members have answered to settle it. A subscriber delivers nothing of that
     * partition meanwhile. It goes on by itself if the position turns out to be kept, and otherwise stops with another failure.
     */
    UNCONFIRMED,
    /** What could show whether the messages before a position are the log's is gone for good. Reading of that partition has stopped. */
    UNVERIFIABLE,
    /** Messages expired before they were read. The exception carries the {@link Gap}, and reading goes on after it. */
    GAP,
    /** The topic is encrypted, and a key that this takes is missing or not to be trusted. Nothing was published or changed. */
    NO_KEY,
    /** One message of an encrypted topic cannot be opened. The exception {@linkplain ClientException#unreadable carries it}, and reading goes on after it. */
    UNREADABLE,
    /** The batch that a position pins has expired, so nothing can be proved about it. Or a reader's saved positions have. */
    POSITION_EXPIRED,
    /** The partition's latest checkpoint is older than the position. */
    NO_CHECKPOINT_YET,
    /** The client, publisher or subscriber was closed first. Nothing was published. */
    CLOSED
}
