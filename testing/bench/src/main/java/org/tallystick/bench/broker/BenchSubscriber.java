package org.tallystick.bench.broker;

import org.jspecify.annotations.Nullable;

/** One subscriber. Its methods return without waiting. */
public interface BenchSubscriber {
    /** While offline it has no connection. Afterwards it resumes from its last verified position. */
    void setOffline(boolean offline);

    /** While stalled it stays connected but does not read. */
    void setStalled(boolean stalled);

    /** Called by one thread at a time for each subscriber. */
    interface Listener {
        void delivered(Delivery delivery);

        /** The offsets from {@code from} to {@code to - 1} were deleted before the subscriber could read them. */
        void gap(int partition, long from, long to);

        /** The subscriber gave up for good. */
        void failed(Throwable cause);
    }

    /**
     * A message as the client library handed it over.
     *
     * @param publisher the {@link BenchPublisher#id} of its publisher, if the target knows it
     * @param sequence its number in that publisher and partition, or -1 if the target does not tell
     * @param chainHash the hash of the batch that holds it, if the target has such a thing
     */
    record Delivery(
            int partition,
            long offset,
            byte @Nullable [] publisher,
            long sequence,
            byte @Nullable [] key,
            byte[] value,
            byte @Nullable [] chainHash) {}
}
