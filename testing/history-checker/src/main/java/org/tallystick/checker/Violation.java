package org.tallystick.checker;

/** Every way in which a history can break a promise. */
public enum Violation {
    /** The log holds another message, or none, at an acknowledged offset; or an honest member's read-back lacks it. */
    ACKNOWLEDGED_LOST("P1"),
    /** A receipt does not prove what was acknowledged. */
    BAD_RECEIPT("P1"),
    /** Two readers hold different messages at one offset. */
    DIFFERENT_BYTES("P2"),
    /** Two clients hold different chain hashes at one offset. */
    DIFFERENT_CHAIN_HASH("P2"),
    /** An honest member's read-back disagrees with the log, or lacks a message that a subscriber accepted. */
    READ_BACK_DIFFERS("P2"),
    /** A publisher's messages are logged out of order, or one is logged without the one before. */
    ORDER_BROKEN("P2"),
    /** A reader skipped offsets without being told. */
    UNREPORTED_GAP("P3"),
    /** A reader was told of a gap over messages that retention should have kept. */
    FALSE_GAP("P3"),
    /** A reader was given an offset again, or an earlier one. */
    REDELIVERED("P3"),
    /** A reader accepted bytes that were never published. */
    NEVER_PUBLISHED("P3"),
    /** One message is logged at two offsets. */
    DUPLICATE("P4"),
    /** A resend was acknowledged with another offset or chain hash than the original. */
    RESEND_MOVED("P4"),
    /** Two different messages were acknowledged or logged under one sequence number. */
    SEQUENCE_REUSED("P4"),
    /** A message is in the log, though its publisher was told that it is not and never will be. */
    REFUSED_BUT_LOGGED("P4"),
    /** A message was first sent, and acknowledged, while no quorum could exist. */
    ACKNOWLEDGED_WITHOUT_QUORUM("P5"),
    /** A reader was given published bytes under another publisher's identity. */
    WRONG_PUBLISHER("P6"),
    /** A send was refused, or left waiting although no more than f members were faulty. */
    NEVER_ACKNOWLEDGED("P6"),
    /** A delivery or a receipt names another topic, partition, member or app than the message's own. */
    WRONG_ORIGIN("P10");

    private final String promise;

    Violation(String promise) {
        this.promise = promise;
    }

    public String promise() {
        return promise;
    }
}
