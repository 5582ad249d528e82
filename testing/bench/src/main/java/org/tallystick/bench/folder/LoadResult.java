package org.tallystick.bench.folder;

import java.util.List;
import java.util.Map;
import org.tallystick.bench.broker.MemberUse;

/**
 * What one load process reports, besides its timings and its history.
 *
 * @param cutMicros messages intended from this time on were not part of the run
 * @param lateness by second of intended time: how late messages were first offered, where the library was not to blame
 * @param threads what each used in a second, on average from the end of the warm-up to the end of the load
 * @param threadsOfSubscribers for each that got a message, the thread that gave it the first
 * @param ends by partition, the offset after the highest that this process saw
 * @param errors the first few that the client library reported
 */
public record LoadResult(
        long cutMicros,
        long endMicros,
        Counts counts,
        List<String> lateness,
        List<Second> seconds,
        Map<String, ThreadUse> threads,
        Map<Integer, String> threadsOfSubscribers,
        long[] ends,
        List<Gap> gaps,
        List<Late> late,
        List<MemberUse> memberUses,
        List<String> errors) {

    /**
     * @param dropped not accepted by the library within the timeout
     * @param droppedUnoffered of those, the ones that the generator did not even offer in time
     * @param heldForMemory how often the generator held a message back to stay within its own memory
     * @param expired sends that were answered only after retention had deleted their message
     */
    public record Counts(
            long dropped,
            long droppedUnoffered,
            long heldForMemory,
            long errors,
            long expired,
            long resent,
            long resendsAcknowledged) {
        public Counts plus(Counts other) {
            return new Counts(
                    dropped + other.dropped,
                    droppedUnoffered + other.droppedUnoffered,
                    heldForMemory + other.heldForMemory,
                    errors + other.errors,
                    expired + other.expired,
                    resent + other.resent,
                    resendsAcknowledged + other.resendsAcknowledged);
        }
    }

    /**
     * @param coreWaitSeconds how long all its threads together waited for a core
     * @param busiestThread the share of the second for which the busiest thread ran or waited for a core
     * @param longestWait the largest share of the second for which one thread waited for a core
     * @param generatorSeconds the part of its CPU time that went into making and offering messages, and into recording answers
     */
    public record Second(
            double cpuSeconds,
            double coreWaitSeconds,
            double busiestThread,
            double longestWait,
            double rssMb,
            long bytesAllocated,
            double generatorSeconds) {}

    /** After the deadline, a subscriber moved on by so many messages. */
    public record Late(int subscriber, int partition, long messages) {}

    /** A subscriber was told that some messages were deleted. */
    public record Gap(int subscriber, int partition, long messages, long atMicros) {}
}
