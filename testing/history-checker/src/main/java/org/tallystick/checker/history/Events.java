package org.tallystick.checker.history;

/**
 * Everything that a history can hold. A {@link Recorder} writes these calls down, and the checker replays them.
 *
 * <p>A {@code chainHash} is the {@link Fingerprint} of the hash of the message's batch header, or 0 for a broker that
 * has none. Times are {@link System#currentTimeMillis()}.
 */
public interface Events {
    /**
     * The library accepted this message, or a resend of it. A message that was dropped without a sequence number is
     * not recorded.
     *
     * @param atMs a time taken before the message was handed to the library
     */
    default void sent(ObservedMessage message, long atMs) {}

    /**
     * The library acknowledged one call of {@link #sent}.
     *
     * @param atMs a time taken after the acknowledgement arrived
     */
    default void acknowledged(ObservedMessage message, long offset, long chainHash, long atMs) {}

    /** The library ended one call of {@link #sent} with an error, so the message may or may not be in the log. */
    default void failed(ObservedMessage message, String error) {}

    /** The test stopped the publisher with this send outstanding, or expected its error: no answer is owed. */
    default void abandoned(ObservedMessage message) {}

    /**
     * The library ended a send with an error that its documents allow here, and the publisher's later messages go on without it.
     *
     * @param isAbsent the error says that the message is not in the log and never will be
     */
    default void givenUp(ObservedMessage message, boolean isAbsent) {}

    /** Where a message was sent, and by whom: see {@link Fingerprint#ofOrigin}. Its receipts and deliveries must say the same. */
    default void origin(ObservedMessage message, long origin) {}

    /** The {@link #origin} that the library named with a delivery or an acknowledgement. */
    default void attributed(ObservedMessage message, long origin) {}

    /** The saved form of an acknowledgement's receipt. Large runs record a sample, as each takes a kilobyte or more. */
    default void receipt(ObservedMessage message, long offset, long chainHash, byte[] receipt) {}

    /**
     * A subscriber starts on a partition, or seeks. Do not call it when a subscriber merely reconnects and resumes.
     *
     * @param subscriber unique in the run; all its events must go to one recorder, in order for each partition
     */
    default void subscribed(int subscriber, int partition, long fromOffset) {}

    /** The library handed this message to a subscriber. */
    default void accepted(int subscriber, ObservedMessage message, long offset, long chainHash) {}

    /** The library told a subscriber that the offsets before {@code resumeOffset} were deleted. */
    default void gapReported(int subscriber, int partition, long resumeOffset, long atMs) {}

    /** After the load: a message read from this member alone. Each partition is read in order, once per member. */
    default void readBack(int member, ObservedMessage message, long offset, long chainHash) {}

    /** After the load: this member showed that the offsets before {@code resumeOffset} were deleted. */
    default void readBackGap(int member, int partition, long resumeOffset, long atMs) {}

    default void fault(FaultPeriod fault) {}

    /** The publishers stopped waiting for answers. If this is recorded several times, the earliest counts. */
    default void ended(long atMs) {}
}
